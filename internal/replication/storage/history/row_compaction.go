package history

import (
	"errors"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// rowMergeFactor is the least growth of a run in a merge of several.
	rowMergeFactor = 4
	// maxRowRunMemtables limits a run to about 150 million rows, which bounds the time and the extra space of a merge.
	maxRowRunMemtables = 512
	// minRowRunDivisor makes a run count as at least an eighth of a memtable, because each snapshot flushes a small one.
	minRowRunDivisor = 8
	// A run is rewritten once less than minLiveFraction of it has not expired. That bounds the disk and the filters to
	// 1.5 times the rows' own, and writes a row twice more on average.
	minLiveFraction = 2.0 / 3
	// rowBacklogRunCount is more than the merges leave if they keep up with the flushes.
	rowBacklogRunCount = 24
)

// startRowFlush is startFlush for the rows.
func (h *History) startRowFlush(checkpoint *Checkpoint) *worker {
	rows := &h.rows
	h.mutex.RLock()
	frozen, horizonMS := rows.memtables[len(rows.memtables)-1], rows.horizonMS
	h.mutex.RUnlock()
	replacement := &rowMemtable{rowVersions: rowVersions{
		slots: make([]rowSlot, 0, len(frozen.slots)*9/8), values: make([]byte, 0, len(frozen.values)*9/8),
	}}
	h.mutex.Lock()
	rows.memtables = append(rows.memtables, replacement)
	h.mutex.Unlock()
	rows.lastFlush = h.runFlush(rows.lastFlush, func() error { return h.flushRows(frozen, horizonMS, checkpoint) })
	return rows.lastFlush
}

func (h *History) flushRows(frozen *rowMemtable, horizonMS int64, checkpoint *Checkpoint) (err error) {
	var written []*rowRun
	if len(frozen.slots) > 0 {
		written, err = writeRowRun(h.files, &rowRunJob{
			source:       rowMerger{frozen.newIterator(sortSlots(slices.Clone(frozen.slots)))},
			indexedCount: frozen.lastSlots.GetCount(), horizonMS: horizonMS, appendBlock: h.getBlockEncoder(),
		})
		if err != nil {
			return err
		}
	}
	rows := &h.rows
	h.mutex.Lock()
	rows.memtables = slices.Delete(rows.memtables, 0, 1)
	rows.runs, rows.runHorizonMS = append(rows.runs, written...), horizonMS
	if checkpoint != nil {
		checkpoint.rowRuns, checkpoint.rowHorizonMS = slices.Clone(rows.runs), horizonMS
		for _, run := range checkpoint.rowRuns {
			run.file.Retain()
		}
	}
	h.mutex.Unlock()
	h.startRowMerge()
	return nil
}

func releaseRowRuns(runs []*rowRun) {
	for _, run := range runs {
		run.file.Release()
	}
}

// findMergeInputs returns the oldest adjacent idle runs that together are rowMergeFactor times the size of the first,
// or twice if no more fit in one run. Failing that, it returns a run of which much has expired.
func (s *rowStore) findMergeInputs(memtableRowCount int) []*rowRun {
	getSize := func(run *rowRun) int {
		return max(int(float64(run.stored.RowCount)*run.estimateLiveFraction(s.runHorizonMS)), memtableRowCount/minRowRunDivisor, 1)
	}
	maxSize := maxRowRunMemtables * memtableRowCount
	for first, oldest := range s.runs {
		end, totalSize := first, 0
		for ; end < len(s.runs) && !s.mergedRuns[s.runs[end]] && totalSize+getSize(s.runs[end]) <= maxSize; end++ {
			totalSize += getSize(s.runs[end])
		}
		requiredSize := rowMergeFactor * getSize(oldest)
		if requiredSize > maxSize {
			requiredSize = 2 * getSize(oldest)
		}
		if totalSize >= requiredSize {
			return slices.Clone(s.runs[first:end])
		}
	}
	// One rewrite at a time bounds the extra space, although a horizon's advance concerns every run.
	for _, run := range s.runs {
		if len(s.mergedRuns) == 0 && run.estimateLiveFraction(s.runHorizonMS) < minLiveFraction {
			return []*rowRun{run}
		}
	}
	return nil
}

// startRowMerge starts one merge if one is due. Merges of different runs proceed together, so that small runs do not
// accumulate during a large merge.
func (h *History) startRowMerge() {
	rows := &h.rows
	h.mutex.Lock()
	inputs := rows.findMergeInputs(max(h.getRowMemtableBytes()/rowSlotBytes, 1))
	if inputs == nil || h.isMergeAborted.Load() || h.getFailure() != nil {
		h.mutex.Unlock()
		return
	}
	job := &rowRunJob{
		horizonMS: rows.runHorizonMS, dropsDeletions: inputs[0] == rows.runs[0], appendBlock: h.getBlockEncoder(),
		afterWrite: h.paceRowMerge,
	}
	for _, input := range inputs {
		rows.mergedRuns[input] = true
		job.source = append(job.source, input.newIterator(machine.RowKey{}))
		job.indexedCount += int(float64(input.stored.IndexedCount) * input.estimateLiveFraction(job.horizonMS))
	}
	h.mutex.Unlock()
	h.workers.startWork(func() {
		if err := h.mergeRowRuns(inputs, job); !errors.Is(err, errMergeAborted) && h.recordFailure(err) == nil {
			h.startRowMerge()
		}
	})
}

func (h *History) mergeRowRuns(inputs []*rowRun, job *rowRunJob) error {
	merged, err := writeRowRun(h.files, job)
	if err != nil {
		return err
	}
	rows := &h.rows
	h.mutex.Lock()
	first := slices.Index(rows.runs, inputs[0])
	rows.runs = slices.Replace(rows.runs, first, first+len(inputs), merged...)
	for _, input := range inputs {
		delete(rows.mergedRuns, input)
	}
	h.mutex.Unlock()
	releaseRowRuns(inputs)
	return nil
}

// paceRowMerge pauses unless the runs are piling up.
func (h *History) paceRowMerge() error {
	const pause = 4 * time.Millisecond
	h.mutex.RLock()
	hasBacklog := len(h.rows.runs) >= rowBacklogRunCount
	h.mutex.RUnlock()
	if hasBacklog {
		return h.pauseMerge(0)
	}
	return h.pauseMerge(pause)
}
