package ledger

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

const (
	noDeadline = math.MaxInt64
	// timerHorizonMS is the least interval between two scans of the open swaps.
	timerHorizonMS = 2_000
)

// swapTimers finds the swaps whose deadline has passed. Nearly every swap ends
// long before its deadline, so only a near deadline gets a timer, and a scan of
// the open swaps finds the others when they come near.
type swapTimers struct {
	// near has a timer for each deadline before nearUntilMS, and others that are outdated.
	near        timerHeap
	nearUntilMS int64
	// earliestFarMS is at most every deadline that has no timer.
	earliestFarMS int64
}

func (t *swapTimers) addDeadline(state *swapState) {
	if state.deadlineMS < t.nearUntilMS {
		t.near.pushTimer(timer{atMS: state.deadlineMS, index: state.index})
	} else {
		t.earliestFarMS = min(t.earliestFarMS, state.deadlineMS)
	}
}

// takeDueSwaps returns the swaps with a deadline up to timeMS, in order of deadline and hashlock.
func (t *swapTimers) takeDueSwaps(swaps *swapTable, timeMS int64) (due []*swapState) {
	if t.earliestFarMS <= timeMS {
		t.near, t.nearUntilMS, t.earliestFarMS = t.near[:0], timeMS+timerHorizonMS, noDeadline
		for index := range swaps.records.GetSlotCount() {
			if state := swaps.records.Get(index); state.hasAttempt() {
				t.addDeadline(state)
			}
		}
	}
	for len(t.near) > 0 && t.near[0].atMS <= timeMS {
		fired := t.near.popTimer()
		if state := swaps.records.Modify(fired.index); state.hasAttempt() && state.deadlineMS == fired.atMS {
			due = append(due, state)
		}
	}
	slices.SortFunc(due, func(left, right *swapState) int {
		return cmp.Or(cmp.Compare(left.deadlineMS, right.deadlineMS), compareSwaps(left, right))
	})
	return slices.Compact(due)
}

// timer refers to the record at index. Its owner checks that the record is still the same.
type timer struct {
	atMS int64
	// sequence orders timers with the same time.
	sequence uint64
	index    int32
}

func (t *timer) isBefore(other *timer) bool {
	return t.atMS < other.atMS || t.atMS == other.atMS && t.sequence < other.sequence
}

// timerHeap implements heap.Interface. pushTimer and popTimer avoid its allocations.
type timerHeap []timer

func (h *timerHeap) pushTimer(added timer) {
	*h = append(*h, added)
	heap.Fix(h, len(*h)-1)
}

func (h *timerHeap) popTimer() timer {
	first := (*h)[0]
	heap.Pop(h)
	return first
}

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(left, right int) bool { return (*h)[left].isBefore(&(*h)[right]) }

func (h *timerHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }

func (h *timerHeap) Push(value any) { *h = append(*h, value.(timer)) }

func (h *timerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
