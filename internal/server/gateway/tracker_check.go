package gateway

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	checkInterval = 500 * time.Millisecond
	// maxIDsPerQuery keeps the time for which one query holds a group's state lock short.
	maxIDsPerQuery = 1000
	// maxConcurrentChunks keeps a backlog of queries from timing each other out.
	maxConcurrentChunks = 4
)

// checkPeriodically looks after the waiters that the shard's stream does not answer.
func (t *outcomeTracker) checkPeriodically(ctx context.Context) {
	for wait.SleepUnlessDone(ctx, checkInterval) {
		due := t.listDueWaiters()
		if len(due) == 0 {
			continue
		}
		// Each group is probed once per round, so that a round with many chunks
		// waits for an unreachable group once and not once per chunk.
		if t.shard.probeStatus(ctx) != nil {
			due = t.checkWithShard(ctx, due)
		} else {
			due = slices.DeleteFunc(due, func(waiter *outcomeWaiter) bool { return time.Since(waiter.startedAt) < shardTimeout })
		}
		if len(due) > 0 {
			t.checkWithLedgers(ctx, due)
		}
	}
}

func (t *outcomeTracker) listDueWaiters() (due []*outcomeWaiter) {
	now, firstTimeout := time.Now(), t.gateway.config.GetSettings().FirstTimeout
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isShardSilent := now.Sub(t.lastProgressAt) > shardTimeout
	for _, waiter := range t.waiters {
		for ; waiter != nil; waiter = waiter.next {
			if waiter.needsCheck || isShardSilent || now.Sub(waiter.startedAt) > firstTimeout {
				due = append(due, waiter)
			}
		}
	}
	return due
}

// checkWithShard resubmits the cycles that the shard does not know. It returns
// the waiters that the shard has failed to admit or to answer about for too long.
func (t *outcomeTracker) checkWithShard(ctx context.Context, waiters []*outcomeWaiter) (expired []*outcomeWaiter) {
	var err *pb.Error
	for chunk := range slices.Chunk(waiters, maxIDsPerQuery) {
		result := &pb.CoordinatorQueryResult{}
		if err == nil {
			query := &pb.CyclesQuery{SubmissionIds: listSubmissionIDs(chunk)}
			result, err = t.shard.executeQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}})
		}
		var unknown []*outcomeWaiter
		for index, waiter := range chunk {
			switch {
			case index < len(result.Cycles) && result.Cycles[index].Status != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED:
				t.updateWaiter(waiter, result.Cycles[index])
			case time.Since(waiter.startedAt) < 2*shardTimeout:
				unknown = append(unknown, waiter)
			default:
				expired = append(expired, waiter)
			}
		}
		t.submitToShard(unknown, false)
	}
	return expired
}

func (t *outcomeTracker) checkWithLedgers(ctx context.Context, waiters []*outcomeWaiter) {
	var reachable []*ledgerGroup
	for index, status := range t.gateway.probeLedgers(ctx) {
		if status != nil {
			reachable = append(reachable, t.gateway.ledgers[index])
		}
	}
	var chunks errgroup.Group
	chunks.SetLimit(maxConcurrentChunks)
	for chunk := range slices.Chunk(waiters, maxIDsPerQuery) {
		chunks.Go(func() error {
			t.resolveWithoutShard(ctx, reachable, chunk)
			return nil
		})
	}
	_ = chunks.Wait() // No chunk returns an error.
}

func listSubmissionIDs(waiters []*outcomeWaiter) []string {
	ids := make([]string, len(waiters))
	for index, waiter := range waiters {
		ids[index] = waiter.submission.SubmissionId
	}
	return ids
}

// resolveWithoutShard derives the waiters' outcomes from the ledgers (S6). A
// cycle that one of its ledgers has not seen is abandoned there, which makes
// REFUSED final even if the shard returns; the next check reads that marker.
func (t *outcomeTracker) resolveWithoutShard(ctx context.Context, ledgers []*ledgerGroup, waiters []*outcomeWaiter) {
	views := readSubmissions(ctx, ledgers, &pb.SubmissionsQuery{SubmissionIds: listSubmissionIDs(waiters)})
	abandons := make([][]*pb.LedgerCommand, len(t.gateway.ledgers))
	for index, waiter := range waiters {
		submission := waiter.submission
		cycle := deriveSubmittedCycle(submission, views[index])
		if cycle.GetStatus().IsFinal() {
			t.gateway.metrics.derivedOutcomes.Inc()
		}
		if isAnswered := t.updateWaiter(waiter, cycle); isAnswered {
			continue
		}
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: &pb.AbandonCommand{SubmissionId: submission.SubmissionId}}}
		for _, ledger := range listLedgers(submission) {
			if view, hasAnswered := views[index][ledger]; hasAnswered && len(view.Record.GetSwaps()) == 0 {
				abandons[ledger-1] = append(abandons[ledger-1], command)
			}
		}
	}
	for index, commands := range abandons {
		if len(commands) > 0 {
			t.gateway.ledgers[index].submitCommands(commands, replica.PriorityHigh, func(*pb.LedgerResponse) {})
		}
	}
}

// updateWaiter answers a waiter if its cycle is final, is another client's, or
// has reached the outcome bound, and reports whether the waiter has its answer.
func (t *outcomeTracker) updateWaiter(waiter *outcomeWaiter, cycle *pb.Cycle) bool {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case cycle.GetStatus().IsFinal() || !matchesSubmission(cycle, waiter.submission):
		t.answerCycleLocked(waiter, cycle, now)
	case now.Sub(waiter.startedAt) > t.getAnswerBound(waiter.submission, cycle):
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_IN_DOUBT
		t.answerLocked(waiter, cycle, nil, now)
	default:
		waiter.needsCheck = true
	}
	return waiter.isAnswered
}

// getAnswerBound returns the time from a submission to its cycle's final timeout
// plus the release bound, with an allowance for a late admission.
func (t *outcomeTracker) getAnswerBound(submission *pb.CycleSubmission, cycle *pb.Cycle) time.Duration {
	settings := t.gateway.config.GetSettings()
	stagger := max(time.Duration(cycle.StaggerMs)*time.Millisecond, settings.Stagger)
	finalTimeout := settings.FirstTimeout + time.Duration(len(submission.Legs)-1)*stagger
	return 2*shardTimeout + finalTimeout + time.Duration(swap.ReleaseBoundMS)*time.Millisecond
}
