package compact

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"unsafe"
)

const minSlotCount = 64

// The seeds are random so that clients cannot choose keys that collide.
var (
	stringSeed = maphash.MakeSeed()
	pairSeeds  = [3]uint64{HashString("0"), HashString("1"), HashString("2") | 1}
)

// HashString returns the hash of text. It differs between processes.
func HashString(text string) uint64 {
	return maphash.String(stringSeed, text)
}

// HashPair returns the hash of two integers, from two folded multiplications. It differs between processes.
func HashPair(first, second uint64) uint64 {
	high, low := bits.Mul64(first^pairSeeds[0], second^pairSeeds[1])
	high, low = bits.Mul64(high^low, pairSeeds[2])
	return high ^ low
}

// HashIndex is a multimap from a hash to the indexes of elements that are
// stored elsewhere; the caller compares the keys. It uses linear probing, so an
// operation reads one cache line, and the caller must bound the number of
// elements with one key. Those are visited in insertion order, so a randomly
// seeded hash keeps the caller deterministic. The zero value is ready.
type HashIndex struct {
	slots []hashSlot
	count int
}

type hashSlot struct {
	hash uint32
	// number is the element's index plus one, so that zero means empty.
	number int32
}

// Reserve makes room for count elements in an empty index.
func (h *HashIndex) Reserve(count int) {
	h.slots = make([]hashSlot, max(1<<bits.Len(uint(count+count/2)), minSlotCount))
}

// IsEmpty reports whether the index has no element.
func (h *HashIndex) IsEmpty() bool { return h.count == 0 }

// Insert adds an index that is not present.
func (h *HashIndex) Insert(hash uint64, index int32) {
	h.count++
	if 3*h.count > 2*len(h.slots) {
		h.growSlots()
	}
	h.fillSlot(hashSlot{hash: uint32(hash), number: index + 1})
}

// Remove deletes index if it was inserted with hash.
func (h *HashIndex) Remove(hash uint64, index int32) {
	if h.count == 0 {
		return
	}
	mask := len(h.slots) - 1
	hole := int(uint32(hash)) & mask
	for ; h.slots[hole].number != index+1; hole = (hole + 1) & mask {
		if h.slots[hole].number == 0 {
			return
		}
	}
	// Move back each later slot of the run that the hole would cut off from its home position.
	for position := (hole + 1) & mask; h.slots[position].number != 0; position = (position + 1) & mask {
		if slot := h.slots[position]; (position-int(slot.hash))&mask >= (position-hole)&mask {
			h.slots[hole], hole = slot, position
		}
	}
	h.slots[hole] = hashSlot{}
	h.count--
}

// Find visits the indexes that may have been inserted with hash. The index
// must not change during the iteration.
func (h *HashIndex) Find(hash uint64) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		mask := len(h.slots) - 1
		start := int(uint32(hash)) & mask
		for position := start; h.count > 0 && h.slots[position].number != 0; position = (position + 1) & mask {
			if slot := h.slots[position]; slot.hash == uint32(hash) && !yield(slot.number-1) {
				return
			}
		}
	}
}

// FindFirst returns the first index that Find visits, or None.
func (h *HashIndex) FindFirst(hash uint64) int32 {
	for index := range h.Find(hash) {
		return index
	}
	return None
}

// Prefetch queues the first slots that an operation with hash reads.
func (h *HashIndex) Prefetch(prefetcher *Prefetcher, hash uint64) {
	if len(h.slots) > 0 {
		// A probe or a removal often reads the next few slots, which may lie in the next cache line.
		first := uintptr(unsafe.Pointer(&h.slots[int(uint32(hash))&(len(h.slots)-1)]))
		prefetcher.addAddresses(first, first+3*unsafe.Sizeof(hashSlot{}))
	}
}

func (h *HashIndex) fillSlot(slot hashSlot) {
	mask := len(h.slots) - 1
	position := int(slot.hash) & mask
	for h.slots[position].number != 0 {
		position = (position + 1) & mask
	}
	h.slots[position] = slot
}

func (h *HashIndex) growSlots() {
	old := h.slots
	h.slots = make([]hashSlot, max(2*len(old), minSlotCount))
	// Starting at an empty slot keeps the order within a run that wraps around.
	start := 0
	for start < len(old) && old[start].number != 0 {
		start++
	}
	for offset := range old {
		if slot := old[(start+offset)&(len(old)-1)]; slot.number != 0 {
			h.fillSlot(slot)
		}
	}
}
