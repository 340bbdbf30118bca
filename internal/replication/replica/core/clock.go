package core

import (
	"slices"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxLagBehindLog is the distance behind the time of a logged entry at which a clock is known to be wrong.
const maxLagBehindLog = 2 * maxClockStep

// maxEstimateError covers the delay of the answers at a start. A replica whose own clock is this close to their estimate
// keeps it, because its steady clock would take ten times that delay to return.
const maxEstimateError = 2 * time.Second

// ClockComparisonInterval is the time between two calls of CompareGroupClocks while IsClockSlewing.
const ClockComparisonInterval = 10 * time.Second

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

// observePeerClock ignores the unchecked wall clock of a starting peer once this member has a better source. That
// includes an answer that was overtaken by one with the peer's steady clock, from which initializeClock takes its offset.
func (c *Core) observePeerClock(sender *peer, answer *pb.MemberReport) {
	isInitialized := answer.GetHasInitializedClock()
	isOutdated := sender.hasInitializedClock && answer.GetIncarnation() == sender.incarnation
	if isInitialized || !c.isClockInitialized && !isOutdated {
		sender.observeWallTime(answer, c.now.Monotonic)
		sender.hasInitializedClock = isInitialized
	}
}

// initializeClock starts the member's steady clock at the end of its first survey, so that a restart during a step of
// the wall clocks does not adopt the step. The same value stands in for each peer that has no steady clock yet.
func (c *Core) initializeClock() {
	var offsets []time.Duration
	for _, source := range c.peers {
		if answer := source.answer; answer.GetHasInitializedClock() {
			offsets = append(offsets, source.wallOffset+time.Duration(answer.MedianWallTimeNs-answer.WallTimeNs))
		}
	}
	if len(offsets) == 0 {
		offsets = append(offsets, c.chooseStartTime()-c.now.Monotonic)
	}
	// The group's clock cannot take back an excess.
	offset := slices.Min(offsets)
	if own := c.getSteadyTime() - c.now.Monotonic; (own - offset).Abs() <= maxEstimateError {
		offset = own
	}
	c.clock, c.isClockInitialized = NewSteadyClock(Instant{c.now.Monotonic, c.now.Monotonic + offset}), true
	for _, other := range c.peers {
		if !other.hasInitializedClock {
			other.wallOffset, other.hasWallOffset = offset, true
		}
	}
}

// chooseStartTime returns the members' median, moved only as far as a majority outside the group proves it wrong. The
// running groups move it in both directions, because cycles need all to agree. The machines' clocks move it only if no
// member's voting record confirms it, and only back, because a lead cannot be undone. A time far behind the log yields to
// any other. See journal/decisions/group-clock.md.
func (c *Core) chooseStartTime() time.Duration {
	median, witnessed := c.getStartMedian(), c.loss.witnessedTime
	clamped := witnessed.clampTime(median, c.now)
	switch {
	case !witnessed.isKnown || c.isBehindLog(clamped):
		return c.continueLog(median)
	case witnessed.isGroupTime:
		return clamped
	case c.isBehindLog(median) || clamped < median && !c.isRecorded(median):
		return c.continueLog(clamped)
	default:
		return c.continueLog(median)
	}
}

// getStartMedian returns the members' median. Without a silent member's clock there are two middle ones. It takes the
// earlier, unless the log refutes that, or only the later has a voting record.
func (c *Core) getStartMedian() time.Duration {
	wallTimes := c.appendWallTimes(nil)
	earlier, later := wallTimes[(len(wallTimes)-1)/2], wallTimes[len(wallTimes)/2]
	if c.isBehindLog(earlier) || c.isRecorded(later) && !c.isRecorded(earlier) {
		return later
	}
	return earlier
}

// isRecorded reports whether the voting record of any member confirms wallTime. The result is the same on each member.
func (c *Core) isRecorded(wallTime time.Duration) bool {
	return c.config.SteadyTime != 0 && (c.getSteadyTime()-wallTime).Abs() <= maxEstimateError || c.selectPeers(func(other *peer) bool {
		return other.answer.GetHasRecordedClock() && (c.now.Monotonic+other.wallOffset-wallTime).Abs() <= maxEstimateError
	}) != 0
}

// continueLog returns the first of startTime and the running groups' times, in ascending order, at which the group's time
// would not stand still. Wall clocks are behind the log after a backward correction, which a running group is still
// following. One such group may have a wrong lead, so its time must leave no gap after the log. It returns startTime if there is none.
func (c *Core) continueLog(startTime time.Duration) time.Duration {
	for _, offset := range slices.Concat([]time.Duration{startTime - c.now.Monotonic}, c.loss.witnessedTime.groupOffsets) {
		if candidate := c.now.Monotonic + offset; c.measureLagBehindLogMS(candidate) <= maxEstimateError.Milliseconds() {
			if machine.GetTimeGapMS(c.getLoggedTimeMS(), c.convertToGroupTimeMS(candidate)) != 0 {
				break
			}
			return candidate
		}
	}
	return startTime
}

// needsAnotherClock reports whether a start must wait for a silent member's clock, because no peer has a steady clock
// and the wall clocks that are known have no majority.
func (c *Core) needsAnotherClock() bool {
	if c.hasSteadyPeer() || c.selectSilent() == 0 {
		return false
	}
	wallTimes, span := c.appendWallTimes(nil), c.config.MemberCount/2
	for index := span; index < len(wallTimes); index++ {
		if wallTimes[index]-wallTimes[index-span] <= maxClockStep {
			return false
		}
	}
	return true
}

func (c *Core) hasSteadyPeer() bool {
	return c.selectPeers(func(other *peer) bool { return other.answer != nil && other.hasInitializedClock }) != 0
}

func (c *Core) isBehindLog(wallTime time.Duration) bool {
	return c.measureLagBehindLogMS(wallTime) > maxLagBehindLog.Milliseconds()
}

func (c *Core) measureLagBehindLogMS(wallTime time.Duration) int64 {
	return c.getLoggedTimeMS() - c.convertToGroupTimeMS(wallTime)
}

// GetMedianTime returns the group's clock without its skew and drift, or 0 before the member's first survey has ended.
func (c *Core) GetMedianTime(now Instant) time.Duration {
	c.now = now
	if !c.isClockInitialized {
		return 0
	}
	return c.getMedianWallTime()
}

// updateClock also restarts a steady clock that is far behind the log, and so is known to be wrong. A machine that has
// booted without the date then takes it as soon as its wall clock has it. A step towards the median does not move the
// median, so a repaired clock takes that at once.
func (c *Core) updateClock() {
	if c.isBehindLog(c.clock.Update(c.now)) {
		c.clock = NewSteadyClock(c.now)
	} else if c.isClockInitialized {
		c.clock.stepTowards(c.now, c.getMedianWallTime())
	}
}

// IsClockSlewing reports whether the steady clock is following a step of the wall clock.
func (c *Core) IsClockSlewing(now Instant) bool {
	c.now = now
	return c.isClockInitialized && (now.Wall-c.getSteadyTime()).Abs() > maxEstimateError
}

// CompareGroupClocks suspends the slew while another group trails in the same correction. Both would otherwise move at one
// rate, and keep their skew until the first had reached its wall clocks. readings refer to now.
func (c *Core) CompareGroupClocks(now Instant, readings []ClockReading) {
	c.now = now
	var suspension time.Duration
	distance := measureTrailingDistance(readings, c.config.MemberCount, c.clock.Update(now), now.Wall)
	if distance > maxEstimateError {
		suspension = min(distance*clockSlewDivisor, 2*ClockComparisonInterval)
	}
	c.clock.suspendedUntil = now.Monotonic + suspension
}

// GetSteadyOffset returns the median of the steady clocks less the monotonic clock, or 0 before the first survey has ended.
// The next process continues it, because the replica's own steady clock follows a wrong wall clock.
func (c *Core) GetSteadyOffset() time.Duration {
	if !c.isClockInitialized {
		return 0
	}
	return c.getMedianWallTime() - c.now.Monotonic
}

// getSteadyTime returns the reading of this member's clock that enters the median.
func (c *Core) getSteadyTime() time.Duration {
	if !c.isClockInitialized && c.config.SteadyTime == 0 {
		return c.now.Wall
	}
	clock := c.clock
	return clock.Update(c.now)
}

// getMedianWallTime returns the median of the members' steady clocks, which a
// minority of wrong clocks cannot move outside the range of the right ones. The
// estimate for a silent peer runs on with this member's monotonic clock.
func (c *Core) getMedianWallTime() time.Duration {
	wallTimes := c.appendWallTimes(make([]time.Duration, 0, 8))
	return wallTimes[(len(wallTimes)-1)/2]
}

// appendWallTimes fills an empty slice with the members' clocks that are known, in ascending order.
func (c *Core) appendWallTimes(wallTimes []time.Duration) []time.Duration {
	wallTimes = append(wallTimes, c.getSteadyTime())
	for _, other := range c.peers {
		if other.hasWallOffset {
			wallTimes = append(wallTimes, c.now.Monotonic+other.wallOffset)
		}
	}
	slices.Sort(wallTimes)
	return wallTimes
}

// getTimeMSAt returns the group's clock at a monotonic time near c.now.
func (c *Core) getTimeMSAt(monotonic time.Duration) int64 {
	return max(c.convertToGroupTimeMS(c.getMedianWallTime()+monotonic-c.now.Monotonic), c.applied.TimeMS)
}

// convertToGroupTimeMS adds the group's skew and drift to wallTime.
func (c *Core) convertToGroupTimeMS(wallTime time.Duration) int64 {
	settings := c.getSettings()
	if c.config.GetTimeShift != nil {
		wallTime += c.config.GetTimeShift()
	}
	timeMS := (wallTime + time.Duration(settings.ClockSkewNs)).Milliseconds() + settings.AccumulatedDriftMs
	if originMS := getDriftOriginMS(settings, c.applied); originMS != 0 {
		timeMS += (timeMS - originMS) * settings.ClockDriftPpm / partsPerMillion
	}
	return timeMS
}

// GetTimeMS estimates the time of an entry that a leader applies at now.
func (c *Core) GetTimeMS(now Instant) int64 {
	c.now = now
	return c.getTimeMSAt(now.Monotonic)
}
