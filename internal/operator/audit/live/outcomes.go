package live

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	outcomePollInterval = time.Second
	outcomeQueryTimeout = 10 * time.Second
	// maxConcurrentQueries is high because a query for a cycle of an unreachable
	// shard spends most of its time waiting for that shard.
	maxConcurrentQueries = 256
	// outcomeBoundMS is the time from a cycle's final timeout to its outcome.
	outcomeBoundMS = 30_000
)

// pollMissingOutcomes does what a client does when a shard is silent: once a
// cycle's first timeout has passed, it asks a gateway to derive the outcome.
func (f *Follower) pollMissingOutcomes(ctx context.Context) error {
	for {
		if err := sleepFor(ctx, outcomePollInterval); err != nil {
			return err
		}
		f.queryOutcomes(ctx, f.auditor.ListUnresolvedSubmissions(time.Now().UnixMilli()-f.network.FirstTimeoutMs))
	}
}

// resolveOutcomes queries every submission that has no outcome now. Unless the
// auditor is detached, it waits for those that are PENDING within their bound.
func (f *Follower) resolveOutcomes(ctx context.Context) {
	pending := f.queryOutcomes(ctx, f.auditor.ListUnresolvedSubmissions(math.MaxInt64))
	for len(pending) > 0 && !f.auditor.GetConfig().Detached && sleepFor(ctx, outcomePollInterval) == nil {
		pending = f.queryOutcomes(ctx, pending)
	}
}

// queryOutcomes returns the submissions that are PENDING within their bound. A
// failed query is no error: the auditor reports an outcome that never arrives.
func (f *Follower) queryOutcomes(ctx context.Context, submissionIDs []string) []string {
	pending := make([]string, len(submissionIDs))
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	for index, submissionID := range submissionIDs {
		queries.Go(func() error {
			if !f.auditor.ExpectReplyIfUnresolved(submissionID) {
				return nil
			}
			queryCtx, cancel := context.WithTimeout(ctx, outcomeQueryTimeout)
			defer cancel()
			cycle, _ := f.api.GetCycle(queryCtx, &pb.GetCycleRequest{SubmissionId: submissionID})
			nowMS := time.Now().UnixMilli()
			f.auditor.ObserveReply(submissionID, cycle, cmp.Or(f.getReceiptTime(cycle, nowMS), getDerivedAnswerTime(cycle, nowMS),
				f.findTimelyAnswer(ctx, cycle)))
			if cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_PENDING && nowMS <= getOutcomeBoundMS(cycle) {
				pending[index] = submissionID
			}
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
	return slices.DeleteFunc(pending, func(submissionID string) bool { return submissionID == "" })
}

func getOutcomeBoundMS(cycle *pb.Cycle) int64 {
	return cycle.FirstTimeoutMs + (int64(cycle.HopCount)-1)*cycle.StaggerMs + outcomeBoundMS
}

// getDerivedAnswerTime returns the first time at which anybody is known to have had a derived outcome, if that is
// within its bound, and otherwise 0.
func getDerivedAnswerTime(cycle *pb.Cycle, nowMS int64) int64 {
	if answeredAtMS := cmp.Or(cycle.GetAnsweredAtMs(), nowMS); cycle.GetIsDerived() && answeredAtMS <= getOutcomeBoundMS(cycle) {
		return answeredAtMS
	}
	return 0
}

// findTimelyAnswer serves a detached audit, which has no client's record. If the shard has logged cycle after its
// bound, it returns the time at which a ledger has recorded that the submitter had that outcome, or else 0.
func (f *Follower) findTimelyAnswer(ctx context.Context, cycle *pb.Cycle) int64 {
	if !f.auditor.GetConfig().Detached || cycle == nil || cycle.FinishedAtMs <= getOutcomeBoundMS(cycle) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, outcomeQueryTimeout)
	defer cancel()
	// Without an answer, the outcome stays late.
	found, _ := f.api.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: cycle.SubmissionId})
	return selectAnswerTime(cycle, found.GetAnsweredAtMs())
}

// selectAnswerTime returns answeredAtMS if it precedes the shard's time, or else 0. The auditor judges a time after
// the bound, which a ledger's outage may explain.
func selectAnswerTime(cycle *pb.Cycle, answeredAtMS int64) int64 {
	if answeredAtMS >= cycle.FinishedAtMs {
		return 0
	}
	return answeredAtMS
}
