package history

import (
	"errors"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/stage"
)

const (
	// mergeFanIn tables of one level become one table of the next, so a key is
	// written at most maxLevel+1 times.
	mergeFanIn = 8
	// maxLevel limits a table to 512 memtables, which bounds the time and the
	// extra space that a merge takes.
	maxLevel = 3
	// mergePause follows each write of a merge. The replicas of a cluster merge at
	// about the same time, and would otherwise take every core of a shared host.
	mergePause = 4 * time.Millisecond
)

var errMergeAborted = errors.New("merge was aborted")

// startFlush replaces the active memtable and writes it to a table, after the
// preceding flush. A non-nil checkpoint receives the tables at that moment,
// which reflect exactly the entries applied so far.
func (h *History) startFlush(checkpoint *Checkpoint) *worker {
	h.mutex.Lock()
	frozen := h.getActiveMemtable().versions
	h.memtables = append(h.memtables, newMemtable(len(h.getActiveMemtable().slots)*9/8))
	h.mutex.Unlock()
	horizonMS := h.entry.horizonMS
	h.lastFlush = h.runFlush(h.lastFlush, func() error { return h.flushMemtable(frozen, horizonMS, checkpoint) })
	return h.lastFlush
}

// runFlush runs write in the background, after previous, unless the history has failed.
func (h *History) runFlush(previous *worker, write func() error) *worker {
	return h.workers.startWork(func() {
		previous.waitUntilDone()
		if h.getFailure() == nil {
			defer h.flushMeter.FinishStep(time.Now())
			_ = h.recordFailure(write())
		}
	})
}

// GetFlushLoad describes the encoding and writing of records, keys and used IDs, without merges.
func (h *History) GetFlushLoad() stage.Load { return h.flushMeter.GetLoad("history", 0) }

func (h *History) flushMemtable(frozen versions, horizonMS int64, checkpoint *Checkpoint) error {
	var written []*table
	if len(frozen.slots) > 0 {
		job := tableJob{
			source: newMemtableIterator(frozen, nil, nil), maxKeyCount: len(frozen.slots), horizonMS: horizonMS,
			appendBlock: h.getBlockEncoder(),
		}
		flushed, err := writeTable(h.files, job)
		if err != nil {
			return err
		}
		written = append(written, flushed)
	}
	h.mutex.Lock()
	h.memtables = slices.Delete(h.memtables, 0, 1)
	h.tables = append(h.tables, written...)
	h.tableHorizonMS = horizonMS
	// While a merge runs, it alone removes tables.
	var expired []*table
	for !h.isMerging && len(h.tables) > 0 && h.tables[0].stored.NewestTimeMs < horizonMS {
		expired = append(expired, h.tables[0])
		h.tables = slices.Delete(h.tables, 0, 1)
	}
	if checkpoint != nil {
		checkpoint.tables = retainTables(h.tables)
	}
	needsMerger := !h.isMerging && findMergeInputs(h.tables) != nil
	h.isMerging = h.isMerging || needsMerger
	h.mutex.Unlock()
	releaseTables(expired)
	if needsMerger {
		h.workers.startWork(h.mergeUntilDone)
	}
	return nil
}

// findMergeInputs returns the oldest mergeFanIn tables of the lowest level that
// has as many. Levels therefore never increase from older to newer tables.
func findMergeInputs(tables []*table) []*table {
	for level := range uint32(maxLevel) {
		first := slices.IndexFunc(tables, func(candidate *table) bool { return candidate.stored.Level == level })
		if first >= 0 && first+mergeFanIn <= len(tables) && tables[first+mergeFanIn-1].stored.Level == level {
			return slices.Clone(tables[first : first+mergeFanIn])
		}
	}
	return nil
}

// mergeUntilDone runs while isMerging is set, which keeps its inputs in h.tables.
func (h *History) mergeUntilDone() {
	for {
		h.mutex.Lock()
		inputs, horizonMS := findMergeInputs(h.tables), h.tableHorizonMS
		isMerging := inputs != nil && !h.isMergeAborted.Load() && h.getFailure() == nil
		h.isMerging = isMerging
		h.mutex.Unlock()
		if !isMerging {
			return
		}
		if err := h.mergeTables(inputs, horizonMS); !errors.Is(err, errMergeAborted) {
			_ = h.recordFailure(err)
		}
	}
}

func (h *History) mergeTables(inputs []*table, horizonMS int64) error {
	job := tableJob{
		source: newMergingIterator(nil, inputs), level: inputs[0].stored.Level + 1,
		horizonMS: horizonMS, afterWrite: h.paceMerge, appendBlock: h.getBlockEncoder(),
	}
	for _, input := range inputs {
		job.maxKeyCount += int(input.stored.KeyCount)
	}
	merged, err := writeTable(h.files, job)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	first := slices.Index(h.tables, inputs[0])
	h.tables = slices.Replace(h.tables, first, first+len(inputs), merged)
	h.mutex.Unlock()
	releaseTables(inputs)
	return nil
}

// paceMerge pauses unless the flushed tables are piling up.
func (h *History) paceMerge() error {
	return h.pauseMerge(func() bool {
		return len(h.tables) >= 2*mergeFanIn && h.tables[len(h.tables)-2*mergeFanIn].stored.Level == 0
	})
}

// pauseMerge pauses unless hasBacklogLocked returns true, and reports an aborted merge.
func (h *History) pauseMerge(hasBacklogLocked func() bool) error {
	if h.isMergeAborted.Load() {
		return errMergeAborted
	}
	h.mutex.RLock()
	hasBacklog := hasBacklogLocked()
	h.mutex.RUnlock()
	if !hasBacklog && h.workers.schedule == nil {
		time.Sleep(mergePause)
	}
	return nil
}
