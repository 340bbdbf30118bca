package debts

import (
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/settlement/ledger/timers"
)

// scheduleDueTime adds the timer of an obligation with FlagNotDue.
func (t *obligationTable) scheduleDueTime(index int32) {
	// The timer of an obligation that closes early or gets another date stays until such timers could be the majority.
	if len(t.dueTimers) > 2*t.openCount {
		t.dueTimers = slices.DeleteFunc(t.dueTimers, func(candidate timers.Timer) bool { return !t.isCurrent(candidate) })
		// A date that was amended and restored has two timers. A sorted slice is a heap.
		sort.Sort(&t.dueTimers)
		t.dueTimers = slices.Compact(t.dueTimers)
	}
	t.dueTimers.PushTimer(t.buildDueTimer(index))
}

func (t *obligationTable) buildDueTimer(index int32) timers.Timer {
	source := t.records.Get(index)
	dueAtMS := source.GetAttributes(t.texts.Get(source.text)).DueAtMS
	return timers.Timer{AtMS: dueAtMS, Sequence: source.sequence, Index: index}
}

func (t *obligationTable) isCurrent(candidate timers.Timer) bool {
	source := t.records.Get(candidate.Index)
	return source.sequence == candidate.Sequence && !source.HasFlag(FlagClosed) && source.HasFlag(FlagNotDue) &&
		t.buildDueTimer(candidate.Index) == candidate
}

// findDueTimer returns the earliest current timer up to timeMS, or nil. It removes the outdated ones before that.
func (t *obligationTable) findDueTimer(timeMS int64) *timers.Timer {
	for ; len(t.dueTimers) > 0 && t.dueTimers[0].AtMS <= timeMS; t.dueTimers.PopTimer() {
		if t.isCurrent(t.dueTimers[0]) {
			return &t.dueTimers[0]
		}
	}
	return nil
}

// TakeDueObligation returns the earliest obligation that is due at timeMS and has FlagNotDue, which the caller clears.
// No partition may have a task.
func (t *Table) TakeDueObligation(timeMS int64) (due Ref, isFound bool) {
	due, _, isFound = t.takeEarliestTimer(timeMS)
	return due, isFound
}

// takeEarliestTimer removes the earliest current timer up to timeMS, and the outdated ones before it.
func (t *Table) takeEarliestTimer(timeMS int64) (source Ref, dueAtMS int64, isFound bool) {
	for {
		var earliest *timers.Timer
		for number := range t.partitions {
			if heap := t.partitions[number].obligations.dueTimers; len(heap) > 0 && (earliest == nil || heap[0].IsBefore(earliest)) {
				earliest, source.partition = &heap[0], &t.partitions[number]
			}
		}
		if earliest == nil || earliest.AtMS > timeMS {
			return Ref{}, 0, false
		}
		if taken := source.partition.obligations.dueTimers.PopTimer(); source.partition.obligations.isCurrent(taken) {
			return Ref{source.partition, taken.Index}, taken.AtMS, true
		}
	}
}

// HasUnmarkedDue reports whether TakeDueObligation would find an obligation.
func (t *Table) HasUnmarkedDue(timeMS int64) bool {
	for number := range t.partitions {
		if t.partitions[number].obligations.findDueTimer(timeMS) != nil {
			return true
		}
	}
	return false
}

// changeValueDate is the part of ApplyChange that replaces the obligation's text and timer.
func (d *Partition) changeValueDate(index int32, change *Change, timeMS int64) {
	t := &d.obligations
	target := t.records.Modify(index)
	attributes := target.GetAttributes(t.texts.Get(target.text))
	attributes.ValueDate, attributes.DueAtMS = change.ValueDate, change.DueAtMS
	d.replaceAttributes(target, &attributes)
	target.flags &^= FlagNotDue
	if change.DueAtMS > timeMS || change.AwaitsRelease {
		target.flags |= FlagNotDue
		t.scheduleDueTime(index)
	}
}
