package wait

import (
	"context"
	"time"
)

// SharedPeriod is the interval at which every node wakes. Periodic timers expire at multiples of their period on the
// wall clock, and so mostly together, because a wake-up costs an idle process more than its work does.
// See journal/measurements/long-runs.md.
const SharedPeriod = 200 * time.Millisecond

// GetNextMultiple returns the first multiple of period on the wall clock after now, with a monotonic reading.
func GetNextMultiple(now time.Time, period time.Duration) time.Time {
	return now.Add(period - time.Duration(now.UnixNano())%period)
}

// GetDelayToMultiple returns the time until the next multiple of period on the wall clock.
func GetDelayToMultiple(period time.Duration) time.Duration {
	return time.Until(GetNextMultiple(time.Now(), period))
}

// SleepUntilMultiple reports whether the wall clock reached a multiple of period before ctx ended. It sleeps for at
// most period, however that clock steps.
func SleepUntilMultiple(ctx context.Context, period time.Duration) bool {
	return SleepUnlessDone(ctx, GetDelayToMultiple(period))
}
