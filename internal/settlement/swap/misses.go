package swap

import (
	"cmp"
	"math"
	"slices"
)

const (
	// ProbeAmount is the amount of a cycle that tests whether a participant locks again.
	ProbeAmount int64 = 1

	// missEpisodeMS merges the misses of cycles that were in flight together.
	missEpisodeMS = 5_000
	// The first back-off lasts until the episode of its miss ends, so that a later
	// cycle counts again. Each further back-off is 4 times as long. A miss
	// holds other payers' funds for about 3.5 s, which is 0.6% of maxBackOffMS.
	minBackOffMS = missEpisodeMS
	maxBackOffMS = 600_000
	maxMissCount = 5
	// MissDecayMS without a miss lowers the count by one. Nothing else does: a
	// participant can always arrange cycles that cost it nothing to lock.
	MissDecayMS = 3_600_000
)

// MissHistory summarizes the found cycles that a participant did not lock.
type MissHistory struct {
	// Count is the number of recent misses at LastAtMS, the time of the last one.
	Count    uint32
	LastAtMS int64
}

// AddMiss returns the history after a miss at nowMS.
func (h MissHistory) AddMiss(nowMS int64) MissHistory {
	if h.Count > 0 && nowMS < h.LastAtMS+missEpisodeMS {
		return h
	}
	return MissHistory{Count: min(h.getCountAt(nowMS)+1, maxMissCount), LastAtMS: nowMS}
}

// MergeWith returns the more severe of two histories of one participant, on one clock.
func (h MissHistory) MergeWith(other MissHistory) MissHistory {
	count, otherCount := h.getCountAt(other.LastAtMS), other.getCountAt(h.LastAtMS)
	if h.Count == 0 || otherCount > count || otherCount == count && other.LastAtMS >= h.LastAtMS+missEpisodeMS {
		return other
	}
	return h
}

// EarlierMisses holds the ages, at the last miss, of the counted misses before it. The latest is first, and 0 is none.
type EarlierMisses [maxMissCount - 1]uint32

// AddMiss returns the ages after another miss, gapMS after the last one.
func (e EarlierMisses) AddMiss(gapMS int64) (added EarlierMisses) {
	for index, ageMS := range append([]uint32{0}, e.ListAges()...) {
		if sum := int64(ageMS) + gapMS; index < len(added) && sum <= math.MaxUint32 {
			added[index] = uint32(sum)
		}
	}
	return added
}

// ListAges returns the ages that are not 0.
func (e EarlierMisses) ListAges() []uint32 {
	return slices.DeleteFunc(e[:], func(ageMS uint32) bool { return ageMS == 0 })
}

// LedgerMisses is what one ledger stores of a participant's misses.
type LedgerMisses struct {
	MissHistory
	Earlier EarlierMisses
}

// SumMisses repeats the misses of several ledgers, which are on one clock, in order of time.
func SumMisses(ledgers []LedgerMisses) (sum MissHistory) {
	var misses []MissHistory
	for _, ledger := range ledgers {
		// Its count also covers the misses whose times it does not have.
		misses = append(misses, ledger.MissHistory)
		for _, ageMS := range ledger.Earlier.ListAges() {
			misses = append(misses, MissHistory{Count: 1, LastAtMS: ledger.LastAtMS - int64(ageMS)})
		}
	}
	slices.SortFunc(misses, func(left, right MissHistory) int { return cmp.Compare(left.LastAtMS, right.LastAtMS) })
	for _, miss := range misses {
		sum = sum.AddMiss(miss.LastAtMS).MergeWith(miss)
	}
	return sum
}

// IsBackedOff reports whether the participant is left out of found cycles at nowMS.
func (h MissHistory) IsBackedOff(nowMS int64) bool {
	return h.Count > 0 && nowMS < h.GetBackOffEndMS()
}

// GetBackOffEndMS returns the end of the back-off that follows the last miss. Count must be positive.
func (h MissHistory) GetBackOffEndMS() int64 {
	return h.LastAtMS + min(int64(minBackOffMS)<<(2*(h.Count-1)), maxBackOffMS)
}

func (h MissHistory) getCountAt(timeMS int64) uint32 {
	return uint32(max(int64(h.Count)-max(timeMS-h.LastAtMS, 0)/MissDecayMS, 0))
}
