package swaps

import (
	"cmp"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/settlement/ledger/timers"
)

const (
	NoDeadline = math.MaxInt64
	// timerHorizonMS is the least interval between two scans of the open swaps.
	timerHorizonMS = 2_000
)

// Deadlines finds the swaps whose deadline has passed. Nearly every swap ends
// long before its deadline, so only a near deadline gets a timer, and a scan of
// the open swaps finds the others when they come near.
type Deadlines struct {
	// near has a timer for each deadline before nearUntilMS, and others that are outdated.
	near        timers.Heap
	nearUntilMS int64
	// earliestFarMS is at most every deadline that has no timer.
	earliestFarMS int64
}

// AddDeadline follows each change of state.DeadlineMS.
func (t *Deadlines) AddDeadline(state *Swap) {
	if state.DeadlineMS < t.nearUntilMS {
		t.near.PushTimer(timers.Timer{AtMS: state.DeadlineMS, Index: state.Index})
	} else {
		t.earliestFarMS = min(t.earliestFarMS, state.DeadlineMS)
	}
}

// TakeDueSwaps returns the swaps with a deadline up to timeMS, in order of deadline and hashlock.
func (t *Deadlines) TakeDueSwaps(table *Table, timeMS int64) (due []*Swap) {
	if t.earliestFarMS <= timeMS {
		t.near, t.nearUntilMS, t.earliestFarMS = t.near[:0], timeMS+timerHorizonMS, NoDeadline
		for index := range table.records.GetSlotCount() {
			if state := table.records.Get(index); state.HasAttempt() {
				t.AddDeadline(state)
			}
		}
	}
	for len(t.near) > 0 && t.near[0].AtMS <= timeMS {
		fired := t.near.PopTimer()
		if state := table.records.Modify(fired.Index); state.HasAttempt() && state.DeadlineMS == fired.AtMS {
			due = append(due, state)
		}
	}
	slices.SortFunc(due, func(left, right *Swap) int {
		return cmp.Or(cmp.Compare(left.DeadlineMS, right.DeadlineMS), CompareSwaps(left, right))
	})
	return slices.Compact(due)
}

// FindGrantedTimeouts returns the range of the first timeouts of the swaps with a granted leg, or NoDeadline and 0.
func (t *Table) FindGrantedTimeouts() (earliestMS, latestMS int64) {
	earliestMS = NoDeadline
	for index := range t.records.GetSlotCount() {
		if state := t.records.Get(index); state.HasAttempt() && state.HasGrantedLeg() {
			earliestMS, latestMS = min(earliestMS, state.FirstTimeoutMS), max(latestMS, state.FirstTimeoutMS)
		}
	}
	return earliestMS, latestMS
}
