// Package wait holds the delays and the wake-up that polling and retry loops share.
package wait

import (
	"context"
	"time"
)

// SleepUnlessDone reports whether duration passed before ctx ended.
func SleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// SleepFor waits until duration has passed or ctx has ended, and returns the
// cause of ctx, which is nil while ctx is live.
func SleepFor(ctx context.Context, duration time.Duration) error {
	SleepUnlessDone(ctx, duration)
	return context.Cause(ctx)
}

// NotifyWaiter fills signal, a channel of capacity 1, without blocking. The
// notifications that precede one receive are merged.
func NotifyWaiter(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
