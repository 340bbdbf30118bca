package archivestore

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

// neededFile is the durable part of a file. sequence is its argument of ReportDamage.
type neededFile struct {
	size     int64
	sequence uint64
}

// getNeededFiles returns, by name, the segments and snapshots that a chain needs.
func (s *Store) getNeededFiles() map[string]neededFile {
	// A flush lists a new segment before it creates the file.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files, firstSequence := map[string]neededFile{}, findFirstSegment(s.catalog, s.getLastSegment().header.Sequence)
	for _, stored := range s.segments {
		if sequence := stored.header.Sequence; sequence >= firstSequence && stored.size > 0 {
			files[formatSegmentName(sequence)] = neededFile{stored.size, sequence}
		}
	}
	for _, origin := range ListOrigins(s.catalog) {
		if origin.Index > 0 {
			files[formatSnapshotName(origin)] = neededFile{origin.Size, origin.FirstSegment}
		}
	}
	return files
}

// ListNeededFiles returns the arguments of VerifyFile.
func (s *Store) ListNeededFiles() []string { return slices.Collect(maps.Keys(s.getNeededFiles())) }

// VerifyFile passes the verified frames of a file to writer, and calls ReportDamage if it is corrupt. It opens no Checkpoint,
// which would keep every later segment during a slow read. So it ignores the error of a file that is no longer needed.
func (s *Store) VerifyFile(name string, writer io.Writer) error {
	needed, isNeeded := s.getNeededFiles()[name]
	if !isNeeded {
		return nil
	}
	file, err := openFile(s.directory, name, needed.size)
	if err == nil {
		defer file.Close()
		err = disk.CopyFrames(writer, bufio.NewReaderSize(file, readBufferBytes), needed.size)
	}
	if needed, isNeeded = s.getNeededFiles()[name]; err == nil || !isNeeded {
		return nil
	}
	if errors.Is(err, disk.ErrCorrupt) {
		err = errors.Join(err, s.ReportDamage(needed.sequence))
	}
	return fmt.Errorf("verify %s: %w", s.directory.GetPath(name), err)
}
