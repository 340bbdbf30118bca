package archivestore

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxSpareBufferBytes keeps one large write from holding its memory for good.
const maxSpareBufferBytes = 16 << 20

// Sync returns once every earlier record is durable. Concurrent callers share one write and one sync of the file.
// After an error, the store accepts no further record.
func (s *Store) Sync() error {
	s.mutex.Lock()
	requiredCount, err := s.recordCount, s.err
	s.mutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.syncedCount >= requiredCount {
		return err
	}
	return s.flushBuffer(false, nil)
}

// WatchSync returns a channel that is closed once another call has made every earlier record durable, which may never happen.
func (s *Store) WatchSync() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastWriteSynced
}

// flushBuffer requires writeMutex. It seals the segment if that is full, or if mustSeal is set.
// It calls capture, unless that is nil, with mutex held and at the position that becomes durable.
func (s *Store) flushBuffer(mustSeal bool, capture func(written *segment, size int64)) error {
	s.mutex.Lock()
	if s.err != nil {
		defer s.mutex.Unlock()
		return s.err
	}
	buffer, recordCount, written, synced := s.buffer, s.recordCount, s.getLastSegment(), s.lastWriteSynced
	offset, size := written.size, written.size+int64(len(buffer))
	s.buffer, s.spareBuffer = s.spareBuffer[:0], nil
	if capture != nil {
		capture(written, size)
	}
	var next *segment
	if mustSeal || size >= s.options.SegmentBytes {
		next = s.addSegment(written.header.Sequence+1, size)
	}
	s.mutex.Unlock()

	err := s.writeBuffer(buffer, offset)
	if cap(buffer) <= maxSpareBufferBytes {
		s.spareBuffer = buffer
	}
	if err == nil && next != nil {
		err = s.createSegmentFile(next)
	}
	if err != nil {
		return s.setError(fmt.Errorf("write log archive %s: %w", s.options.Directory, disk.ConvertWriteError(err)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncedCount, written.size = recordCount, size
	if len(buffer) > 0 {
		close(synced)
	}
	return nil
}

func (s *Store) writeBuffer(buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	defer s.logMeter.FinishStep(time.Now())
	s.logMeter.AddWrittenBytes(int64(len(buffer)))
	if _, err := s.file.WriteAt(buffer, offset); err != nil {
		return err
	}
	return s.file.SyncData()
}

// setError returns the first error of the store.
func (s *Store) setError(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = cmp.Or(s.err, err)
	return s.err
}

// addSegment requires mutex. Later records belong to the result.
func (s *Store) addSegment(sequence uint64, previousSize int64) *segment {
	header := &pb.StoredArchiveHeader{
		ClusterId: s.options.ClusterID, Sequence: sequence, Id: make([]byte, segmentIDBytes),
		PreviousSize: previousSize, Catalog: proto.CloneOf(s.catalog),
	}
	_, _ = rand.Read(header.Id)
	added := &segment{header: header, size: int64(len(segmentFormat.EncodeMessage(header)))}
	if len(s.segments) > 0 {
		added.precedingBytes = s.getLastSegment().precedingBytes + previousSize
	}
	s.segments = append(s.segments, added)
	return added
}

// createSegmentFile requires writeMutex. The file gets its name only with a durable header.
func (s *Store) createSegmentFile(added *segment) error {
	name := formatSegmentName(added.header.Sequence)
	if err := s.directory.WriteMessage(name, segmentFormat, added.header); err != nil {
		return err
	}
	file, err := s.directory.OpenReadWrite(name)
	if err != nil {
		return err
	}
	previous := s.file
	if s.file = file; previous != nil {
		return previous.Close()
	}
	return nil
}
