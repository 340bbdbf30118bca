package replay

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
)

// minSubmitterCount spreads the decoding of outcomes over several cores.
const minSubmitterCount = 4

// submitCycles submits the cycles of the day's pool and waits for their results.
func (r *run) submitCycles(ctx context.Context) error {
	var submitters []*submitter
	for index := range max(minSubmitterCount, len(r.loadClients)) {
		started, err := r.startSubmitter(r.loadClients[index%len(r.loadClients)])
		if err != nil {
			return fmt.Errorf("create a file for the replies: %w", err)
		}
		defer started.close()
		submitters = append(submitters, started)
	}
	sequence := -1
	submit := func(atMS int64, onResult func()) error {
		sequence++
		return submitters[sequence%len(submitters)].sendSubmission(ctx, sequence, atMS, onResult)
	}
	schedule := r.submitAtRate
	if r.day.Concurrency > 0 {
		schedule = r.submitAtConcurrency
	}
	if err := schedule(ctx, submit); err != nil {
		return err
	}
	timeout := r.getStallTimeout()
	flushContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, started := range submitters {
		if err := started.pipeline.Flush(flushContext); err != nil {
			return fmt.Errorf("wait up to %s for the submitted cycles: %w", timeout, err)
		}
	}
	if !r.day.DeferAudit {
		return nil
	}
	r.isAuditingRecordedReplies = true
	defer func() { r.isAuditingRecordedReplies = false }()
	var audits errgroup.Group
	for _, started := range submitters {
		audits.Go(started.auditDeferredReplies)
	}
	return audits.Wait()
}

func (r *run) submitAtRate(ctx context.Context, submit func(atMS int64, onResult func()) error) error {
	clock := r.newPacer()
	for atMS := range r.day.Pool.ScheduleSubmissions() {
		if err := clock.waitUntilDue(ctx, atMS); err != nil {
			return err
		}
		if err := submit(atMS, func() {}); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) submitAtConcurrency(ctx context.Context, submit func(atMS int64, onResult func()) error) error {
	if err := wait.SleepFor(ctx, r.day.SubmitFrom-time.Since(r.startTime)); err != nil {
		return err
	}
	slots := make(chan struct{}, r.day.Concurrency)
	releaseSlot := func() { <-slots }
	end := time.After(r.day.Length - time.Since(r.startTime))
	for range r.day.Pool.GetCycleCount() {
		select {
		case slots <- struct{}{}:
		case <-end:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := submit(time.Since(r.startTime).Milliseconds(), releaseSlot); err != nil {
			return err
		}
	}
	return nil
}
