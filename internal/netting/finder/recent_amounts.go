package finder

import (
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
)

const (
	// A bucket fills a cache line.
	bucketSlotCount = 8
	// With this many slots for each waiting posting, under one in 10,000 is evicted while it waits.
	slotsPerPosting = 6
	minBucketBits   = 6
)

// recentAmounts remembers the last posting of each recent amount, so that a posting whose amount
// is unique needs no index. It may forget one, whose chain is then left to the general search.
type recentAmounts struct {
	// buckets holds its slots newest first.
	buckets    [][bucketSlotCount]recentSlot
	bucketBits int
}

type recentSlot struct {
	// tag is odd in a used slot.
	tag   uint32
	index int32
}

// mixBits is a hash without a random seed, because evictions must repeat in the simulation.
func mixBits(value uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(value, multiplier)
	return (high ^ low) * multiplier
}

func (r *recentAmounts) findBucket(amount int64) (bucket *[bucketSlotCount]recentSlot, tag uint32) {
	hash := mixBits(uint64(amount))
	return &r.buckets[hash>>(64-r.bucketBits)], uint32(hash) | 1
}

// swapPosting records the posting at index, and returns the previous one that probably has amount, or compact.None.
func (r *recentAmounts) swapPosting(amount int64, index int32) (previous int32) {
	bucket, tag := r.findBucket(amount)
	previous, position := compact.None, bucketSlotCount-1
	for candidate := range bucket {
		if bucket[candidate].tag == tag {
			previous, position = bucket[candidate].index, candidate
		}
	}
	copy(bucket[1:position+1], bucket[:position])
	bucket[0] = recentSlot{tag, index}
	return previous
}

// reserveAmounts makes room for addedCount more postings.
func (w *windowState) reserveAmounts(addedCount int) {
	recent := &w.recent
	bucketBits := max(bits.Len(uint((w.postings.GetCount()+addedCount)*slotsPerPosting/bucketSlotCount)), minBucketBits)
	if bucketBits <= recent.bucketBits {
		return
	}
	*recent = recentAmounts{buckets: make([][bucketSlotCount]recentSlot, 1<<bucketBits), bucketBits: bucketBits}
	for index := range w.postings.GetSlotCount() {
		if waiting := w.postings.Get(index); waiting.amount > 0 {
			recent.swapPosting(waiting.amount, index)
		}
	}
}
