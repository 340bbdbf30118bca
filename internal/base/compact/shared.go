package compact

import (
	"sync/atomic"
	"unsafe"
)

// Chunks are large enough for their directory to stay in the cache beside 20 million elements.
const (
	sharedChunkBits = 10
	sharedChunkSize = 1 << sharedChunkBits
)

// SharedArray is a growable array whose state can be captured in constant time. Its elements never move. While a
// View is open, the array appends the value of an element to an undo log before it first modifies it, so a View costs
// it one copy for each modified element, whatever its size (journal/measurements/snapshot-stalls.md). One goroutine at a time uses
// the array, and any other may read a View. The zero value is empty.
//
// Elements are copied shallowly, so what they point to must not change.
type SharedArray[T any] struct {
	// chunks is only appended to, so views share it.
	chunks []sharedChunk[T]
	length int32
	// capturedLength is the greatest length of a View that may be open. No View reads the elements from it on.
	capturedLength int32
	// generation counts captures. loggedSets and loggedGenerations are parallel to chunks. They are separate, so that the
	// generations stay in the cache.
	generation        uint64
	loggedSets        []loggedSet
	loggedGenerations []uint64
	lastPage          *undoPage[T]
	openViewCount     *atomic.Int32
}

type sharedChunk[T any] struct {
	// first starts sharedChunkSize elements. Indexing through a pointer to an array
	// would load its start as a nil check, which is one more cache miss.
	first *T
}

func (c sharedChunk[T]) getElement(index int32) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(c.first), uintptr(index&(sharedChunkSize-1))*unsafe.Sizeof(*c.first)))
}

// loggedSet has a bit for each element of a chunk that was added to the undo log in the chunk's logged generation.
type loggedSet [sharedChunkSize / 64]uint64

// GetLength returns the number of elements.
func (a *SharedArray[T]) GetLength() int32 { return a.length }

// Get returns an element for reading.
func (a *SharedArray[T]) Get(index int32) *T {
	return a.chunks[index>>sharedChunkBits].getElement(index)
}

// Modify returns an element for reading and writing. The caller may write to it until the next Capture.
func (a *SharedArray[T]) Modify(index int32) *T {
	if index < a.capturedLength {
		a.logElement(index)
	}
	return a.Get(index)
}

func (a *SharedArray[T]) logElement(index int32) {
	if generation := &a.loggedGenerations[index>>sharedChunkBits]; *generation != a.generation {
		a.loggedSets[index>>sharedChunkBits], *generation = loggedSet{}, a.generation
	}
	word, bit := a.getLoggedWord(index), uint64(1)<<(uint32(index)%64)
	switch {
	case *word&bit != 0:
	case a.openViewCount.Load() == 0:
		a.capturedLength = 0
	default:
		*word |= bit
		a.lastPage = a.lastPage.appendValue(index, a.Get(index))
	}
}

func (a *SharedArray[T]) getLoggedWord(index int32) *uint64 {
	return &a.loggedSets[index>>sharedChunkBits][uint32(index)%sharedChunkSize/64]
}

// Append adds element and returns its index.
func (a *SharedArray[T]) Append(element T) int32 {
	index, added := a.Extend()
	*added = element
	return index
}

// Extend adds an element, which is zero unless Truncate has removed one at its index, and returns it as Modify does.
func (a *SharedArray[T]) Extend() (index int32, element *T) {
	index = a.length
	if int(index>>sharedChunkBits) == len(a.chunks) {
		a.chunks = append(a.chunks, sharedChunk[T]{first: &make([]T, sharedChunkSize)[0]})
		a.loggedSets, a.loggedGenerations = append(a.loggedSets, loggedSet{}), append(a.loggedGenerations, 0)
	}
	a.length = index + 1
	return index, a.Modify(index)
}

// PrefetchTail queues the element that Extend will add after skippedCount calls, unless that needs a new chunk.
func (a *SharedArray[T]) PrefetchTail(prefetcher *Prefetcher, skippedCount int) {
	if index := a.length + int32(skippedCount); int(index>>sharedChunkBits) < len(a.chunks) {
		PrefetchBounds(prefetcher, a.Get(index))
	}
}

// Truncate removes the elements from index length on, and keeps their memory for Append.
func (a *SharedArray[T]) Truncate(length int32) { a.length = length }

// Capture returns the present elements.
func (a *SharedArray[T]) Capture() *View[T] {
	if a.openViewCount == nil {
		a.openViewCount, a.lastPage = new(atomic.Int32), new(undoPage[T])
	}
	a.generation, a.capturedLength = a.generation+1, max(a.capturedLength, a.length)
	a.openViewCount.Add(1)
	return &View[T]{
		chunks: a.chunks, length: a.length, openViewCount: a.openViewCount,
		page: a.lastPage, readCount: a.lastPage.count.Load(),
	}
}

// SharedSlab is a SharedArray that reuses the indexes of removed elements.
type SharedSlab[T any] struct {
	array       SharedArray[T]
	freeIndexes []int32
}

// Get is SharedArray.Get. A removed element is zero.
func (s *SharedSlab[T]) Get(index int32) *T { return s.array.Get(index) }

// Modify is SharedArray.Modify.
func (s *SharedSlab[T]) Modify(index int32) *T { return s.array.Modify(index) }

// Prefetch queues the element at index.
func (s *SharedSlab[T]) Prefetch(prefetcher *Prefetcher, index int32) {
	PrefetchWhole(prefetcher, s.array.Get(index))
}

// PrefetchUndoState queues what Modify reads beside the element at index while a View is open.
func (s *SharedSlab[T]) PrefetchUndoState(prefetcher *Prefetcher, index int32) {
	if index < s.array.capturedLength {
		Prefetch(prefetcher, s.array.getLoggedWord(index))
	}
}

// Capture is SharedArray.Capture.
func (s *SharedSlab[T]) Capture() *View[T] { return s.array.Capture() }

// GetSlotCount returns one more than the greatest index that Add has returned.
func (s *SharedSlab[T]) GetSlotCount() int32 { return s.array.length }

// GetCount returns the number of elements.
func (s *SharedSlab[T]) GetCount() int { return int(s.array.length) - len(s.freeIndexes) }

// Allocate adds a zero element, and returns it for writing, as Modify does.
func (s *SharedSlab[T]) Allocate() (index int32, element *T) {
	last := len(s.freeIndexes) - 1
	if last < 0 {
		return s.array.Extend()
	}
	index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	return index, s.array.Modify(index)
}

// Add stores element and returns its index.
func (s *SharedSlab[T]) Add(element T) int32 {
	index, added := s.Allocate()
	*added = element
	return index
}

// PrefetchFree queues the slots that count calls of Add will reuse after the next count calls.
func (s *SharedSlab[T]) PrefetchFree(prefetcher *Prefetcher, count int) {
	for _, index := range getReused(s.freeIndexes, count) {
		PrefetchWhole(prefetcher, s.array.Get(index))
	}
}

// PrefetchReused queues the slot that Add will take after skippedCount calls.
func (s *SharedSlab[T]) PrefetchReused(prefetcher *Prefetcher, skippedCount int) {
	if position := len(s.freeIndexes) - 1 - skippedCount; position >= 0 {
		PrefetchBounds(prefetcher, s.array.Get(s.freeIndexes[position]))
		s.PrefetchUndoState(prefetcher, s.freeIndexes[position])
	} else {
		s.array.PrefetchTail(prefetcher, -1-position)
	}
}

// getReused returns the count elements of a stack that follow its top count.
func getReused[T any](stack []T, count int) []T {
	end := max(len(stack)-count, 0)
	return stack[max(end-count, 0):end]
}

// Remove zeroes the element at index and frees the index.
func (s *SharedSlab[T]) Remove(index int32) {
	var zero T
	*s.array.Modify(index) = zero
	s.freeIndexes = append(s.freeIndexes, index)
}
