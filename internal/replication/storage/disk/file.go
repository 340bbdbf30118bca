package disk

import (
	"bufio"
	"fmt"
	"io"
	"sync/atomic"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	readBufferBytes = 256 << 10
	// writebackBytes limits the dirty pages of a large file, whose sync would
	// otherwise delay the log's syncs on the same device.
	writebackBytes = 2 << 20
)

// File is a member of a FileSet. One goroutine may append while others read.
type File struct {
	set            *FileSet
	number         uint64
	handle         vfs.File
	size           atomic.Int64
	syncedSize     atomic.Int64
	referenceCount atomic.Int32
}

func newFile(set *FileSet, number uint64, handle vfs.File, size int64) *File {
	file := &File{set: set, number: number, handle: handle}
	file.size.Store(size)
	file.syncedSize.Store(size)
	file.referenceCount.Store(1)
	return file
}

// GetPath returns the path of the file.
func (f *File) GetPath() string {
	return f.set.directory.GetPath(formatFileName(f.number))
}

// GetSize returns the offset of the next Append.
func (f *File) GetSize() int64 {
	return f.size.Load()
}

// Describe returns a description of the current contents for a manifest.
func (f *File) Describe() *pb.StoredFile {
	return &pb.StoredFile{Number: f.number, Size: f.GetSize()}
}

// Retain adds a reference.
func (f *File) Retain() {
	f.referenceCount.Add(1)
}

// Release drops a reference. Errors are ignored: the contents are either synced
// or unused, and OpenFileSet removes a file that remains.
func (f *File) Release() {
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	_ = f.handle.Close()
	if !f.set.isRemovalDisabled.Load() {
		_ = f.set.directory.FS.Remove(f.GetPath())
	}
}

// RetainAll adds a reference to each of files.
func RetainAll(files []*File) {
	for _, file := range files {
		file.Retain()
	}
}

// ReleaseAll drops a reference to each of files.
func ReleaseAll(files []*File) {
	for _, file := range files {
		file.Release()
	}
}

// Append writes frames at the end of the file, and may modify them.
func (f *File) Append(frames []byte) error {
	if _, err := f.handle.Write(frames); err != nil {
		return fmt.Errorf("append to %s: %w", f.GetPath(), err)
	}
	f.size.Add(int64(len(frames)))
	return nil
}

// AppendWithWriteback is Append for background work: it also waits for the
// device, so that a large file is written at an even rate.
func (f *File) AppendWithWriteback(frames []byte) error {
	previousSize := f.GetSize()
	if err := f.Append(frames); err != nil || !f.IsWritebackDue(previousSize) {
		return err
	}
	return f.WriteBack()
}

// IsWritebackDue reports whether WriteBack should follow the Append that began at previousSize.
func (f *File) IsWritebackDue(previousSize int64) bool {
	return previousSize/writebackBytes != f.GetSize()/writebackBytes
}

// WriteBack waits for the earlier writebacks, and starts one of the file's other dirty pages. It gives no durability.
func (f *File) WriteBack() error {
	_, err := f.handle.SyncTo(f.GetSize())
	return f.WrapError(err)
}

func (f *File) syncData() error {
	size := f.GetSize()
	if f.syncedSize.Load() == size {
		return nil
	}
	if err := f.handle.Sync(); err != nil {
		return f.WrapError(err)
	}
	f.syncedSize.Store(size)
	return nil
}

// WrapError adds the path of the file to a non-nil err.
func (f *File) WrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.GetPath(), err)
}

// CheckFormat verifies the header of the file.
func (f *File) CheckFormat(format Format) error {
	return f.WrapError(format.ReadHeader(io.NewSectionReader(f.handle, 0, f.GetSize())))
}

// ReadRange returns the unverified bytes in [offset, end), in the storage of buffer.
func (f *File) ReadRange(buffer []byte, offset, end int64) ([]byte, error) {
	data, err := ReadAt(f.handle, buffer, offset, end-offset)
	return data, f.WrapError(err)
}

// ReadFrameAt returns the verified frame in [offset, end), in the storage of buffer.
func (f *File) ReadFrameAt(buffer []byte, offset, end int64) ([]byte, error) {
	frame, err := ReadAt(f.handle, buffer, offset, end-offset)
	var payload []byte
	if err == nil {
		payload, _, err = ParseFrame(frame)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s at offset=%d: %w", f.GetPath(), offset, err)
	}
	return frame[:FrameOverhead+len(payload)], nil
}

// NewReader returns a sequential reader of the first size bytes.
func (f *File) NewReader(size int64) *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(f.handle, 0, size), int(min(size, readBufferBytes)))
}
