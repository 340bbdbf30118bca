package history

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
)

// Reader implements machine.HistoryReader. It runs concurrently with the
// applying goroutine, and a slow visitor never blocks it.
type Reader struct {
	history *History
}

// GetReader returns a reader that follows the applied entries.
func (h *History) GetReader() Reader {
	return Reader{history: h}
}

// Get implements machine.HistoryReader.
func (r Reader) Get(key []byte) ([]byte, error) {
	found, err := r.history.findItem(key)
	if err != nil || found.timeMS < r.history.getAppliedHorizonMS() {
		return nil, err
	}
	return found.value, nil
}

// GetHorizonMS implements machine.HistoryReader.
func (r Reader) GetHorizonMS() int64 { return r.history.getAppliedHorizonMS() }

func (h *History) getAppliedHorizonMS() int64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.applied.horizonMS
}

// findItem returns the newest version of key, expired or not, with a value that
// the caller owns. The value is nil if there is no version.
func (h *History) findItem(key []byte) (item, error) {
	var buffer [4]*table
	found, candidates := h.searchMemory(key, buffer[:0])
	defer releaseTables(candidates)
	if err := h.getFailure(); err != nil {
		return item{}, err
	}
	for _, candidate := range candidates {
		if stored, isFound, err := candidate.findItem(key); isFound || err != nil {
			return stored, h.recordReadFailure(err)
		}
	}
	return found, nil
}

// searchMemory returns the item from a memtable, or else appends the tables
// whose filters match to candidates, newest first and retained.
func (h *History) searchMemory(key []byte, candidates []*table) (item, []*table) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, source := range slices.Backward(h.memtables) {
		if found, isFound := source.findItem(key); isFound {
			return item{value: bytes.Clone(found.value), timeMS: found.timeMS}, nil
		}
	}
	keyProbe := newProbe(key)
	for _, source := range slices.Backward(h.tables) {
		if source.kinds.mayContain(key) && filter(source.index.Filter).mayContain(keyProbe) {
			source.file.Retain()
			candidates = append(candidates, source)
		}
	}
	return item{}, candidates
}

// Scan implements machine.HistoryReader. A nil end means no upper bound. It
// inspects every key of the memtables, so it suits queries and not commands.
func (r Reader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	h := r.history
	h.mutex.RLock()
	tables, horizonMS := retainTables(h.tables), h.applied.horizonMS
	var unsorted []versions
	for _, source := range h.memtables {
		unsorted = append(unsorted, source.versions)
	}
	h.mutex.RUnlock()
	defer releaseTables(tables)
	if err := h.getFailure(); err != nil {
		return err
	}
	var sorted []iterator
	for _, source := range unsorted {
		sorted = append(sorted, newMemtableIterator(source, start, end))
	}
	for merged := newMergingIterator(start, tables, sorted...); ; {
		next, isValid, err := merged.readNext()
		if !isValid || !isBeforeEnd(next.key, end) {
			return h.recordReadFailure(err)
		}
		if next.timeMS >= horizonMS && !visit(next.key, next.value) {
			return nil
		}
	}
}

// ReadRecords implements machine.HistoryReader.
func (r Reader) ReadRecords(
	stream machine.Stream, afterCursor uint64, visit func(cursor uint64, record []byte) bool,
) error {
	return r.ReadTimedRecords(stream, afterCursor, func(cursor uint64, _ int64, record []byte) bool {
		return visit(cursor, record)
	})
}

// ReadTimedRecords is ReadRecords with the time of each record's entry. visit
// may retain record.
func (r Reader) ReadTimedRecords(
	stream machine.Stream, afterCursor uint64, visit func(cursor uint64, timeMS int64, record []byte) bool,
) error {
	if stream >= machine.StreamCount {
		return fmt.Errorf("read records: stream=%d, expected less than %d", stream, machine.StreamCount)
	}
	if err := r.history.checkCursorSurvived(afterCursor); err != nil {
		return err
	}
	for readCount := 0; ; readCount++ {
		blockCount := 1
		if readCount >= minSequentialBlocks && r.history.workers.schedule == nil {
			blockCount = concurrentBlockCount
		}
		records, isTail, err := r.history.readNextRecords(stream, afterCursor, blockCount)
		if err != nil {
			return err
		}
		if len(records) > 0 && records[0].TimeMS < stream.GetHorizonMS(r.history.getAppliedHorizonMS()) {
			return machine.ErrCursorExpired
		}
		for _, next := range records {
			if !visit(next.Cursor, next.TimeMS, next.Data) {
				return nil
			}
			afterCursor = next.Cursor
		}
		if isTail {
			return nil
		}
	}
}

// readNextRecords returns the records after cursor in the tail, or in up to blockCount blocks.
func (h *History) readNextRecords(streamID machine.Stream, cursor uint64, blockCount int) (records []record, isTail bool, err error) {
	var stored segment
	h.mutex.RLock()
	switch source := &h.streams[streamID]; {
	case h.getFailure() != nil:
		err = h.getFailure()
	case cursor < source.deletedCursor:
		err = machine.ErrCursorExpired
	case cursor >= source.tailBaseCursor:
		records, isTail = selectRecordsAfter(source.tail, cursor), true
	default:
		stored = source.findSegment(cursor)
		stored.file.Retain()
	}
	h.mutex.RUnlock()
	if stored.file == nil {
		return records, isTail, err
	}
	defer stored.file.Release()
	records, err = stored.readRecordsAfter(cursor, blockCount, &h.blocks)
	return records, false, h.recordReadFailure(err)
}
