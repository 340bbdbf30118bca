package swap

import (
	"cmp"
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
	// missDecayMS without a miss lowers the count by one. Nothing else does: a
	// participant can always arrange cycles that cost it nothing to lock.
	missDecayMS = 3_600_000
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

// SumMisses returns the history of a participant from those of several ledgers, on one clock. A history has only the
// time of its last miss, so those that end in one episode count as the same misses, and the others as different ones.
func SumMisses(histories []MissHistory) MissHistory {
	var earlier, episode MissHistory
	addEpisode := func() MissHistory {
		return MissHistory{min(earlier.getCountAt(episode.LastAtMS)+episode.Count, maxMissCount), episode.LastAtMS}
	}
	compareTimes := func(left, right MissHistory) int { return cmp.Compare(left.LastAtMS, right.LastAtMS) }
	for _, next := range slices.SortedFunc(slices.Values(histories), compareTimes) {
		if episode.Count > 0 && next.LastAtMS >= episode.LastAtMS+missEpisodeMS {
			earlier, episode = addEpisode(), MissHistory{}
		}
		episode = episode.MergeWith(next)
	}
	return addEpisode()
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
	return uint32(max(int64(h.Count)-max(timeMS-h.LastAtMS, 0)/missDecayMS, 0))
}
