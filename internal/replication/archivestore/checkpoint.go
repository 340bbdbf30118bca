package archivestore

import (
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Source reads the files of a log archive, or of its backup.
type Source interface {
	OpenSegment(sequence uint64) (io.ReadCloser, error)
	OpenSnapshot(origin *pb.StoredChainOrigin) (io.ReadCloser, error)
}

// Checkpoint is a durable position of the arrival order, and a Source of the files up to it.
// Until Close, the store keeps the files that its chains need, and every later segment.
type Checkpoint struct {
	store        *Store
	catalog      *pb.StoredArchiveCatalog
	lastSequence uint64
	// Segments lists every stored segment up to the position. Those before the ones that an open Checkpoint needs
	// may be removed at any time.
	Segments []*pb.BackupSegment
}

// Seal syncs the store, starts a new segment and returns the position between the two.
func (s *Store) Seal() (*Checkpoint, error) { return s.openCheckpoint(true) }

func (s *Store) openCheckpoint(mustSeal bool) (*Checkpoint, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.openCheckpointLocked(mustSeal, nil)
}

// openCheckpointLocked requires writeMutex. barrier, unless it is nil, observes the records after the position.
func (s *Store) openCheckpointLocked(mustSeal bool, barrier *Barrier) (*Checkpoint, error) {
	checkpoint := &Checkpoint{store: s}
	err := s.flushBuffer(mustSeal, func(written *segment, size int64) {
		checkpoint.catalog, checkpoint.lastSequence = proto.CloneOf(s.catalog), written.header.Sequence
		for _, stored := range s.segments {
			checkpoint.Segments = append(checkpoint.Segments, &pb.BackupSegment{
				Sequence: stored.header.Sequence, Id: stored.header.Id, Size: stored.size, StartTimeMs: stored.header.Catalog.TimeMs,
			})
		}
		checkpoint.Segments[len(s.segments)-1].Size = size
		s.checkpoints[checkpoint] = struct{}{}
		if barrier != nil {
			s.barriers[barrier] = struct{}{}
		}
	})
	if err != nil {
		checkpoint.Close()
		return nil, err
	}
	return checkpoint, nil
}

// Close lets the next SaveSnapshot remove the files.
func (c *Checkpoint) Close() {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	delete(c.store.checkpoints, c)
}

// GetCatalog returns the state at the position, which the caller must not modify.
func (c *Checkpoint) GetCatalog() *pb.StoredArchiveCatalog { return c.catalog }

// getHeader returns a copy of the header of a segment that a chain of the checkpoint needs.
func (c *Checkpoint) getHeader(sequence uint64) *pb.StoredArchiveHeader {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return proto.CloneOf(c.store.segments[sequence-c.store.segments[0].header.Sequence].header)
}

// OpenSegment implements Source.
func (c *Checkpoint) OpenSegment(sequence uint64) (io.ReadCloser, error) {
	if sequence < c.Segments[0].Sequence || sequence > c.lastSequence {
		return nil, fmt.Errorf("open segment: sequence=%d, expected %d to %d", sequence, c.Segments[0].Sequence, c.lastSequence)
	}
	return openFile(c.store.directory, formatSegmentName(sequence), c.Segments[sequence-c.Segments[0].Sequence].Size)
}

// OpenSnapshot implements Source.
func (c *Checkpoint) OpenSnapshot(origin *pb.StoredChainOrigin) (io.ReadCloser, error) {
	return openFile(c.store.directory, formatSnapshotName(origin), origin.Size)
}

// OpenCopy syncs the store and returns the latest complete chain of group. The caller must close it.
func (s *Store) OpenCopy(group string) (*Copy, error) {
	checkpoint, err := s.openCheckpoint(false)
	if err != nil {
		return nil, err
	}
	groupCopy := FindCopy(checkpoint, checkpoint.catalog, checkpoint.lastSequence, group)
	if groupCopy == nil {
		checkpoint.Close()
		return nil, fmt.Errorf("group=%s: %w", group, ErrNoCopy)
	}
	groupCopy.checkpoint = checkpoint
	return groupCopy, nil
}
