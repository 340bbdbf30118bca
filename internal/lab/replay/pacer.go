package replay

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
)

// minSleep is the runner's batch window. It adds half its length to the mean latency.
const minSleep = 3 * time.Millisecond

// pacer holds each row of a sequence back until its at_ms.
type pacer struct {
	startTime time.Time
	// dueMS is the at_ms of the preceding row.
	dueMS int64
	// beforeSleep may be nil.
	beforeSleep func()
}

func (r *run) newPacer(beforeSleep func()) *pacer {
	return &pacer{startTime: r.startTime, dueMS: -1, beforeSleep: beforeSleep}
}

func (p *pacer) waitUntilDue(ctx context.Context, atMS int64) error {
	if atMS == p.dueMS {
		return nil
	}
	p.dueMS = atMS
	delay := time.Duration(atMS)*time.Millisecond - time.Since(p.startTime)
	if delay <= 0 {
		return context.Cause(ctx)
	}
	if p.beforeSleep != nil {
		p.beforeSleep()
	}
	return wait.SleepFor(ctx, max(delay, minSleep))
}
