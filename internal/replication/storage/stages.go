package storage

import "github.com/cervane/cervane/internal/base/stage"

// ListStages describes the store's background work and its writes, apart from the log's.
func (s *Store) ListStages() []stage.Load {
	return append(s.files.ListStages(), s.History.GetFlushLoad())
}
