package storage

import (
	"time"

	"github.com/cervane/cervane/internal/base/stage"
)

// ListStages describes the store's background work and its writes, apart from the log's.
func (s *Store) ListStages() []stage.Load {
	return append(s.files.ListStages(), s.History.GetFlushLoad())
}

// ObserveLogWrite takes the duration of a call of Log.Save. After a slow one, history and snapshots yield the device.
func (s *Store) ObserveLogWrite(duration time.Duration) { s.files.Congestion.ObserveLogWrite(duration) }

// GetWriteVolume returns the bytes that history and snapshots have written since Open, and the size of the state's file
// in the latest snapshot, or 0.
func (s *Store) GetWriteVolume() (writtenBytes, stateFileBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot != nil {
		stateFileBytes = s.snapshot.manifest.GetState().GetSize()
	}
	return s.files.GetWrittenBytes(), stateFileBytes
}
