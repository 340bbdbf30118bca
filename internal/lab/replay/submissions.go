package replay

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// minSubmitterCount spreads the decoding of outcomes over several cores.
	minSubmitterCount = 4
	// maxUnansweredSubmissions bounds each pipeline at an open-loop rate.
	maxUnansweredSubmissions = 1 << 17
)

// submitCycles submits the cycles of the day's pool and waits for their results.
func (r *run) submitCycles(ctx context.Context) error {
	pipelines := make([]*client.Submitter, max(minSubmitterCount, len(r.loadClients)))
	for index := range pipelines {
		pipelines[index] = r.loadClients[index%len(r.loadClients)].NewSubmitter(client.PipelineOptions{
			MaxInFlight: max(maxUnansweredSubmissions, r.day.Concurrency),
			// Resending in an open loop would raise the offered rate and hide the refusals.
			ReportOverload: r.day.Concurrency == 0,
		})
		defer pipelines[index].Close()
	}
	sequence := 0
	submit := func(atMS int64, onResult func()) error {
		submission := r.day.Pool.CreateSubmission(sequence, atMS)
		sequence++
		r.auditor.ExpectReply(submission.SubmissionId, r.startTime.UnixMilli()+atMS)
		return pipelines[sequence%len(pipelines)].Send(ctx, submission, func(result *pb.SubmitResult) {
			r.observeSubmitResult(submission, atMS, result)
			onResult()
		})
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
	for _, pipeline := range pipelines {
		if err := pipeline.Flush(flushContext); err != nil {
			return fmt.Errorf("wait up to %s for the submitted cycles: %w", timeout, err)
		}
	}
	return nil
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

// observeSubmitResult leaves the audit expecting an outcome unless result is one, or is a definite rejection.
func (r *run) observeSubmitResult(submission *pb.CycleSubmission, atMS int64, result *pb.SubmitResult) {
	if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || result.Cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_IN_DOUBT {
		r.auditor.ObserveSubmission(submission, r.startTime.UnixMilli()+atMS)
	}
	if result.Error != nil {
		r.recorder.recordRejectedSubmission(result.Error.Code, time.Since(r.startTime).Milliseconds()-atMS)
	}
	r.auditor.ObserveReply(submission.SubmissionId, result.Cycle, time.Now().UnixMilli())
}
