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
	// Flushes whose tables have minLargeTableBytes on average skip level 1, which saves each key one write. Once
	// largeMergeFanIn of them exist, they become a table of level 2. See journal/decisions/merge-bytes.md.
	minLargeTableBytes = 256 << 10
	largeMergeFanIn    = 32
	// A pause follows each write of a merge, because a group's replicas merge at the same time, and the logs wait behind
	// a burst. It starts at maxMergePause, which allows 8 MB/s, and shortens as flushes add files behind the merge.
	maxMergePause          = 32 * time.Millisecond
	flushesPerPauseHalving = 3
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

// findMergeInputs returns the oldest mergeFanIn tables of the lowest level that has as many, or every table below
// level 2 in place of large ones of level 0. Levels therefore never increase from older to newer tables.
func findMergeInputs(tables []*table) []*table {
	for level := range uint32(maxLevel) {
		first := slices.IndexFunc(tables, func(candidate *table) bool { return candidate.stored.Level == level })
		if first < 0 || first+mergeFanIn > len(tables) || tables[first+mergeFanIn-1].stored.Level != level {
			continue
		}
		if inputs := tables[first : first+mergeFanIn]; level > 0 || sumTableBytes(inputs) < mergeFanIn*minLargeTableBytes {
			return slices.Clone(inputs)
		}
		if first+largeMergeFanIn <= len(tables) {
			start := slices.IndexFunc(tables, func(candidate *table) bool { return candidate.stored.Level < 2 })
			return slices.Clone(tables[start : first+largeMergeFanIn])
		}
	}
	return nil
}

func sumTableBytes(tables []*table) (byteCount int64) {
	for _, summed := range tables {
		byteCount += summed.stored.File.GetSize()
	}
	return byteCount
}

// getMergedLevel takes a result of findMergeInputs.
func getMergedLevel(inputs []*table) uint32 {
	if len(inputs) >= largeMergeFanIn {
		return 2
	}
	return inputs[0].stored.Level + 1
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
		source: newMergingIterator(nil, inputs), level: getMergedLevel(inputs), horizonMS: horizonMS,
		afterWrite: h.newMergePacer(func() int { return len(h.tables) }), appendBlock: h.getBlockEncoder(),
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

// newMergePacer returns the function that one merge calls after each write, which also reports an aborted merge.
// countFilesLocked returns the number of the tree's files, which only flushes change during the merge.
func (h *History) newMergePacer(countFilesLocked func() int) func() error {
	countFiles := func() int {
		h.mutex.RLock()
		defer h.mutex.RUnlock()
		return countFilesLocked()
	}
	initialCount := countFiles()
	return func() error {
		return h.pauseMerge(maxMergePause >> (max(countFiles()-initialCount, 0) / flushesPerPauseHalving))
	}
}

// pauseMerge reports an aborted merge.
func (h *History) pauseMerge(duration time.Duration) error {
	if h.isMergeAborted.Load() {
		return errMergeAborted
	}
	if h.workers.schedule == nil {
		time.Sleep(duration)
	}
	return nil
}
