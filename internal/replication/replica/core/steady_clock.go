package core

import "time"

const (
	// maxClockStep is the largest difference between wall clocks that count as agreeing. It equals the largest max_clock_skew.
	maxClockStep = 30 * time.Second
	// maxImmediateStep is the largest step that is followed at once. It is within the default clock_skew_margin.
	maxImmediateStep = time.Second
	// A larger step is followed by 1/clockSlewDivisor of the time that passes.
	clockSlewDivisor = 10
)

// GetMaxTimeAdvance bounds the advance of a running group's time in elapsed, with a clock_drift_ppm of up to 1%.
func GetMaxTimeAdvance(elapsed time.Duration) time.Duration {
	slewed := elapsed + elapsed/clockSlewDivisor + maxImmediateStep
	return slewed + slewed/100
}

// SteadyClock is a wall clock without large steps. A group's time never decreases, and fires timeouts, so a wrong step forward
// could not be undone, and a step back would stop that time.
type SteadyClock struct {
	// offset is the clock's time less the monotonic time, as of the monotonic time updatedAt.
	offset, updatedAt time.Duration
	// suspendedUntil is the monotonic time before which the clock does not slew.
	suspendedUntil time.Duration
}

// NewSteadyClock returns a clock that shows now.Wall.
func NewSteadyClock(now Instant) SteadyClock {
	return SteadyClock{offset: now.Wall - now.Monotonic, updatedAt: now.Monotonic}
}

// Update moves the clock towards now.Wall, and returns its time since the Unix epoch. It is called about once a second
// or more often, because a step counts as having lasted since the previous call.
func (s *SteadyClock) Update(now Instant) time.Duration {
	correction := now.Wall - now.Monotonic - s.offset
	if correction.Abs() > maxImmediateStep {
		limit := max(now.Monotonic-max(s.updatedAt, s.suspendedUntil), 0) / clockSlewDivisor
		correction = min(max(correction, -limit), limit)
	}
	s.offset, s.updatedAt = s.offset+correction, now.Monotonic
	return now.Monotonic + s.offset
}

// stepTowards moves the clock at once to now.Wall, but only within the interval between its own time and limit.
func (s *SteadyClock) stepTowards(now Instant, limit time.Duration) {
	own := now.Monotonic + s.offset
	s.offset = min(max(now.Wall, min(own, limit)), max(own, limit)) - now.Monotonic
}
