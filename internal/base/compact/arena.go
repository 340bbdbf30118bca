package compact

import "math/bits"

const (
	// chunkClass is the size class of the chunks that smaller blocks share.
	chunkClass = 14
	// minClass keeps the shortest lists from moving on each of their first appends.
	minClass = 2
)

// List is a handle to a variable-length sequence in an Arena. The zero value
// is an empty list.
type List struct {
	chunk  int32
	offset uint16
	// class is the base-2 logarithm of the capacity, or 0 without a block.
	class  uint8
	length int32
}

// GetLength returns the number of elements.
func (l List) GetLength() int {
	return int(l.length)
}

type block struct {
	chunk  int32
	offset uint16
}

// Arena stores many short contiguous lists in a few large allocations. Blocks
// have power-of-two sizes and are recycled by size. The zero value is ready.
type Arena[T any] struct {
	chunks     [][]T
	freeBlocks [32][]block
	// next is the unused tail, of remainingCount elements, of the newest shared chunk.
	next           block
	remainingCount int
}

// Get returns the elements of list. The result is valid until list changes.
func (a *Arena[T]) Get(list List) []T {
	if list.length == 0 {
		return nil
	}
	return a.chunks[list.chunk][list.offset:][:list.length]
}

// Resize changes the length of list and returns its elements. Added elements
// have arbitrary values. Length 0 frees the list.
func (a *Arena[T]) Resize(list *List, length int) []T {
	class := uint8(0)
	if length > 0 {
		class = uint8(max(bits.Len(uint(length-1)), minClass))
	}
	// Shrinking by one class keeps the block, so a length that oscillates does not move the list.
	if class > list.class || class+1 < list.class {
		moved := List{class: class, length: int32(length)}
		if length > 0 {
			allocated := a.allocateBlock(class)
			moved.chunk, moved.offset = allocated.chunk, allocated.offset
			copy(a.Get(moved), a.Get(*list))
		}
		if list.class > 0 {
			a.freeBlocks[list.class] = append(a.freeBlocks[list.class], block{list.chunk, list.offset})
		}
		*list = moved
	}
	list.length = int32(length)
	return a.Get(*list)
}

func (a *Arena[T]) allocateBlock(class uint8) block {
	if free := a.freeBlocks[class]; len(free) > 0 {
		a.freeBlocks[class] = free[:len(free)-1]
		return free[len(free)-1]
	}
	size := 1 << class
	if class >= chunkClass {
		return a.allocateChunk(size)
	}
	if a.remainingCount < size {
		a.next, a.remainingCount = a.allocateChunk(1<<chunkClass), 1<<chunkClass
	}
	allocated := a.next
	a.next.offset += uint16(size)
	a.remainingCount -= size
	return allocated
}

func (a *Arena[T]) allocateChunk(size int) block {
	a.chunks = append(a.chunks, make([]T, size))
	return block{chunk: int32(len(a.chunks) - 1)}
}
