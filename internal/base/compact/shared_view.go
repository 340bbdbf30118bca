package compact

import (
	"iter"
	"sync/atomic"
	"unsafe"
)

const undoPageSize = 64

// undoPage is a part of a SharedArray's undo log. Only views refer to earlier pages than the last, so the garbage
// collector frees those that no open View needs.
type undoPage[T any] struct {
	// next is set before count reaches undoPageSize.
	next    *undoPage[T]
	count   atomic.Int32
	indexes [undoPageSize]int32
	values  [undoPageSize]T
}

// appendValue publishes the value of the element at index, and returns the page for the next call.
func (p *undoPage[T]) appendValue(index int32, value *T) *undoPage[T] {
	position, lastPage := p.count.Load(), p
	p.indexes[position], p.values[position] = index, *value
	if position == undoPageSize-1 {
		lastPage = new(undoPage[T])
		p.next = lastPage
	}
	p.count.Add(1)
	return lastPage
}

// View is the state of a SharedArray or SharedSlab at one moment. One goroutine at a time uses it.
//
// A read is optimistic, as with a seqlock: it copies elements of the array, then reads the undo log to its end, and
// replaces each copy whose element is in the log. Both sides use a read-modify-write operation on the log's count. If
// the array's is the later one, the copy happened before the modification; otherwise the copy is replaced.
type View[T any] struct {
	chunks        []sharedChunk[T]
	length        int32
	openViewCount *atomic.Int32
	// The log has been read up to readCount values of page.
	page      *undoPage[T]
	readCount int32
	// modified is nil until the log has an element of the View.
	modified *modifiedSet[T]
}

// modifiedSet has the captured values of the elements that the array has modified since.
type modifiedSet[T any] struct {
	// words has a bit for each index, which spares most reads the cache miss of values.
	words []uint64
	// values is keyed by index + 1.
	values Map[*T]
}

// GetLength returns one more than the greatest index.
func (v *View[T]) GetLength() int32 { return v.length }

// Get returns a copy of an element.
func (v *View[T]) Get(index int32) *T {
	elements := make([]T, 1)
	v.LoadElements([]int32{index}, elements)
	return &elements[0]
}

// LoadElements copies the element at each of indexes to the same position of elements.
func (v *View[T]) LoadElements(indexes []int32, elements []T) {
	for position, index := range indexes {
		copyOptimistically(elements[position:position+1], v.getLiveElement(index))
	}
	v.readUndoLog()
	for position, index := range indexes {
		v.restoreCopy(index, &elements[position])
	}
}

// LoadRun copies at least one element, from first on, to the start of a non-empty buffer, and returns that part.
func (v *View[T]) LoadRun(first int32, buffer []T) []T {
	run := buffer[:min(len(buffer), int(sharedChunkSize-first%sharedChunkSize), int(v.length-first))]
	copyOptimistically(run, v.getLiveElement(first))
	v.readUndoLog()
	for offset := range run {
		v.restoreCopy(first+int32(offset), &run[offset])
	}
	return run
}

// ListElements yields each index, and a copy of its element that is valid until the next.
func (v *View[T]) ListElements() iter.Seq2[int32, *T] {
	return func(yield func(int32, *T) bool) {
		buffer := make([]T, min(sharedChunkSize, v.length))
		for index := int32(0); index < v.length; {
			run := v.LoadRun(index, buffer)
			for offset := range run {
				if !yield(index, &run[offset]) {
					return
				}
				index++
			}
		}
	}
}

// Prefetch queues the memory that a read of the element at index copies.
func (v *View[T]) Prefetch(prefetcher *Prefetcher, index int32) {
	PrefetchWhole(prefetcher, v.getLiveElement(index))
}

// Release ends the view, and with the last one the array's undo log. Omitting it costs only copies. Later calls do
// nothing.
func (v *View[T]) Release() {
	if v.openViewCount != nil {
		v.openViewCount.Add(-1)
	}
	*v = View[T]{}
}

func (v *View[T]) getLiveElement(index int32) *T {
	return v.chunks[index>>sharedChunkBits].getElement(index)
}

// copyOptimistically may overlap a write, in which case restoreCopy discards its result.
//
//go:norace
func copyOptimistically[T any](target []T, first *T) {
	for offset := range target {
		target[offset] = *(*T)(unsafe.Add(unsafe.Pointer(first), uintptr(offset)*unsafe.Sizeof(*first)))
	}
}

func (v *View[T]) readUndoLog() {
	for {
		for count := v.page.count.Add(0); v.readCount < count; v.readCount++ {
			v.addLoggedValue(v.page.indexes[v.readCount], &v.page.values[v.readCount])
		}
		if v.readCount < undoPageSize {
			return
		}
		v.page, v.readCount = v.page.next, 0
	}
}

// addLoggedValue keeps the first value of each element. Later ones are for later views.
func (v *View[T]) addLoggedValue(index int32, value *T) {
	if index >= v.length || v.isModified(index) {
		return
	}
	if v.modified == nil {
		v.modified = &modifiedSet[T]{words: make([]uint64, v.length/64+1)}
	}
	v.modified.words[index/64] |= 1 << (index % 64)
	*v.modified.values.Insert(uint64(index) + 1) = value
}

func (v *View[T]) isModified(index int32) bool {
	return v.modified != nil && v.modified.words[uint32(index)/64]>>(uint32(index)%64)&1 != 0
}

func (v *View[T]) restoreCopy(index int32, element *T) {
	if v.isModified(index) {
		*element = **v.modified.values.Find(uint64(index) + 1)
	}
}
