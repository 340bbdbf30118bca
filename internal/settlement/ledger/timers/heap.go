// Package timers has the heap by which the tables of a ledger find their earliest record.
package timers

import (
	"container/heap"
)

// Timer refers to the record at index. Its owner checks that the record is still the same.
type Timer struct {
	AtMS int64
	// Sequence orders timers with the same time.
	Sequence uint64
	Index    int32
}

// IsBefore compares the times, and then the sequences.
func (t *Timer) IsBefore(other *Timer) bool {
	return t.AtMS < other.AtMS || t.AtMS == other.AtMS && t.Sequence < other.Sequence
}

// Heap implements heap.Interface. PushTimer and PopTimer avoid its allocations.
type Heap []Timer

// PushTimer is heap.Push.
func (h *Heap) PushTimer(added Timer) {
	*h = append(*h, added)
	heap.Fix(h, len(*h)-1)
}

// PopTimer removes and returns the earliest timer.
func (h *Heap) PopTimer() Timer {
	first := (*h)[0]
	heap.Pop(h)
	return first
}

func (h *Heap) Len() int { return len(*h) }

func (h *Heap) Less(left, right int) bool { return (*h)[left].IsBefore(&(*h)[right]) }

func (h *Heap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }

func (h *Heap) Push(value any) { *h = append(*h, value.(Timer)) }

func (h *Heap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
