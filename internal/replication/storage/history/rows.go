package history

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// rowMemtableFactor converts Options.MemtableBytes to the size of a memtable of rows.
	rowMemtableFactor = 2
	// rowsPerLock rows are prefetched together, and then written under History.mutex.
	rowsPerLock = 64
)

// rowStore holds the rows. It is a third log-structured merge tree, which has deletions, ordered scans and views, and
// whose horizon the state machine sets (journal/decisions/deferred-debts.md).
type rowStore struct {
	// These two fields belong to the applying goroutine. History.mutex guards the others.
	lastFlush  *worker
	prefetcher compact.Prefetcher
	// memtables and runs are ordered from the oldest to the newest. The last memtable takes the writes.
	memtables []*rowMemtable
	runs      []*rowRun
	horizonMS int64
	// runHorizonMS is to runs what History.tableHorizonMS is to tables.
	runHorizonMS int64
	// mergedRuns has the inputs of the merges in progress.
	mergedRuns map[*rowRun]bool
}

func newRowStore(runs []*rowRun, horizonMS int64) rowStore {
	return rowStore{
		memtables: []*rowMemtable{{}}, runs: slices.Clone(runs), horizonMS: horizonMS, runHorizonMS: horizonMS,
		mergedRuns: map[*rowRun]bool{},
	}
}

// rowAccess implements machine.RowStore.
type rowAccess struct{ history *History }

// GetRows implements machine.History.
func (h *History) GetRows() machine.RowStore { return rowAccess{h} }

func (a rowAccess) CaptureRows() machine.RowView {
	return a.history.captureRows(func(*rowRun) bool { return true })
}

func (a rowAccess) GetRow(key machine.RowKey) (machine.Row, error) {
	h, keyProbe := a.history, getRowProbe(key)
	h.mutex.RLock()
	mayExist := h.rows.mayBeInMemtables(key) || mayBeInRuns(h.rows.runs, keyProbe)
	h.mutex.RUnlock()
	if !mayExist {
		return machine.Row{}, nil
	}
	view := h.captureRows(func(run *rowRun) bool { return run.filter.mayContain(keyProbe) })
	defer view.ReleaseView()
	row, err := view.GetRow(key)
	return row, h.recordFailure(err)
}

func (a rowAccess) ScanRows(first, last machine.RowKey, visit func(*machine.Row) bool) error {
	view := a.CaptureRows()
	defer view.ReleaseView()
	return a.history.recordFailure(view.ScanRows(first, last, visit))
}

func (s *rowStore) mayBeInMemtables(key machine.RowKey) bool {
	return slices.ContainsFunc(s.memtables, func(source *rowMemtable) bool { return source.lastSlots.Find(hashRowKey(key)) != nil })
}

// mayBeInRuns has no branch on a filter's first words, so that the cache misses overlap.
func mayBeInRuns(runs []*rowRun, keyProbe probe) bool {
	var matches uint64
	for _, run := range runs {
		matches |= run.filter.testFirstWords(keyProbe)
	}
	return matches != 0 && slices.ContainsFunc(runs, func(run *rowRun) bool { return run.filter.mayContain(keyProbe) })
}

// ScreenRows reads no file, and holds the lock only for the memtables.
func (a rowAccess) ScreenRows(keys []machine.RowKey, mayExist []bool) {
	h, prefetcher := a.history, new(compact.Prefetcher)
	h.mutex.RLock()
	for _, source := range h.rows.memtables {
		for _, key := range keys {
			source.lastSlots.Prefetch(prefetcher, hashRowKey(key))
		}
	}
	prefetcher.Flush()
	for index, key := range keys {
		mayExist[index] = mayExist[index] || h.rows.mayBeInMemtables(key)
	}
	runs := slices.Clone(h.rows.runs)
	h.mutex.RUnlock()
	const groupSize = 8
	for first := 0; first < len(keys)+groupSize; first += groupSize {
		for index := first; index < min(first+groupSize, len(keys)); index++ {
			keyProbe := getRowProbe(keys[index])
			for _, run := range runs {
				compact.Prefetch(prefetcher, run.filter.getBlock(keyProbe))
			}
		}
		prefetcher.Flush()
		for index := max(first-groupSize, 0); index < min(first, len(keys)); index++ {
			mayExist[index] = mayExist[index] || mayBeInRuns(runs, getRowProbe(keys[index]))
		}
	}
}

func (a rowAccess) PutRows(rows []machine.Row) {
	h := a.history
	if h.getFailure() != nil {
		return
	}
	for group := range slices.Chunk(rows, rowsPerLock) {
		h.mutex.Lock()
		active := h.rows.memtables[len(h.rows.memtables)-1]
		for index := range group {
			if key := group[index].Key; key.IsIndexed() {
				active.lastSlots.Prefetch(&h.rows.prefetcher, hashRowKey(key))
			}
		}
		h.rows.prefetcher.Flush()
		for index := range group {
			active.putRow(&group[index])
		}
		h.mutex.Unlock()
	}
}

func (a rowAccess) ExpireRows(horizonMS int64) {
	a.history.mutex.Lock()
	defer a.history.mutex.Unlock()
	a.history.rows.horizonMS = max(a.history.rows.horizonMS, horizonMS)
}

func (h *History) getRowMemtableBytes() int { return rowMemtableFactor * h.options.MemtableBytes }

// flushFullRowMemtable runs between two entries.
func (h *History) flushFullRowMemtable() {
	h.mutex.RLock()
	isFull := h.rows.memtables[len(h.rows.memtables)-1].getSizeBytes() >= h.getRowMemtableBytes()
	h.mutex.RUnlock()
	if isFull {
		// This bounds the memtables if the disk is slower than the writes.
		h.rows.lastFlush.waitUntilDone()
		h.startRowFlush(nil)
	}
}
