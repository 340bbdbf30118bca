package swaps

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// PrefetchRecentSlots covers a claim that a relay has preceded by a few seconds.
func (s *TombstoneSet) PrefetchRecentSlots(prefetcher *compact.Prefetcher, hashlock *wire.Hash) {
	const recentBucketCount = 3
	for _, bucket := range s.buckets[max(len(s.buckets)-recentBucketCount, 0):] {
		bucket.claimedIndex.Prefetch(prefetcher, HashHashlock(hashlock))
	}
}

// PrefetchSlot loads what FindSwap and AddClaimed read first.
func (s *TombstoneSet) PrefetchSlot(prefetcher *compact.Prefetcher, firstTimeoutMS int64, hashlock *wire.Hash) {
	if bucket := s.findBucket(firstTimeoutMS); bucket != nil {
		bucket.claimedIndex.Prefetch(prefetcher, HashHashlock(hashlock))
	}
}

// PrefetchHashlockSlot loads what FindCandidate reads.
func (t *Table) PrefetchHashlockSlot(prefetcher *compact.Prefetcher, hash uint64) {
	t.hashlockIndex.Prefetch(prefetcher, hash)
}

// FindCandidate takes the result of HashHashlock, or a hashlock's prefix. It returns the index of a swap that may have
// that hashlock, or compact.None if none has.
func (t *Table) FindCandidate(hash uint64) int32 { return t.hashlockIndex.FindFirst(hash) }

// PrefetchSubmissionSlot loads what findSubmission reads first for idHash.
func (t *Table) PrefetchSubmissionSlot(prefetcher *compact.Prefetcher, idHash uint64) {
	t.submissionIndex.Prefetch(prefetcher, idHash)
}

// GetIDHash returns the argument of PrefetchSubmissionSlot for the submission that s holds.
func (s *Swap) GetIDHash() uint64 { return uint64(s.Owner.idHash) }

// PrefetchFreeRecords loads the records that the next new swaps and further legs take.
func (t *Table) PrefetchFreeRecords(prefetcher *compact.Prefetcher, hasSwaps, hasLegs bool) {
	if hasSwaps {
		t.records.PrefetchFree(prefetcher, compact.PipelineGroupSize)
	}
	if hasLegs {
		t.legs.PrefetchFree(prefetcher, compact.PipelineGroupSize)
	}
}

// GetInlineLeg returns the leg that is part of the record of s. It is zero if the swap has none.
func (s *Swap) GetInlineLeg() *Leg { return &s.firstArrived }

// FindFirstSeparateLeg returns the first leg of state, or nil unless that is a record of its own. It does not read the leg.
func (t *Table) FindFirstSeparateLeg(state *Swap) *Leg {
	if state.firstLeg < 0 || !state.HasAttempt() {
		return nil
	}
	return t.legs.Get(state.firstLeg)
}

// FindNextSeparateLeg is FindFirstSeparateLeg for the leg that follows previous.
func (t *Table) FindNextSeparateLeg(previous *Leg) *Leg {
	if previous.next < 0 {
		return nil
	}
	return t.legs.Get(previous.next)
}
