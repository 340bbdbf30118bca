package finder

import (
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
)

// oldestPopInterval makes every fourth pop take the oldest element, so that
// small amounts are delayed under overload but never starve.
const oldestPopInterval = 4

// workQueue is a set of indexes that yields large amounts first. An index
// occurs at most once, so the queue is no larger than the table it refers to.
type workQueue struct {
	// levels[i] holds the elements whose amounts have i bits.
	levels [64]compact.Queue[queuedIndex]
	// occupied has bit i set if levels[i] is not empty.
	occupied            uint64
	isQueued            compact.Table[bool]
	pushCount, popCount uint32
	// meanWork is a moving average of the cost of searching one element.
	meanWork int
}

type queuedIndex struct {
	index int32
	// order is pushCount at the push. It wraps around.
	order uint32
}

func (q *workQueue) getLength() int {
	return int(q.pushCount - q.popCount)
}

func (q *workQueue) contains(index int32) bool {
	return *q.isQueued.Extend(index)
}

func (q *workQueue) push(index int32, amount int64) {
	if q.contains(index) {
		return
	}
	*q.isQueued.Get(index) = true
	level := bits.Len64(uint64(amount))
	q.levels[level].Push(queuedIndex{index: index, order: q.pushCount})
	q.occupied |= 1 << level
	q.pushCount++
}

// pop removes an index from a non-empty queue.
func (q *workQueue) pop() int32 {
	level := bits.Len64(q.occupied) - 1
	if q.popCount++; q.popCount%oldestPopInterval == 0 {
		for rest := q.occupied; rest != 0; rest &= rest - 1 {
			if other := bits.TrailingZeros64(rest); int32(q.levels[other].Peek().order-q.levels[level].Peek().order) < 0 {
				level = other
			}
		}
	}
	index := q.levels[level].Pop().index
	if q.levels[level].GetLength() == 0 {
		q.occupied &^= 1 << level
	}
	*q.isQueued.Get(index) = false
	return index
}

// takeAll empties the queue and returns its indexes.
func (q *workQueue) takeAll() []int32 {
	indexes := make([]int32, 0, q.getLength())
	for level := range q.levels {
		for q.levels[level].GetLength() > 0 {
			indexes = append(indexes, q.levels[level].Pop().index)
		}
	}
	*q = workQueue{}
	return indexes
}
