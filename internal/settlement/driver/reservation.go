package driver

import (
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	reasonNone       = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	reasonContention = pb.RefusalReason_REFUSAL_REASON_CONTENTION
)

// maxOptimisticAttempts is the number of attempts before an ordered one, which
// never gives a leg back and so cannot livelock. Fewer lose throughput under
// moderate contention, and more under heavy; see journal/decisions/reservation-order.md.
const maxOptimisticAttempts = 3

// silentPayerSupersession has a reason, because the shard aborts the cycle instead after its last attempt.
var silentPayerSupersession = proposal{kind: proposalSupersede, reason: pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT}

// isOptimistic reports whether the current attempt locks each leg as it reserves
// it, and all of them at once. It needs no order, because it never waits while
// it holds anything (S1): at most it waits first for the leg that failed the
// preceding attempt.
func (c *cycle) isOptimistic() bool {
	return !c.record.IsOrdered && (c.record.Terms.Attempt == 0 || c.record.ContendedLeg != wire.NoLeg)
}

// mayWait reports whether the reservation of a leg may queue on its ledger.
func (c *cycle) mayWait(index int) bool {
	if c.isOptimistic() {
		return index == int(c.record.ContendedLeg)
	}
	return !c.record.NoWait
}

// advanceUndecided reserves and locks the legs, and proposes the decision.
func (d *Driver) advanceUndecided(c *cycle) {
	d.leaveLockWindows(c, c.selectLegs(pb.LegLocked, pb.LegLocked))
	// Only a shard whose every replica has lost its latest entries finds a claim
	// without a REVEAL. The secret is public then, and ABORT would split the cycle.
	if c.selectLegs(pb.LegClaimed, pb.LegClaimed) != 0 {
		d.proposeDecision(c, proposal{kind: proposalReveal})
		return
	}
	if decision := d.findAbortCause(c); decision.kind != proposalNone {
		d.proposeDecision(c, decision)
		return
	}
	switch allLegs := c.allLegs; {
	case !d.readEarlierUse(c):
	case c.hasEarlierUse:
		// advanceAborted withdraws the cycle, so this reason is never published.
		d.proposeDecision(c, proposal{kind: proposalAbort, reason: pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE})
	case c.earlierUse != nil && c.earlierUse.copiedRefusal != reasonNone:
		d.proposeDecision(c, proposal{kind: proposalAbort, reason: c.earlierUse.copiedRefusal})
	case c.selectLegs(pb.LegLocked, pb.LegLocked) == allLegs:
		d.proposeDecision(c, proposal{kind: proposalReveal})
	case !d.cancelSupersededAttempt(c):
		// The cycle would otherwise wait while it holds legs out of order (S1).
	case !d.enterLockWindows(c):
	case c.isOptimistic() && c.awaitsPayer != 0:
		// A silent payer must not tie up the escrows that this attempt has locked.
		d.proposeDecision(c, silentPayerSupersession)
	case c.selectLegs(pb.LegReserved, pb.LegLocked) == allLegs:
		d.lockLegs(c)
	case !c.isOptimistic():
		d.reserveNextLeg(c)
	case c.record.ContendedLeg == wire.NoLeg || d.acquireLeg(c, int(c.record.ContendedLeg)):
		d.requestOnLegs(c, taskReserve, allLegs)
	}
}

// findAbortCause returns the decision that ends the current attempt, if it must end.
func (d *Driver) findAbortCause(c *cycle) proposal {
	if index, reason := c.findFailedLeg(); reason != reasonNone {
		decision := proposal{kind: proposalAbort, reason: reason, blockingLegs: wire.SelectLeg(index)}
		if reason == reasonContention && !c.mayWait(index) && !c.record.NoWait {
			decision.kind = proposalSupersede
			if int(c.record.Terms.Attempt)+1 >= maxOptimisticAttempts {
				decision.blockingLegs = 0
			}
		}
		return decision
	}
	if unavailable := d.selectUnavailableLegs(c); unavailable != 0 {
		return proposal{
			kind:         proposalAbort,
			reason:       pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE,
			blockingLegs: unavailable,
		}
	}
	if d.estimateLatestTimeMS(c) < d.getDecisionDeadlineMS(c) {
		return proposal{}
	}
	reason := pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	if c.selectLegs(pb.LegQueued, pb.LegQueued) != 0 {
		reason = reasonContention
	} else if c.lockDeadline.isStarted() && c.awaitsPayer != 0 {
		reason = pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT
	}
	return proposal{kind: proposalAbort, reason: reason, blockingLegs: c.selectBlockingLegs()}
}

// findFailedLeg returns a leg that can no longer be locked and the reason, or
// reasonNone. It prefers any reason to contention, which another attempt could overcome.
func (c *cycle) findFailedLeg() (failedIndex int, reason pb.RefusalReason) {
	for failed := c.selectLegs(pb.LegRefunded, pb.LegRefused); failed != 0; failed &= failed - 1 {
		if reason == reasonNone || reason == reasonContention {
			failedIndex, reason = failed.GetFirst(), pb.RefusalReason(c.reasons[failed.GetFirst()])
			if reason == reasonNone {
				reason = pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
			}
		}
	}
	return failedIndex, reason
}

// getDecisionDeadlineMS returns the ledger time from which the decision is ABORT.
func (d *Driver) getDecisionDeadlineMS(c *cycle) int64 {
	return c.record.Terms.FirstTimeoutMS - d.config.getRevealMarginMS()
}

// cancelSupersededAttempt reports whether every ledger has released the preceding attempt.
func (d *Driver) cancelSupersededAttempt(c *cycle) bool {
	if c.record.Terms.Attempt == 0 {
		return true
	}
	d.requestOnLedgers(c, taskCancelSuperseded, c.allLegs)
	return c.answered[taskCancelSuperseded] == c.allLegs
}

// reserveNextLeg requests the first leg, in bytewise order of payer, that the cycle
// does not hold. Cycles that wait only in this order cannot deadlock (S1).
func (d *Driver) reserveNextLeg(c *cycle) {
	first, legs := -1, &d.getSubmission(&c.record).Legs
	for missing := c.selectLegs(pb.LegUnknown, pb.LegQueued); missing != 0; missing &= missing - 1 {
		if index := missing.GetFirst(); first < 0 || legs[index].Payer < legs[first].Payer {
			first = index
		}
	}
	if first >= 0 {
		d.acquireLeg(c, first)
	}
}

// acquireLeg requests one leg, follows it through its ledger's queue, and reports whether the cycle holds it.
func (d *Driver) acquireLeg(c *cycle, index int) bool {
	switch c.getLegState(index) {
	case pb.LegUnknown:
		d.requestOnLegs(c, taskReserve, wire.SelectLeg(index))
	case pb.LegQueued:
		d.pollLegs(c, wire.SelectLeg(index))
	default:
		return true
	}
	return false
}

// lockLegs waits for the payers that lock for themselves, and then locks the other legs.
func (d *Driver) lockLegs(c *cycle) {
	if !c.lockDeadline.isStarted() {
		c.copyLockWindows()
	}
	switch awaited := c.awaitsPayer; {
	case awaited == 0:
		d.requestOnLegs(c, taskLock, c.selectLegs(pb.LegReserved, pb.LegReserved))
	case !c.lockDeadline.hasPassed(d.nowMS, d.config.LockTimeout.Milliseconds()):
		d.pollLegs(c, awaited)
	case c.awaitsOnlyBusyAgents():
		// The other payers get their funds back on time, and the cycle queues again.
		d.proposeDecision(c, silentPayerSupersession)
	default:
		d.proposeDecision(c, proposal{
			kind:         proposalAbort,
			reason:       pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT,
			blockingLegs: awaited,
		})
	}
}

// getWaitDeadlineMS returns the wait_until_ms of a leg's reservation. Only the
// first copy that a ledger applies sets it, so a repetition may carry a later one.
func (d *Driver) getWaitDeadlineMS(c *cycle, index int) int64 {
	if !c.mayWait(index) {
		return 0
	}
	target := &d.links[c.record.Terms.Ledgers[index]]
	arrivalMS := target.health.clock.estimateTimeMS(d.nowMS) + target.commitDelayMS
	return min(arrivalMS+d.config.ReservationTimeout.Milliseconds(), d.getDecisionDeadlineMS(c))
}
