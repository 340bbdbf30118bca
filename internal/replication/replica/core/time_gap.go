package core

import "github.com/cervane/cervane/internal/replication/machine"

// TimeGap is the time that the group's clock has skipped within one retention. It is an outage, or a start with wrong
// clocks, which the group cannot tell apart.
type TimeGap struct {
	SkippedMS int64
	// EndMS is the time of the entry after the latest gap.
	EndMS int64
}

// advance takes the times of two consecutive entries, and returns how much longer than retentionMS data is kept.
// That ends once all that precedes the gap has expired, so a gap adds nothing to the size of what is kept.
func (g *TimeGap) advance(previousMS, timeMS, retentionMS int64) (extensionMS int64) {
	switch {
	case machine.GetTimeGapMS(previousMS, timeMS) > 0:
		g.SkippedMS, g.EndMS = g.SkippedMS+timeMS-previousMS, timeMS
	case timeMS-g.EndMS >= retentionMS:
		*g = TimeGap{}
	}
	return g.SkippedMS
}

// TimeGaps holds the gap for each retention.
type TimeGaps struct {
	History, IDs TimeGap
}
