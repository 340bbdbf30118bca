package core

import (
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// observeWallTime updates the estimate of the peer's wall clock. The peer read
// it between the question and now, which bounds the offset on both sides. The
// estimate moves only as far as those bounds require, so an answer that was
// delayed, even by a long pause, cannot make it worse. A first estimate takes
// the lower bound, because the group's clock cannot take back an excess.
func (p *peer) observeWallTime(answer *pb.MemberReport, now time.Duration) {
	wallTime := time.Duration(answer.GetWallTimeNs())
	lowest, highest := wallTime-now, wallTime-time.Duration(answer.GetAskedAtNs())
	if !p.hasWallOffset {
		p.wallOffset, p.hasWallOffset = lowest, true
	}
	p.wallOffset = min(max(p.wallOffset, lowest), highest)
}

// adoptMedianWallTime substitutes the median of an unfenced source for the clock
// of each peer that has never answered.
func (c *Core) adoptMedianWallTime(source *peer) {
	if source.answer == nil || source.answer.GetIsFenced() {
		return
	}
	offset := source.wallOffset + time.Duration(source.answer.GetMedianWallTimeNs()-source.answer.GetWallTimeNs())
	for _, other := range c.peers {
		if !other.hasWallOffset {
			other.wallOffset, other.hasWallOffset = offset, true
		}
	}
}

// getMedianWallTime returns the median of the members' wall clocks, which a
// minority of wrong clocks cannot move outside the range of the right ones. The
// estimate for a silent peer runs on with this member's monotonic clock. A leader
// lacks one only if the whole group has restarted without an excluded peer. It then
// takes the earlier of the two middle clocks, because an excess cannot be taken back.
func (c *Core) getMedianWallTime() time.Duration {
	wallTimes := append(make([]time.Duration, 0, 8), c.now.Wall)
	for _, other := range c.peers {
		if other.hasWallOffset {
			wallTimes = append(wallTimes, c.now.Monotonic+other.wallOffset)
		}
	}
	slices.Sort(wallTimes)
	return wallTimes[(len(wallTimes)-1)/2]
}

// getTimeMSAt returns the group's clock at a monotonic time near c.now.
func (c *Core) getTimeMSAt(monotonic time.Duration) int64 {
	settings := c.getSettings()
	wallTime := c.getMedianWallTime() + monotonic - c.now.Monotonic
	timeMS := (wallTime + time.Duration(settings.ClockSkewNs)).Milliseconds() + settings.AccumulatedDriftMs
	if originMS := getDriftOriginMS(settings, c.applied); originMS != 0 {
		timeMS += (timeMS - originMS) * settings.ClockDriftPpm / partsPerMillion
	}
	return max(timeMS, c.applied.TimeMS)
}

// GetTimeMS estimates the time of an entry that a leader applies at now.
func (c *Core) GetTimeMS(now Instant) int64 {
	c.now = now
	return c.getTimeMSAt(now.Monotonic)
}
