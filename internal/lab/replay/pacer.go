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
	run *run
	// dueMS is the at_ms of the preceding row.
	dueMS int64
}

func (r *run) newPacer() *pacer {
	return &pacer{run: r, dueMS: -1}
}

func (p *pacer) waitUntilDue(ctx context.Context, atMS int64) error {
	if atMS == p.dueMS {
		return nil
	}
	p.dueMS = atMS
	if delay := time.Duration(atMS)*time.Millisecond - time.Since(p.run.startTime); delay > 0 {
		if err := wait.SleepFor(ctx, max(delay, minSleep)); err != nil {
			return err
		}
	}
	p.run.recorder.recordLateness(atMS)
	return nil
}
