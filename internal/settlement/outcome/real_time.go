package outcome

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
)

// RealTime is the part of an Environment that every real process shares.
type RealTime struct{}

// GetTime implements Environment.
func (RealTime) GetTime() time.Time { return time.Now() }

// Sleep implements Environment.
func (RealTime) Sleep(ctx context.Context, duration time.Duration) {
	wait.SleepUnlessDone(ctx, duration)
}

// RunConcurrently implements Environment.
func (RealTime) RunConcurrently(taskCount, limit int, run func(index int)) {
	var tasks errgroup.Group
	tasks.SetLimit(limit)
	for index := range taskCount {
		tasks.Go(func() error {
			run(index)
			return nil
		})
	}
	_ = tasks.Wait() // No task returns an error.
}
