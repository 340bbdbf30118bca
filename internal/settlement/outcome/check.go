package outcome

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// CheckInterval is the pause between calls of Tracker.CheckWaiters.
	CheckInterval = 500 * time.Millisecond
	// maxConcurrentChunks keeps a backlog of queries from timing each other out.
	maxConcurrentChunks = 4
)

// CheckWaiters resolves the waiters that the shard's stream does not answer. Each group
// is probed once, so that many chunks wait for an unreachable group only once.
func (t *Tracker) CheckWaiters(ctx context.Context) {
	t.advanceQueue()
	due, hasRefusals := t.listDueWaiters()
	if len(due) == 0 && !hasRefusals && !t.needsInDoubtCount() {
		return
	}
	probe := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{}}}
	if result := t.environment.QueryShard(ctx, t.config.Shard, probe, probeTimeout); result != nil {
		t.recordProbeReply(result.Status)
		t.logRefusals()
		due = t.checkWithShard(ctx, due)
	} else if !t.hasOutageTimedOut() {
		due = slices.DeleteFunc(due, func(pending *waiter) bool {
			return t.getAge(pending) < shardTimeout && t.getBinding(pending) != bindingOther
		})
	}
	now := t.environment.GetTime()
	if due = slices.DeleteFunc(due, func(pending *waiter) bool { return now.Before(pending.refusalDueAt) }); len(due) == 0 {
		return
	}
	ledgers := t.probeLedgers(ctx)
	chunks := t.chunkForLedgers(ctx, ledgers, due)
	var unrecorded unrecordedSettlements
	t.environment.RunConcurrently(len(chunks), maxConcurrentChunks, func(index int) {
		t.checkWithLedgers(ctx, ledgers, chunks[index], &unrecorded)
		t.answerSettlements(ctx, ledgers, &unrecorded, maxUnrecordedSettlements)
	})
	t.answerSettlements(ctx, ledgers, &unrecorded, 1)
}

func (t *Tracker) getAge(pending *waiter) time.Duration {
	return t.environment.GetTime().Sub(pending.startedAt)
}

func (t *Tracker) recordProbeReply(status *pb.CoordinatorStatus) {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastProbeReplyAt, t.queue.inDoubtCount = now, int(status.GetInDoubtCount())
}

// hasOutageTimedOut reports whether the shard has neither advanced its clock nor answered a probe
// within shardTimeout. A new waiter then does not wait for the timeout again, which would
// limit the gateway to one full set of waiters in each such period.
func (t *Tracker) hasOutageTimedOut() bool {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return min(now.Sub(t.lastProgressAt), now.Sub(t.lastProbeReplyAt)) > shardTimeout
}

// listDueWaiters returns the waiters in ID order, and whether a refusal is unlogged.
func (t *Tracker) listDueWaiters() (due []*waiter, hasRefusals bool) {
	now, firstTimeout := t.environment.GetTime(), t.config.GetSettings().FirstTimeout
	t.mutex.Lock()
	isShardSilent := now.Sub(t.lastProgressAt) > shardTimeout
	if isShardSilent || !now.Before(t.nextScanAt) {
		t.nextScanAt = now.Add(firstTimeout)
		for pending := range t.waiters.iterateWaiters() {
			dueAt := pending.startedAt.Add(firstTimeout)
			if pending.needsCheck || isShardSilent || now.After(dueAt) {
				due, dueAt, pending.isChecked = append(due, pending), now, true
			}
			if dueAt.Before(t.nextScanAt) {
				t.nextScanAt = dueAt
			}
		}
	}
	hasRefusals = len(t.unloggedRefusals) > 0
	t.mutex.Unlock()
	slices.SortStableFunc(due, func(left, right *waiter) int {
		return strings.Compare(left.id, right.id)
	})
	return due, hasRefusals
}

// checkWithShard resubmits the cycles that the shard does not know. It returns the
// waiters with a conflict, and those that the shard has failed for too long to admit, to answer about or to resolve.
func (t *Tracker) checkWithShard(ctx context.Context, waiters []*waiter) (expired []*waiter) {
	hasFailed, round := false, newLedgerRound(t.ledgers)
	for _, chunk := range t.chunkForShard(ctx, waiters) {
		var result *pb.CoordinatorQueryResult
		if !hasFailed {
			query := &pb.CyclesQuery{SubmissionIds: listIDs(chunk), WithDigests: true}
			wrapped := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}}
			result = t.environment.QueryShard(ctx, t.config.Shard, wrapped, queryTimeout)
			hasFailed = result.GetCycles() == nil
		}
		cycles, digests := result.GetCycles(), result.GetSubmissionDigests()
		t.adoptAwaitedOutcomes(ctx, round, chunk, cycles)
		var unknown []*waiter
		for index, pending := range chunk {
			if index < min(len(digests), len(cycles)) && pending.isRivalOnShard(digests[index], cycles[index]) {
				t.recordConflict(pending, classifyConflict(digests[index]))
			}
			switch binding, isRecent := t.getBinding(pending), t.getAge(pending) < 2*shardTimeout; {
			case binding.isConflict():
				expired = append(expired, pending)
			case index < len(cycles) && isKnown(cycles[index]):
				cycle := cycles[index]
				if binding != bindingAccepted && !cycle.Status.IsFinal() {
					// Only the answer to a submission tells whether a cycle in flight has the waiter's content.
					unknown = append(unknown, pending)
					if !swap.MatchesSubmission(cycle, pending.buildSubmission()) {
						continue
					}
				}
				// The gateway may reach a ledger that the shard cannot.
				if !t.updateWaiter(pending, cycle, true) && !isRecent && len(cycle.AwaitedLedgers) > 0 {
					expired = append(expired, pending)
				}
			case isRecent:
				unknown = append(unknown, pending)
			default:
				expired = append(expired, pending)
				if pending.isUndecidedOnLedgers && !hasFailed {
					// An outcome that has expired from history is given only in answer to a submission.
					unknown = append(unknown, pending)
				}
			}
		}
		t.resubmitToShard(t.selectUnanswered(unknown))
	}
	return expired
}

// selectUnanswered omits the waiters that have got their answer since they were listed.
func (t *Tracker) selectUnanswered(waiters []*waiter) []*waiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(waiters), func(pending *waiter) bool { return pending.isAnswered })
}

// checkWithLedgers adds each waiter whose answer must follow a record on the ledgers to unrecorded, and updates the others.
func (t *Tracker) checkWithLedgers(
	ctx context.Context, ledgers *ledgerRound, waiters []*waiter, unrecorded *unrecordedSettlements,
) {
	waiters = t.selectUnanswered(waiters)
	derivations := make([]*derivation, len(waiters))
	for index, pending := range waiters {
		derivations[index] = t.newDerivation(pending)
		derivations[index].lacksConflictRecords = ledgers.lacksConflictRecords
	}
	t.deriveCycles(ctx, ledgers, derivations)
	cycles := make([]*pb.Cycle, len(waiters))
	for index, derived := range derivations {
		cycles[index] = derived.cycle
	}
	t.adoptRecordedOutcomes(ctx, ledgers, cycles, derivations...)
	for index, pending := range waiters {
		if derived := derivations[index]; !derived.cycle.GetStatus().IsFinal() {
			t.applyDerivation(pending, derived)
		} else if !t.delayRefusal(pending, derived) {
			unrecorded.addWaiter(pending, derived)
		}
	}
}

func (t *Tracker) applyDerivation(pending *waiter, derived *derivation) {
	if derived.isConflict() && derived.isConflictFinal() {
		t.answerConflict(pending)
		return
	}
	cycle := derived.describeSubmission(derived.submission)
	pending.isUndecidedOnLedgers = !cycle.Status.IsFinal()
	t.recordAwaitedLedgers(pending, cycle.AwaitedLedgers)
	if cycle.Status.IsFinal() {
		t.config.OnDerived()
	}
	if cycle.Status == statusRefused && !derived.isUsed && !derived.binding.isConflict() {
		// The shard may not know the ID, and must bind it before a reuse does.
		t.addRefusal(&pb.DerivedRefusal{Submission: derived.submission, Reason: swap.ReasonAbandoned})
	}
	if mayHaveLoggedOutcome(cycle, derived.views) && t.hasOutageTimedOut() {
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED
	}
	MarkDerived(cycle)
	t.updateWaiter(pending, cycle, derived.isUsed)
}

func (t *Tracker) newDerivation(pending *waiter) *derivation {
	submission := pending.buildSubmission()
	return &derivation{submissionID: pending.id, ledgers: listLedgers(submission), contentQuery: contentQuery{
		submission: submission, digest: pending.computeDigest(), shard: uint32(t.config.Shard), binding: t.getBinding(pending),
		attemptDigest: pending.decodeSubmission().ComputeMarkerDigest(),
	}}
}

// updateWaiter takes the state of a waiter's own content. isStarted is true if a shard is known to have started that.
// It answers the waiter if cycle is final or has reached the outcome bound, and reports whether the waiter has its answer.
func (t *Tracker) updateWaiter(pending *waiter, cycle *pb.Cycle, isStarted bool) bool {
	now, submission := t.environment.GetTime(), pending.buildSubmission()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A cycle that the waiter has not sent, or that the shard does not start, is an earlier submission's.
	pending.isDuplicate = pending.isDuplicate || pending.isUnsent && isStarted ||
		pending.binding.isConflict() && (isStarted || cycle.Status.IsFinal())
	switch {
	case cycle.Status.IsFinal():
		t.answerLocked(pending, cycle, nil, now)
	case now.Sub(pending.startedAt) <= t.getAnswerBound(submission, cycle):
		t.requestCheckLocked(pending)
	case isKnown(cycle) && (pending.binding == bindingAccepted || cycle.CycleId != ""):
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_IN_DOUBT
		t.answerLocked(pending, cycle, nil, now)
	case !pending.isAnswered:
		if !isStarted && pending.binding == bindingUnknown {
			// No group is known to have the submission. The shard ignores this refusal if it has.
			t.addRefusalLocked(&pb.DerivedRefusal{Submission: submission, Reason: swap.ReasonAbandoned, Unmarked: true})
		}
		t.answerLocked(pending, nil, pb.NewError(codeUnavailable,
			"neither shard=%d nor a reachable ledger has a result for submission_id=%q; repeat it with the same ID",
			t.config.Shard, pending.id), now)
	}
	return pending.isAnswered
}

// getAnswerBound returns the time from a submission to its cycle's final timeout
// plus the release bound, with an allowance for a late admission.
func (t *Tracker) getAnswerBound(submission *pb.CycleSubmission, cycle *pb.Cycle) time.Duration {
	settings := t.config.GetSettings()
	stagger := max(time.Duration(cycle.StaggerMs)*time.Millisecond, settings.Stagger)
	finalTimeout := settings.FirstTimeout + time.Duration(len(submission.Legs)-1)*stagger
	return 2*shardTimeout + finalTimeout + time.Duration(swap.ReleaseBoundMS)*time.Millisecond
}
