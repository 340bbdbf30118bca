package witness

import (
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// minWitnessedGapMS is less than the time for which a group is silent when its majority restarts.
	minWitnessedGapMS = 100
	// maxWitnessedTimeCount keeps a time for at least 100 s after the next one, in which its group asks many times.
	maxWitnessedTimeCount = 1024
)

// witnessedTime is a time that a group has committed. learnedAtMS is 0 unless it is a watermark.
type witnessedTime struct {
	timeMS, learnedAtMS int64
	// commit is nil unless the time is that of a saved commit.
	commit *pb.SavedCommit
}

// timeHistory holds, in ascending order, the last time before each recent gap in what a node has heard of a group.
// The group's later commits therefore do not hide one that it has lost.
type timeHistory []witnessedTime

func (h *timeHistory) addTime(next witnessedTime) {
	count := len(*h)
	switch {
	case count > 0 && next.timeMS <= (*h)[count-1].timeMS:
	case count > 0 && next.timeMS-(*h)[count-1].timeMS < minWitnessedGapMS:
		(*h)[count-1] = next
	default:
		*h = append((*h)[max(count+1-maxWitnessedTimeCount, 0):], next)
	}
}

// findEarlierTimeMS returns the latest time before beforeMS that was learned no later than learnedByMS, or 0.
func (h *timeHistory) findEarlierTimeMS(beforeMS, learnedByMS int64) int64 {
	return h.findEarlierTime(beforeMS, learnedByMS).timeMS
}

func (h *timeHistory) findEarlierTime(beforeMS, learnedByMS int64) witnessedTime {
	for _, witnessed := range slices.Backward(*h) {
		if witnessed.timeMS < beforeMS && witnessed.learnedAtMS <= learnedByMS {
			return witnessed
		}
	}
	return witnessedTime{}
}
