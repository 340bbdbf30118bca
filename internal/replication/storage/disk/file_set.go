package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// FileSet is a directory of numbered, append-only files. The live history,
// snapshots and readers share them by reference, so that a snapshot copies
// nothing. A file is removed when its last reference is released.
type FileSet struct {
	// Congestion defers the writebacks of the files.
	Congestion Congestion

	directory         Directory
	writebackBytes    int64
	lastNumber        atomic.Uint64
	isRemovalDisabled atomic.Bool
	// meters maps the name of a stage to its *stage.Meter.
	meters sync.Map
	// writtenBytes is the total of the meters.
	writtenBytes atomic.Int64
}

func formatFileName(number uint64) string {
	return fmt.Sprintf("%010d.data", number)
}

// OpenFileSet removes every file in directory except those in kept. writebackBytes limits the
// dirty pages of a large file, whose sync would otherwise delay the log's syncs on the same device.
func OpenFileSet(directory Directory, kept []*pb.StoredFile, writebackBytes int64) (*FileSet, error) {
	set := &FileSet{directory: directory, writebackBytes: writebackBytes}
	keptNames := make(map[string]bool)
	for _, stored := range kept {
		keptNames[formatFileName(stored.GetNumber())] = true
		set.lastNumber.Store(max(set.lastNumber.Load(), stored.GetNumber()))
	}
	return set, directory.RemoveExcept(func(name string) bool { return keptNames[name] })
}

// DisableRemoval makes Release only close files from now on. The next
// OpenFileSet removes those that are unused.
func (s *FileSet) DisableRemoval() {
	s.isRemovalDisabled.Store(true)
}

// Sync makes files and their names durable.
func (s *FileSet) Sync(files []*File) error {
	pause := s.Congestion.NewPacer()
	for _, file := range files {
		if err := file.writeBackDeferred(pause); err != nil {
			return err
		}
		if err := file.syncData(); err != nil {
			return err
		}
	}
	return s.directory.Sync()
}

// Create returns a new file that starts with the header of format. The caller
// holds its only reference.
func (s *FileSet) Create(format Format) (*File, error) {
	file, err := s.createEmpty(format.Name)
	if err != nil {
		return nil, err
	}
	if err := file.Append(format.EncodeHeader()); err != nil {
		file.Release()
		return nil, err
	}
	return file, nil
}

func (s *FileSet) createEmpty(formatName string) (*File, error) {
	number := s.lastNumber.Add(1)
	handle, err := s.directory.OpenReadWrite(formatFileName(number))
	if err != nil {
		return nil, err
	}
	file := newFile(s, number, handle, 0)
	file.meter = s.getMeter(formatName)
	return file, nil
}

// Open opens a durable file for reading. The caller holds its only reference.
func (s *FileSet) Open(stored *pb.StoredFile) (*File, error) {
	path := s.directory.GetPath(formatFileName(stored.GetNumber()))
	info, err := s.directory.FS.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, NewCorruptionError("%s is missing", path)
	case err != nil:
		return nil, ConvertMediaError(err)
	case info.Size() < stored.GetSize():
		return nil, NewCorruptionError("%s has size=%d, expected at least %d", path, info.Size(), stored.GetSize())
	}
	handle, err := s.directory.FS.Open(path)
	if err != nil {
		return nil, ConvertMediaError(err)
	}
	return newFile(s, stored.GetNumber(), handle, stored.GetSize()), nil
}
