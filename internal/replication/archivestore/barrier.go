package archivestore

import (
	"context"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Barrier keeps Sync from confirming the records after a Checkpoint. If the barriers of several archives overlap in
// time and are intact, no entry before one checkpoint depends on an entry after another.
type Barrier struct {
	store *Store
	// The store's mutex guards the other fields.
	isReleased, isBroken bool
	// appended is closed by the first entries after Release.
	appended chan struct{}
}

// BeginBarrier is Seal, after which every Sync waits. The caller must soon call Release, and then Finish.
func (s *Store) BeginBarrier() (*Checkpoint, *Barrier, error) {
	barrier := &Barrier{store: s, appended: make(chan struct{})}
	s.writeMutex.Lock()
	checkpoint, err := s.openCheckpointLocked(true, barrier)
	if err != nil {
		barrier.Release()
		return nil, nil, err
	}
	return checkpoint, barrier, nil
}

// Release lets Sync continue. It must be called once.
func (b *Barrier) Release() {
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	b.isReleased = true
	b.store.writeMutex.Unlock()
}

// Finish reports whether no group has detached during the barrier. It waits for the next entries, because only those
// prove that every expired lease has been marked.
func (b *Barrier) Finish(ctx context.Context) (isIntact bool) {
	select {
	case <-b.appended:
		isIntact = true
	case <-ctx.Done():
	}
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	delete(b.store.barriers, b)
	return isIntact && !b.isBroken
}

// observeRecord requires mutex, and precedes the record's change of the catalog.
func (s *Store) observeRecord(record *pb.StoredArchiveRecord) {
	for barrier := range s.barriers {
		switch {
		case record.GetEntries() != nil && barrier.isReleased:
			close(barrier.appended)
			delete(s.barriers, barrier)
		case record.GetEntries() == nil && record.GetOrigin() == nil && findGroup(s.catalog, record.Group).GetIsAttached():
			barrier.isBroken = true
		}
	}
}
