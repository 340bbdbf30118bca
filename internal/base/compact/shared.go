package compact

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

// A smaller chunk makes the first write to it after a capture cheaper, and the
// capture dearer. See journal/bounded-reads.md.
const (
	sharedChunkBits = 7
	sharedChunkSize = 1 << sharedChunkBits
)

// SharedArray is a growable array whose state can be captured in time
// proportional to its number of chunks. A View shares the chunks, and the array
// copies one before it first modifies it while a View is open. One goroutine at
// a time uses the array, and any other may read its views. The zero value is empty.
//
// Elements are copied shallowly, so what they point to must not change.
type SharedArray[T any] struct {
	chunks []sharedChunk[T]
	length int32
	// mayBeShared is true from a Capture until a modification finds that no View is open.
	mayBeShared bool
	// generation counts captures, and chunkGenerations is parallel to chunks. No View has a chunk of
	// this generation. Separate slices halve the memory that each access reads.
	generation       uint64
	chunkGenerations []uint64
	openViewCount    *atomic.Int32
}

type sharedChunk[T any] struct {
	// first starts sharedChunkSize elements. Indexing through a pointer to an array
	// would load its start as a nil check, which is one more cache miss.
	first *T
}

func (c sharedChunk[T]) getElement(index int32) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(c.first), uintptr(index&(sharedChunkSize-1))*unsafe.Sizeof(*c.first)))
}

// GetLength returns the number of elements.
func (a *SharedArray[T]) GetLength() int32 { return a.length }

// Get returns an element for reading. The pointer is valid until the next modification of the array.
func (a *SharedArray[T]) Get(index int32) *T {
	return a.chunks[index>>sharedChunkBits].getElement(index)
}

// Modify returns an element for reading and writing. The pointer is valid until the next Capture.
func (a *SharedArray[T]) Modify(index int32) *T {
	if a.mayBeShared {
		a.unshareChunk(index >> sharedChunkBits)
	}
	return a.Get(index)
}

func (a *SharedArray[T]) unshareChunk(chunkIndex int32) {
	if a.chunkGenerations[chunkIndex] == a.generation {
		return
	}
	a.mayBeShared = a.openViewCount.Load() > 0
	if a.mayBeShared {
		chunk := &a.chunks[chunkIndex]
		chunk.first = &slices.Clone(unsafe.Slice(chunk.first, sharedChunkSize))[0]
		a.chunkGenerations[chunkIndex] = a.generation
	}
}

// appendChunk adds sharedChunkSize zero elements to an array whose chunks are full.
func (a *SharedArray[T]) appendChunk() {
	a.chunks = append(a.chunks, sharedChunk[T]{first: &make([]T, sharedChunkSize)[0]})
	a.chunkGenerations = append(a.chunkGenerations, a.generation)
	a.length += sharedChunkSize
}

// Append adds element and returns its index.
func (a *SharedArray[T]) Append(element T) int32 {
	index := a.length
	if int(index>>sharedChunkBits) == len(a.chunks) {
		a.appendChunk()
	}
	a.length = index + 1
	*a.Modify(index) = element
	return index
}

// Truncate removes the elements from index length on.
func (a *SharedArray[T]) Truncate(length int32) {
	chunkCount := (length + sharedChunkSize - 1) >> sharedChunkBits
	clear(a.chunks[chunkCount:])
	a.chunks, a.chunkGenerations, a.length = a.chunks[:chunkCount], a.chunkGenerations[:chunkCount], length
}

// Capture returns the present elements.
func (a *SharedArray[T]) Capture() *View[T] {
	if a.openViewCount == nil {
		a.openViewCount = new(atomic.Int32)
	}
	a.generation, a.mayBeShared = a.generation+1, true
	a.openViewCount.Add(1)
	return &View[T]{chunks: slices.Clone(a.chunks), length: a.length, openViewCount: a.openViewCount}
}

// View is the immutable state of a SharedArray or SharedSlab at one moment.
type View[T any] struct {
	chunks        []sharedChunk[T]
	length        int32
	openViewCount *atomic.Int32
}

// GetLength returns one more than the greatest index.
func (v *View[T]) GetLength() int32 { return v.length }

// Get returns an element for reading. The pointer is valid until Release.
func (v *View[T]) Get(index int32) *T {
	return v.chunks[index>>sharedChunkBits].getElement(index)
}

// GetRun returns the elements from index on that are contiguous in memory, at least one.
func (v *View[T]) GetRun(index int32) []T {
	return unsafe.Slice(v.Get(index), min(sharedChunkSize-index%sharedChunkSize, v.length-index))
}

// Release ends the view, which lets the array modify its chunks in place again.
// Omitting it costs only copies. Later calls do nothing.
func (v *View[T]) Release() {
	if v.openViewCount != nil {
		v.openViewCount.Add(-1)
	}
	*v = View[T]{}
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

// Capture is SharedArray.Capture.
func (s *SharedSlab[T]) Capture() *View[T] { return s.array.Capture() }

// GetSlotCount returns one more than the greatest index that Add has returned.
func (s *SharedSlab[T]) GetSlotCount() int32 { return s.array.length }

// GetCount returns the number of elements.
func (s *SharedSlab[T]) GetCount() int { return int(s.array.length) - len(s.freeIndexes) }

// Allocate adds a zero element, and returns it for writing, as Modify does.
func (s *SharedSlab[T]) Allocate() (index int32, element *T) {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	} else {
		index = s.array.Append(*new(T))
	}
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
		PrefetchBounds(prefetcher, s.array.Get(index))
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
