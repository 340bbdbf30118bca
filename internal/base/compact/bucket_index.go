package compact

import (
	"iter"
	"math/bits"
)

// BucketIndex is a HashIndex for unique keys. It visits the indexes of one hash in an order that may differ between
// replicas, and takes a tenth more memory. In return, an operation selects its slot without a loop whose end the
// processor mispredicts. All of the low 32 bits of a hash must be well distributed. The zero value is ready.
// See journal/decisions/apply-cost.md.
type BucketIndex struct {
	buckets []hashBucket
	count   int
}

const (
	bucketSlotCount, minBucketCount = 7, 8
	// An index grows once maxLoadPercent of its slots are used, when one bucket in eight has overflowed.
	maxLoadPercent = 70
	// The control word of a bucket has a byte for each slot, which is 0 if that is empty, and otherwise the result of getTag.
	slotLowBits, slotHighBits = 0x0001010101010101, 0x0080808080808080
	// Its last byte counts the elements that have passed the bucket because it was full. It stays at maxOverflowCount.
	overflowShift, maxOverflowCount = 8 * bucketSlotCount, 255
)

// hashBucket fills one cache line.
type hashBucket struct {
	control uint64
	slots   [bucketSlotCount]bucketSlot
}

type bucketSlot struct {
	hash  uint32
	index int32
}

func getTag(hash uint32) uint64 { return uint64(hash>>25 | 0x80) }

// matchSlots returns the high bit of the control byte of each slot that has hash, and of a few other occupied slots.
func (b *hashBucket) matchSlots(hash uint32) uint64 {
	difference := b.control ^ getTag(hash)*slotLowBits
	return (difference - slotLowBits) &^ difference & slotHighBits
}

// getSlot returns the first of the slots that have a bit in matches.
func (b *hashBucket) getSlot(matches uint64) *bucketSlot {
	return &b.slots[bits.TrailingZeros64(matches)/8]
}

func (b *hashBucket) changeOverflowCount(change int64) {
	if b.control>>overflowShift < maxOverflowCount {
		b.control += uint64(change) << overflowShift
	}
}

// getBucket returns the bucket that is distance after the first one of hash.
func (x *BucketIndex) getBucket(hash uint32, distance int) *hashBucket {
	return &x.buckets[(int(hash)+distance)&(len(x.buckets)-1)]
}

// Reserve makes room for count elements in an empty index.
func (x *BucketIndex) Reserve(count int) {
	x.buckets = make([]hashBucket, max(1<<bits.Len(uint(100*count/(maxLoadPercent*bucketSlotCount))), minBucketCount))
}

// IsEmpty reports whether the index has no element.
func (x *BucketIndex) IsEmpty() bool { return x.count == 0 }

// Insert adds an index that is not present.
func (x *BucketIndex) Insert(hash uint64, index int32) {
	x.count++
	if 100*x.count > maxLoadPercent*bucketSlotCount*len(x.buckets) {
		x.growBuckets()
	}
	x.fillSlot(uint32(hash), index)
}

// Remove deletes index if it was inserted with hash.
func (x *BucketIndex) Remove(hash uint64, index int32) {
	for distance := range x.buckets {
		bucket := x.getBucket(uint32(hash), distance)
		for matches := bucket.matchSlots(uint32(hash)); matches != 0; matches &= matches - 1 {
			if *bucket.getSlot(matches) == (bucketSlot{uint32(hash), index}) {
				bucket.control &^= (matches & -matches >> 7) * 0xff
				x.count--
				for passed := range distance {
					x.getBucket(uint32(hash), passed).changeOverflowCount(-1)
				}
				return
			}
		}
		if bucket.control>>overflowShift == 0 {
			return
		}
	}
}

// Find visits the indexes that may have been inserted with hash. The index
// must not change during the iteration.
func (x *BucketIndex) Find(hash uint64) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for distance := range x.buckets {
			bucket := x.getBucket(uint32(hash), distance)
			for matches := bucket.matchSlots(uint32(hash)); matches != 0; matches &= matches - 1 {
				if slot := bucket.getSlot(matches); slot.hash == uint32(hash) && !yield(slot.index) {
					return
				}
			}
			if bucket.control>>overflowShift == 0 {
				return
			}
		}
	}
}

// FindFirst returns the first index that Find visits, or None.
func (x *BucketIndex) FindFirst(hash uint64) int32 {
	for index := range x.Find(hash) {
		return index
	}
	return None
}

// Prefetch queues the first bucket that an operation with hash reads.
func (x *BucketIndex) Prefetch(prefetcher *Prefetcher, hash uint64) {
	if len(x.buckets) > 0 {
		Prefetch(prefetcher, x.getBucket(uint32(hash), 0))
	}
}

func (x *BucketIndex) fillSlot(hash uint32, index int32) {
	for distance := 0; ; distance++ {
		bucket := x.getBucket(hash, distance)
		if emptySlots := ^bucket.control & slotHighBits; emptySlots != 0 {
			slot := bucket.getSlot(emptySlots)
			slot.hash, slot.index = hash, index
			bucket.control |= (emptySlots & -emptySlots >> 7) * getTag(hash)
			return
		}
		bucket.changeOverflowCount(1)
	}
}

func (x *BucketIndex) growBuckets() {
	old := x.buckets
	x.buckets = make([]hashBucket, max(2*len(old), minBucketCount))
	for position := range old {
		for usedSlots := old[position].control & slotHighBits; usedSlots != 0; usedSlots &= usedSlots - 1 {
			slot := old[position].getSlot(usedSlots)
			x.fillSlot(slot.hash, slot.index)
		}
	}
}
