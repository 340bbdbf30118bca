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
