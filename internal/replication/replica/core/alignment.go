package core

import "time"

// AlignDeadline moves a monotonic deadline back, by less than period, to a multiple of period on the wall clock.
// Timers that are aligned in this way share a wake-up, which is most of an idle member's CPU time. No deadline moves
// forward, however the wall clock steps. See journal/measurements/long-runs.md.
func (i Instant) AlignDeadline(deadline, period time.Duration) time.Duration {
	wallDeadline := i.Wall + (deadline - i.Monotonic)
	return deadline - (wallDeadline%period+period)%period
}
