// Package memory implements a deterministic in-memory history for state machine
// tests and the simulation. It is also the reference model against which the
// disk-resident history is tested.
package memory

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/cervane/cervane/internal/replication/machine"
)

type value struct {
	timeMS int64
	data   []byte
}

type record struct {
	cursor uint64
	timeMS int64
	data   []byte
}

// History implements machine.History. It never reclaims memory and is not safe
// for concurrent use.
type History struct {
	index     uint64
	timeMS    int64
	horizonMS int64
	values    map[string]value
	streams   [machine.StreamCount][]record

	idHorizonMS int64
	// idMutex guards ids against ScreenIDs.
	idMutex *sync.Mutex
	ids     map[machine.IDKey]usedID
	rows    *rowStore
}

// NewHistory returns an empty history.
func NewHistory() *History {
	return &History{
		values: make(map[string]value), ids: make(map[machine.IDKey]usedID),
		idMutex: &sync.Mutex{}, rows: newRowStore(),
	}
}

// BeginEntry sets the cursor and the time of the following writes, and expires
// what was written before horizonMS. The horizon never moves back.
func (h *History) BeginEntry(index uint64, timeMS, horizonMS int64) {
	h.index, h.timeMS, h.horizonMS = index, timeMS, max(h.horizonMS, horizonMS)
}

// Apply runs entry on stateMachine without moving the horizon.
func (h *History) Apply(stateMachine machine.StateMachine, entry *machine.Entry) [][]byte {
	h.BeginEntry(entry.Index, entry.TimeMS, h.horizonMS)
	return stateMachine.Apply(entry, h)
}

// Get implements machine.History.
func (h *History) Get(key []byte) []byte {
	stored := h.values[string(key)]
	if stored.timeMS < h.horizonMS {
		return nil
	}
	return bytes.Clone(stored.data)
}

// Put implements machine.History.
func (h *History) Put(key, data []byte) {
	h.values[string(key)] = value{timeMS: h.timeMS, data: bytes.Clone(data)}
}

// Append implements machine.History.
func (h *History) Append(stream machine.Stream, data []byte) {
	h.streams[stream] = append(h.streams[stream], record{cursor: h.index, timeMS: h.timeMS, data: data})
}

// GetRecord implements machine.History.
func (h *History) GetRecord(stream machine.Stream, cursor uint64) []byte {
	records := h.streams[stream]
	index := sort.Search(len(records), func(index int) bool { return records[index].cursor >= cursor })
	if index == len(records) || records[index].cursor != cursor ||
		records[index].timeMS < stream.GetHorizonMS(h.horizonMS) {
		return nil
	}
	return records[index].data
}

// RewriteRecords implements machine.Rewriter.
func (h *History) RewriteRecords(stream machine.Stream, convert func(uint64, []byte) ([]byte, error)) (err error) {
	records := slices.Clone(h.streams[stream])
	for index, stored := range records {
		if stored.timeMS < h.horizonMS {
			continue
		}
		records[index].data, err = convert(stored.cursor, stored.data)
		if err != nil {
			return err
		}
	}
	h.streams[stream] = records
	return nil
}

// Clone returns an independent copy, the counterpart of a snapshot.
func (h *History) Clone() *History {
	clone := *h
	clone.values, clone.ids, clone.rows = maps.Clone(h.values), maps.Clone(h.ids), h.rows.cloneStore()
	for stream, records := range h.streams {
		clone.streams[stream] = slices.Clip(records)
	}
	return &clone
}

// GetReader returns a reader that follows the writes to h.
func (h *History) GetReader() Reader {
	return Reader{history: h}
}

// Reader implements machine.HistoryReader.
type Reader struct {
	history *History
}

// Get implements machine.HistoryReader.
func (r Reader) Get(key []byte) ([]byte, error) {
	return r.history.Get(key), nil
}

// GetRecord implements machine.HistoryReader.
func (r Reader) GetRecord(stream machine.Stream, cursor uint64) ([]byte, error) {
	return r.history.GetRecord(stream, cursor), nil
}

// GetHorizonMS implements machine.HistoryReader.
func (r Reader) GetHorizonMS() int64 { return r.history.horizonMS }

// Scan implements machine.HistoryReader. A nil end means no upper bound.
func (r Reader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	var keys []string
	for key := range r.history.values {
		if key >= string(start) && (end == nil || key < string(end)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if data := r.history.Get([]byte(key)); data != nil && !visit([]byte(key), data) {
			break
		}
	}
	return nil
}

// ReadRecords implements machine.HistoryReader.
func (r Reader) ReadRecords(
	stream machine.Stream, afterCursor uint64, visit func(cursor uint64, record []byte) bool,
) error {
	return r.ReadTimedRecords(stream, afterCursor, func(cursor uint64, _ int64, data []byte) bool {
		return visit(cursor, data)
	})
}

// ReadTimedRecords is ReadRecords with the time of each record's entry.
func (r Reader) ReadTimedRecords(
	stream machine.Stream, afterCursor uint64, visit func(cursor uint64, timeMS int64, record []byte) bool,
) error {
	records := r.history.streams[stream]
	firstIndex := sort.Search(len(records), func(index int) bool { return records[index].cursor > afterCursor })
	for _, stored := range records[firstIndex:] {
		if stored.timeMS < stream.GetHorizonMS(r.history.horizonMS) {
			return machine.ErrCursorExpired
		}
		if !visit(stored.cursor, stored.timeMS, stored.data) {
			break
		}
	}
	return nil
}
