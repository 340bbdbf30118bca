package graph

import (
	"iter"
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
)

// SizeQueue yields the elements with the largest amounts first, to within a
// factor of two, and otherwise in insertion order. The zero value is empty.
type SizeQueue[T any] struct {
	// levels[i] holds the elements whose amounts have i bits.
	levels [64]compact.Queue[sizeEntry[T]]
	// occupied has bit i set if levels[i] is not empty.
	occupied            uint64
	pushCount, popCount uint32
}

type sizeEntry[T any] struct {
	element T
	// order is pushCount at the insertion. It wraps around.
	order uint32
}

// GetLength returns the number of elements.
func (q *SizeQueue[T]) GetLength() int {
	return int(q.pushCount - q.popCount)
}

// Push adds element, whose amount is not negative.
func (q *SizeQueue[T]) Push(element T, amount int64) {
	level := bits.Len64(uint64(amount))
	q.levels[level].Push(sizeEntry[T]{element: element, order: q.pushCount})
	q.occupied |= 1 << level
	q.pushCount++
}

// PopLargest removes an element with the largest amount from a non-empty queue.
func (q *SizeQueue[T]) PopLargest() T {
	return q.popLevel(bits.Len64(q.occupied) - 1)
}

// PopOldest removes the earliest element from a non-empty queue.
func (q *SizeQueue[T]) PopOldest() T {
	level := bits.TrailingZeros64(q.occupied)
	order := q.levels[level].Get(0).order
	for rest := q.occupied; rest != 0; rest &= rest - 1 {
		if other := bits.TrailingZeros64(rest); int32(q.levels[other].Get(0).order-order) < 0 {
			level, order = other, q.levels[other].Get(0).order
		}
	}
	return q.popLevel(level)
}

func (q *SizeQueue[T]) popLevel(level int) T {
	element := q.levels[level].Pop().element
	q.popCount++
	if q.levels[level].GetLength() == 0 {
		q.occupied &^= 1 << level
	}
	return element
}

// PopBatch removes up to count elements, largest first.
func (q *SizeQueue[T]) PopBatch(count int) []T {
	elements := make([]T, min(count, q.GetLength()))
	for index := range elements {
		elements[index] = q.PopLargest()
	}
	return elements
}

// ListElements yields every element, in no fixed order.
func (q *SizeQueue[T]) ListElements() iter.Seq[T] {
	return func(yield func(T) bool) {
		for level := range q.levels {
			for position := range q.levels[level].GetLength() {
				if !yield(q.levels[level].Get(position).element) {
					return
				}
			}
		}
	}
}

// DeleteFunc removes the elements for which isDeleted returns true, and keeps the order of the others.
func (q *SizeQueue[T]) DeleteFunc(isDeleted func(T) bool) {
	for level := range q.levels {
		entries := &q.levels[level]
		for range entries.GetLength() {
			if isDeleted(entries.Get(0).element) {
				q.popLevel(level)
			} else {
				entries.Push(entries.Pop())
			}
		}
	}
}
