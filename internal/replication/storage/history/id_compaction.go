package history

import (
	"errors"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// A merge grows a run by at least idMergeFactor, or by smallIDMergeFactor if it is below a quarter of a memtable, so
	// that a ledger with a low rate still has few runs.
	idMergeFactor      = 8
	smallIDMergeFactor = 4
	// Flushed runs of at least a quarter of a memtable wait until minFlushedRunCount can merge. An ID that arrives at a high
	// rate is thus written 3 times on its way to the largest run. See journal/decisions/merge-bytes.md.
	minFlushedRunCount = 20
	// maxIDRunMemtables limits a run to 67 million IDs, or 2 GB, which bounds
	// the time and the extra space that a merge takes.
	maxIDRunMemtables = 128
	// minIDRunDivisor makes a run count as at least 16,384 IDs. Each
	// snapshot flushes a small run, and every run adds to the cost of a miss.
	minIDRunDivisor = 32
	// A new memtable reserves at most an eighth of its capacity, which it would otherwise keep long after a burst.
	initialIDMemtableDivisor = 8
)

// startIDFlush is startFlush for the used IDs.
func (h *History) startIDFlush(checkpoint *Checkpoint) *worker {
	ids := &h.ids
	frozen, horizonMS := h.getActiveIDMemtable(), h.entry.idHorizonMS
	expectedCount := min(len(frozen.entries), h.getIDMemtableCapacity()/initialIDMemtableDivisor)
	replacement := &idMemtable{entries: make([]idEntry, 0, expectedCount+maxPendingIDs)}
	replacement.index.Reserve(expectedCount)
	h.mutex.Lock()
	ids.memtables = append(ids.memtables, replacement)
	h.mutex.Unlock()
	ids.sources.clearLists()
	ids.lastFlush = h.runFlush(ids.lastFlush, func() error { return h.flushIDs(frozen, horizonMS, checkpoint) })
	return ids.lastFlush
}

func (h *History) getActiveIDMemtable() *idMemtable {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.ids.memtables[len(h.ids.memtables)-1]
}

func (h *History) flushIDs(frozen *idMemtable, horizonMS int64, checkpoint *Checkpoint) error {
	var written []*idRun
	if len(frozen.entries) > 0 {
		job := idRunJob{
			visitSource: frozen.visitSorted, maxIDCount: len(frozen.entries), horizonMS: horizonMS,
			isPacked: h.allowsPacked.Load(),
		}
		flushed, err := writeIDRun(h.files, job)
		if err != nil {
			return err
		}
		written = append(written, flushed)
	}
	ids := &h.ids
	h.mutex.Lock()
	ids.memtables = slices.Delete(ids.memtables, 0, 1)
	ids.runs, ids.runHorizonMS = append(ids.runs, written...), horizonMS
	// While a merge runs, it alone removes runs.
	var expired []*idRun
	for !ids.isMerging && len(ids.runs) > 0 && machine.IsIDExpired(ids.runs[0].stored.NewestSecond, horizonMS) {
		expired = append(expired, ids.runs[0])
		ids.runs = slices.Delete(ids.runs, 0, 1)
	}
	if checkpoint != nil {
		checkpoint.idRuns = slices.Clone(ids.runs)
		for _, run := range checkpoint.idRuns {
			run.file.Retain()
		}
	}
	needsMerger := !ids.isMerging && findIDMergeInputs(ids.runs, h.getIDMemtableCapacity()) != nil
	ids.isMerging = ids.isMerging || needsMerger
	h.mutex.Unlock()
	releaseIDRuns(expired)
	if needsMerger {
		h.workers.startWork(h.mergeIDsUntilDone)
	}
	return nil
}

func releaseIDRuns(runs []*idRun) {
	for _, run := range runs {
		run.file.Release()
	}
}

// findIDMergeInputs returns the oldest adjacent runs that together are the merge factor times the size of the largest,
// or twice that and over half of the limit. A snapshot's short run therefore causes no merge of a full one after it.
func findIDMergeInputs(runs []*idRun, memtableCapacity int) []*idRun {
	getSize := func(run *idRun) int { return max(int(run.stored.IdCount), memtableCapacity/minIDRunDivisor, 1) }
	maxSize := maxIDRunMemtables * memtableCapacity
	for first := range runs {
		end, totalSize, largestSize := first, 0, 0
		for ; end < len(runs) && totalSize+getSize(runs[end]) <= maxSize; end++ {
			totalSize, largestSize = totalSize+getSize(runs[end]), max(largestSize, getSize(runs[end]))
		}
		requiredSize := idMergeFactor * largestSize
		switch {
		case requiredSize > maxSize/2:
			requiredSize = max(2*largestSize, maxSize/2+1)
		case 4*largestSize < memtableCapacity:
			requiredSize = smallIDMergeFactor * largestSize
		case largestSize <= memtableCapacity+maxPendingIDs && end-first < minFlushedRunCount:
			continue
		}
		if end > first && totalSize >= requiredSize {
			return slices.Clone(runs[first:end])
		}
	}
	return nil
}

// mergeIDsUntilDone runs while isMerging is set, which keeps its inputs in the list of runs.
func (h *History) mergeIDsUntilDone() {
	ids := &h.ids
	for {
		h.mutex.Lock()
		inputs, horizonMS := findIDMergeInputs(ids.runs, h.getIDMemtableCapacity()), ids.runHorizonMS
		isMerging := inputs != nil && !h.isMergeAborted.Load() && h.getFailure() == nil
		ids.isMerging = isMerging
		h.mutex.Unlock()
		if !isMerging {
			return
		}
		if err := h.mergeIDRuns(inputs, horizonMS); !errors.Is(err, errMergeAborted) {
			_ = h.recordFailure(err)
		}
	}
}

func (h *History) mergeIDRuns(inputs []*idRun, horizonMS int64) error {
	job := idRunJob{
		visitSource: func(visit func(entry *idEntry) error) error { return visitMergedIDs(inputs, visit) },
		horizonMS:   horizonMS,
		isPacked:    h.allowsPacked.Load(),
		afterWrite:  h.newMergePacer(func() int { return len(h.ids.runs) }),
	}
	for _, input := range inputs {
		job.maxIDCount += int(input.stored.IdCount)
	}
	merged, err := writeIDRun(h.files, job)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	first := slices.Index(h.ids.runs, inputs[0])
	h.ids.runs = slices.Replace(h.ids.runs, first, first+len(inputs), merged)
	h.mutex.Unlock()
	releaseIDRuns(inputs)
	return nil
}
