// Package compact provides containers that refer to their elements by int32
// index. With pointer-free element types, the garbage collector never scans
// them, however many millions of elements they hold.
package compact

// None is the index of no element.
const None int32 = -1

const (
	pageBits = 12
	pageSize = 1 << pageBits
)

// Table is an array that grows by pages, so that growth copies nothing and a
// pointer to an element stays valid. The zero value is an empty table.
type Table[T any] struct {
	// pages holds slices, because indexing through an array pointer first loads
	// the start of the page as a nil check, which is one more cache miss.
	pages [][]T
}

// Get returns the element at an index that Extend has covered.
func (t *Table[T]) Get(index int32) *T {
	return &t.pages[index>>pageBits][index&(pageSize-1)]
}

// Extend adds zero elements until index exists, and returns that element.
func (t *Table[T]) Extend(index int32) *T {
	for int(index>>pageBits) >= len(t.pages) {
		t.pages = append(t.pages, make([]T, pageSize))
	}
	return t.Get(index)
}

// Slab is a Table that reuses the indexes of removed elements.
type Slab[T any] struct {
	table       Table[T]
	freeIndexes []int32
	slotCount   int32
}

// Get returns the element at an index below GetSlotCount. A removed element is zero.
func (s *Slab[T]) Get(index int32) *T {
	return s.table.Get(index)
}

// Add stores element and returns its index.
func (s *Slab[T]) Add(element T) int32 {
	index := s.slotCount
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	} else {
		s.slotCount++
	}
	*s.table.Extend(index) = element
	return index
}

// Remove zeroes the element at index and frees the index.
func (s *Slab[T]) Remove(index int32) {
	var zero T
	*s.table.Get(index) = zero
	s.freeIndexes = append(s.freeIndexes, index)
}

// GetCount returns the number of elements.
func (s *Slab[T]) GetCount() int {
	return int(s.slotCount) - len(s.freeIndexes)
}

// GetSlotCount returns one more than the greatest index that Add has returned.
func (s *Slab[T]) GetSlotCount() int32 {
	return s.slotCount
}
