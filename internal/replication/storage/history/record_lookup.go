package history

import (
	"errors"

	"github.com/cervane/cervane/internal/replication/machine"
)

// GetRecord implements machine.History.
func (h *History) GetRecord(stream machine.Stream, cursor uint64) []byte {
	found, err := h.findRecord(stream, cursor)
	_ = h.recordFailure(err) // EndEntry reports it.
	if found.TimeMS < stream.GetHorizonMS(h.entry.horizonMS) {
		return nil
	}
	return found.Data
}

// GetRecord implements machine.HistoryReader.
func (r Reader) GetRecord(stream machine.Stream, cursor uint64) ([]byte, error) {
	found, err := r.history.findRecord(stream, cursor)
	if found.TimeMS < stream.GetHorizonMS(r.history.getAppliedHorizonMS()) {
		return nil, err
	}
	return found.Data, err
}

// findRecord returns the record at cursor, expired or not. Its data is nil if there is none.
func (h *History) findRecord(stream machine.Stream, cursor uint64) (record, error) {
	records, _, err := h.readNextRecords(stream, cursor-1, 1)
	if len(records) > 0 && records[0].Cursor == cursor {
		return records[0], nil
	}
	if errors.Is(err, machine.ErrCursorExpired) {
		err = nil
	}
	return record{}, err
}
