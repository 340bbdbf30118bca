package replay

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
)

// Several submitters spread the encoding of submissions and the decoding of outcomes over several cores.
const minSubmitterCount, submittersPerGateway = 4, 2

// submitCycles submits the cycles of the day's pool and waits for their results.
func (r *run) submitCycles(ctx context.Context) error {
	var submitters []*submitter
	for index := range max(minSubmitterCount, submittersPerGateway*len(r.loadClients)) {
		started, err := r.startSubmitter(r.loadClients[index%len(r.loadClients)])
		if err != nil {
			return fmt.Errorf("create a file for the replies: %w", err)
		}
		defer started.close()
		submitters = append(submitters, started)
	}
	schedule := r.submitAtRate
	if r.day.Concurrency > 0 {
		schedule = r.submitAtConcurrency
	}
	if err := schedule(ctx, submitters); err != nil {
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

func (r *run) submitAtRate(ctx context.Context, submitters []*submitter) error {
	clock, sequence := r.newPacer(nil), 0
	for atMS := range r.day.Pool.ScheduleSubmissions() {
		if atMS != clock.dueMS {
			if err := clock.waitUntilDue(ctx, atMS); err != nil {
				return err
			}
			r.recorder.recordLateness(atMS)
		}
		if err := submitters[sequence%len(submitters)].sendSubmission(ctx, sequence, atMS, func() {}); err != nil {
			return err
		}
		sequence++
	}
	return nil
}

// submitAtConcurrency gives each submitter its own closed loop, because one goroutine sends too few cycles for
// several shards. See journal/measurements/shard-scaling.md.
func (r *run) submitAtConcurrency(ctx context.Context, submitters []*submitter) error {
	if err := wait.SleepFor(ctx, r.day.SubmitFrom-time.Since(r.startTime)); err != nil {
		return err
	}
	var sentCount atomic.Int64
	loops, ctx := errgroup.WithContext(ctx)
	for index, concurrency := range divideConcurrency(r.day.Concurrency, len(submitters)) {
		loops.Go(func() error { return submitters[index].runClosedLoop(ctx, concurrency, &sentCount) })
	}
	return loops.Wait()
}

// divideConcurrency returns at most maxCount positive shares, whose sum is total.
func divideConcurrency(total, maxCount int) []int {
	shares := make([]int, min(total, maxCount))
	for index := range shares {
		shares[index] = (total + index) / len(shares)
	}
	return shares
}

// runClosedLoop keeps concurrency submissions in flight until the day ends or sentCount has exhausted the pool.
func (s *submitter) runClosedLoop(ctx context.Context, concurrency int, sentCount *atomic.Int64) error {
	r, slots := s.run, make(chan struct{}, concurrency)
	releaseSlot := func() { <-slots }
	end := time.After(r.day.Length - time.Since(r.startTime))
	for {
		select {
		case slots <- struct{}{}:
		case <-end:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		sequence := int(sentCount.Add(1)) - 1
		if sequence >= r.day.Pool.GetCycleCount() {
			return nil
		}
		if err := s.sendSubmission(ctx, sequence, time.Since(r.startTime).Milliseconds(), releaseSlot); err != nil {
			return err
		}
	}
}
