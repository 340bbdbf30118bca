package core

import "time"

const (
	// maxClockStep is the largest step of a wall clock that is followed at once. It equals the largest max_clock_skew.
	maxClockStep = 30 * time.Second
	// A larger step is followed by 1/clockSlewDivisor of the time that passes.
	clockSlewDivisor = 10
)

// SteadyClock is a wall clock without large steps. A group's time never decreases, and expires history and used IDs,
// so a wrong step forward could not be undone.
type SteadyClock struct {
	// offset is the clock's time less the monotonic time, as of the monotonic time updatedAt.
	offset, updatedAt time.Duration
}

// NewSteadyClock returns a clock that shows now.Wall.
func NewSteadyClock(now Instant) SteadyClock {
	return SteadyClock{offset: now.Wall - now.Monotonic, updatedAt: now.Monotonic}
}

// Update moves the clock towards now.Wall, and returns its time since the Unix epoch. It is called about once a second
// or more often, because a step counts as having lasted since the previous call.
func (s *SteadyClock) Update(now Instant) time.Duration {
	correction := now.Wall - now.Monotonic - s.offset
	if correction.Abs() > maxClockStep {
		limit := max(now.Monotonic-s.updatedAt, 0) / clockSlewDivisor
		correction = min(max(correction, -limit), limit)
	}
	s.offset, s.updatedAt = s.offset+correction, now.Monotonic
	return now.Monotonic + s.offset
}
