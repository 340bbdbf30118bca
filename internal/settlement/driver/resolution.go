package driver

import (
	"bytes"
	"maps"
	"math/bits"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// pollIntervalMS is the time without news after which a waiting cycle asks its
	// ledgers, in case a notice was lost.
	pollIntervalMS = 1_000
	// The watchers relay each reveal to every other ledger of its cycle. With more than maxFullRevealCycleCount cycles in
	// flight that cost matters, and a ledger gets a reveal only if its commit delay requires one.
	maxFullRevealCycleCount = 10_000
)

// advanceRevealed claims the legs, and reports the outcome once each has ended (S6).
func (d *Driver) advanceRevealed(c *cycle) {
	open, claimed := c.selectLegs(pb.LegUnknown, pb.LegLocked), c.selectLegs(pb.LegClaimed, pb.LegClaimed)
	switch {
	case claimed == c.allLegs:
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_SETTLED, reasonNone)
		return
	case claimed == 0 && (open == 0 || d.isRefundFinal(c, open)):
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_REFUNDED, reasonNone)
		return
	case open == 0:
		d.endSplitCycle(c)
		return
	case open&^c.losses.lostLegs == 0:
		d.endLostCycle(c, open, claimed)
		return
	case claimed == 0:
		d.requestOnLedgers(c, taskReveal, d.selectRevealLegs(c))
		d.cancelFailedReveal(c, open)
	default:
		// The answer to a reveal reports every leg of its ledger, so those need no other claim.
		d.requestOnLedgers(c, taskClaim, open&^(c.requested[taskReveal]&^c.answered[taskReveal]))
	}
	d.pollLegs(c, open)
	d.flagIfOverdue(c, open)
}

// observeExpiry takes a leg of a reveal's answer EXPIRED. Only its state proves that it was never claimed.
func (c *cycle) observeExpiry(status *wire.LegStatus, mayHaveLostClaim bool) {
	if status.State == pb.LegLocked || status.State == pb.LegRefunded {
		c.expiredLegs |= wire.SelectLeg(int(status.LegIndex)) & c.allLegs
		c.losses.mayHaveLostClaim = c.losses.mayHaveLostClaim || mayHaveLostClaim
	}
}

// cancelFailedReveal refunds the open legs without the watchers, once no ledger can make the first claim (S2, S3): each
// has answered the reveal with EXPIRED and has lost no claim, or the guard has proven that by a refund. A ledger gets
// the cancellation only after its own such answer, because before the first timeout it would write a refusal marker.
func (d *Driver) cancelFailedReveal(c *cycle, open wire.LegSet) {
	isProven := c.expiredLegs == c.allLegs && !c.losses.mayHaveLostClaim || c.selectLegs(pb.LegRefunded, pb.LegRefunded) != 0
	if c.record.Terms.RefundGuard && isProven {
		d.requestOnLedgers(c, taskCancel, open&c.expiredLegs)
	}
}

// isRefundFinal lets a cycle end without the refunds of its unreachable ledgers.
func (d *Driver) isRefundFinal(c *cycle, open wire.LegSet) bool {
	refundedCount := bits.OnesCount8(uint8(c.selectLegs(pb.LegRefunded, pb.LegRefunded)))
	return refundedCount > 0 && open&^d.selectUnavailableLegs(c) == 0 &&
		swap.IsRefundFinal(c.record.Terms.BuildMessage(), refundedCount, d.estimateLatestTimeMS(c))
}

// selectRevealLegs returns the legs whose ledgers receive the secret while no claim is known to have committed (S3).
// With the refund guard, a claim on any ledger before the first timeout reaches all the others, so the claims need not
// wait for each other. See journal/decisions/parallel-reveal.md.
func (d *Driver) selectRevealLegs(c *cycle) wire.LegSet {
	lastLeg := wire.SelectLeg(int(c.record.Terms.HopCount) - 1)
	switch {
	case !c.record.Terms.RefundGuard:
		return lastLeg
	case (d.selectUnavailableLegs(c)|c.expiredLegs)&lastLeg != 0:
		return c.allLegs
	case d.config.IsRevealSerial:
		return lastLeg
	case d.GetCycleCount() <= maxFullRevealCycleCount:
		return c.allLegs
	}
	return lastLeg | d.selectCriticalLegs(c)
}

// selectCriticalLegs returns the legs whose follow-up claim would commit after a reveal on the cycle's slowest ledger.
func (d *Driver) selectCriticalLegs(c *cycle) (selected wire.LegSet) {
	ledgers := c.record.Terms.GetLedgers()
	var maxDelayMS int64
	for _, ledger := range ledgers {
		maxDelayMS = max(maxDelayMS, d.links[ledger].commitDelayMS)
	}
	firstDelayMS := d.links[ledgers[len(ledgers)-1]].commitDelayMS
	for index, ledger := range ledgers {
		if firstDelayMS+d.links[ledger].commitDelayMS > maxDelayMS {
			selected |= wire.SelectLeg(index)
		}
	}
	return selected
}

// advanceAborted cancels the legs, reports the outcome and retires the cycle.
func (d *Driver) advanceAborted(c *cycle) {
	if !d.readEarlierUse(c) {
		return
	}
	if c.isUnreservedReuse() || d.isUnreachableRefusal(c) {
		d.endUnreservedCycle(c)
		return
	}
	allLegs := c.allLegs
	d.requestOnLedgers(c, taskCancel, allLegs)
	isReleased := d.cancelSupersededAttempt(c) && c.answered[taskCancel] == allLegs
	switch {
	case c.record.HasOutcome():
		// A ledger that cannot hear the others refunds nothing by itself, and only this record tells of its escrow.
		if isReleased {
			d.proposeDecision(c, proposal{kind: proposalRetire})
		} else {
			d.copyRefusal(c)
		}
	case c.hasEarlierUse:
		d.proposeWithdrawal(c)
	case c.refusalMarker != reasonNone:
		d.proposeRefusal(c, c.refusalMarker)
	case c.answered[taskCancel]|d.selectUnavailableLegs(c) == allLegs:
		d.deriveOutcome(c)
	default:
		d.flagIfOverdue(c, allLegs&^c.answered[taskCancel])
	}
}

// isUnreachableRefusal reports whether c was refused at admission, and no ledger can take its marker.
// With distant clocks, the timeouts of a cancellation would make a ledger retain its history for longer.
func (d *Driver) isUnreachableRefusal(c *cycle) bool {
	return c.record.HasDistantClocks ||
		c.record.IsUnadmitted && c.answered[taskCancel] == 0 && d.selectUnavailableLegs(c) == c.allLegs
}

// endUnreservedCycle is advanceAborted for a cycle that has reserved nothing, and so needs no marker on its own ledgers.
func (d *Driver) endUnreservedCycle(c *cycle) {
	switch {
	case c.record.HasOutcome():
		d.proposeDecision(c, proposal{kind: proposalRetire})
	case c.hasEarlierUse:
		d.proposeWithdrawal(c)
	case c.earlierUse != nil && c.earlierUse.answered&c.record.GetLedgerSet() == 0:
		// The shard may have lost a settlement of this very submission, which only one of its ledgers can exclude.
		if d.selectUnavailableLegs(c) != c.allLegs {
			c.earlierUse = nil
		}
		d.flagIfOverdue(c, c.allLegs)
	case d.storeUnmarkedRefusal(c):
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_REFUSED, c.record.Reason)
	}
}

// proposeRefusal publishes the reason of the ABORT, unless ledgerReason shows that the shard's own absence has ended
// the cycle. That cannot be told from the outage of a ledger, which delays the cancellations just as long.
func (d *Driver) proposeRefusal(c *cycle, ledgerReason pb.RefusalReason) {
	reason := c.record.Reason
	if ledgerReason == swap.ReasonAbandoned && reason != pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE {
		reason = ledgerReason
	}
	d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_REFUSED, reason)
}

// deriveOutcome handles an ABORT that reached every reachable ledger after the first
// timeout. A gateway may already have derived the outcome from the ledgers, so
// the shard must derive it in the same way (S6).
func (d *Driver) deriveOutcome(c *cycle) {
	unavailable := d.selectUnavailableLegs(c)
	if c.views == nil {
		// The first queries need not wait, unless an earlier poll has yet to be answered.
		c.views, c.pollDeadline = map[uint32]swap.LedgerView{}, newDeadline(d.nowMS)
	}
	// A derivation costs as much as a whole settled cycle, so it awaits every
	// reachable ledger, and is repeated only after new answers or a change of availability.
	isComplete := c.selectUnansweredLegs(taskQuery)&^unavailable == 0
	if isComplete && (c.hasNewView || unavailable != c.unavailableAtDerivation) {
		c.hasNewView, c.unavailableAtDerivation = false, unavailable
		maps.DeleteFunc(c.views, func(ledger uint32, _ swap.LedgerView) bool {
			return d.links[ledger].health.isUnavailable
		})
		switch derived := swap.DeriveCycle(c.record.Terms.SubmissionID, c.views); {
		case derived.GetStatus() == pb.CycleStatus_CYCLE_STATUS_REFUSED:
			d.proposeRefusal(c, derived.Reason)
			return
		case derived.GetStatus().IsFinal():
			d.copyRefundProof(c, derived.Status)
			decision := proposal{kind: proposalOutcome, status: derived.Status}
			// A payer may have completed an attempt that the shard had superseded, and then failed to cancel.
			if hashlock, err := swap.ParseCycleID(derived.CycleId); err == nil && !bytes.Equal(hashlock, c.record.Terms.Hashlock[:]) {
				decision.reportedHashlock = (*wire.Hash)(hashlock)
			}
			d.proposeDecision(c, decision)
			return
		}
	}
	d.pollLegs(c, c.allLegs)
	if unresolved := c.allLegs &^ c.answered[taskCancel]; unresolved != 0 {
		d.flagIfOverdue(c, unresolved)
	}
}

// copyRefundProof repeats the answered cancellations of a REFUNDED cycle with wire.Command.HasAllLocks,
// so that a ledger without the other ledgers' lock reports proves that status too.
func (d *Driver) copyRefundProof(c *cycle, status pb.CycleStatus) {
	if status == pb.CycleStatus_CYCLE_STATUS_REFUNDED && !c.hasDerivedRefund {
		c.requested[taskCancel] &^= c.answered[taskCancel]
		c.answered[taskCancel], c.hasDerivedRefund = 0, true
		d.requestOnLedgers(c, taskCancel, c.allLegs)
	}
}

// pollLegs queries the reachable ledgers of legs if the cycle has awaited no answer from
// one and learned nothing for pollIntervalMS. A slow ledger therefore gets no extra load.
func (d *Driver) pollLegs(c *cycle, legs wire.LegSet) {
	unavailable := d.selectUnavailableLegs(c)
	if c.taskCount > 0 && (unavailable == 0 || c.selectUnansweredLegs(taskReveal)&^unavailable != 0) {
		c.pollDeadline = deadline{}
	} else if c.pollDeadline.hasPassed(d.nowMS, pollIntervalMS) && legs&^unavailable != 0 {
		// The answer may arrive before the next call, and must not start another poll.
		c.pollDeadline = deadline{}
		c.requested[taskQuery] &= unavailable
		c.answered[taskQuery] &= unavailable
		d.requestOnLedgers(c, taskQuery, legs&^unavailable)
	}
}

// selectUnansweredLegs returns the legs that have an unanswered task of firstKind or a later kind.
func (c *cycle) selectUnansweredLegs(firstKind taskKind) (selected wire.LegSet) {
	for kind := firstKind; kind < taskKindCount; kind++ {
		selected |= c.requested[kind] &^ c.answered[kind]
	}
	return selected
}

func (d *Driver) isPastReleaseBound(c *cycle) bool {
	return d.estimateLatestTimeMS(c) >= c.record.Terms.GetLegTimeoutMS(0)+swap.ReleaseBoundMS
}

// flagIfOverdue makes a cycle that has missed the bound on its outcome IN_DOUBT.
// It names the ledgers that the guard awaits, or else those of the unresolved legs.
func (d *Driver) flagIfOverdue(c *cycle, unresolved wire.LegSet) {
	if !d.isPastReleaseBound(c) || !c.overdueDeadline.hasPassed(d.nowMS, 0) {
		return
	}
	awaited := c.awaitedLedgers
	for ; c.awaitedLedgers == 0 && unresolved != 0; unresolved &= unresolved - 1 {
		awaited |= wire.NewLedgerSet(c.record.Terms.Ledgers[unresolved.GetFirst()])
	}
	if awaited != c.record.AwaitedLedgers {
		update := d.getUpdate()
		update.Overdue = append(update.Overdue,
			&pb.OverdueDecision{Sequence: c.record.Sequence, AwaitedLedgers: awaited.ListLedgers()})
		c.overdueDeadline = newDeadline(d.nowMS + proposalTimeoutMS)
	}
}

// estimateLatestTimeMS returns the time on the cycle's ledger whose clock is furthest ahead.
func (d *Driver) estimateLatestTimeMS(c *cycle) int64 {
	var latestMS int64
	for _, ledger := range c.record.Terms.GetLedgers() {
		latestMS = max(latestMS, d.links[ledger].health.clock.estimateTimeMS(d.nowMS))
	}
	return latestMS
}

func (d *Driver) selectUnavailableLegs(c *cycle) wire.LegSet {
	var selected wire.LegSet
	for index, ledger := range c.record.Terms.GetLedgers() {
		if d.links[ledger].health.isUnavailable {
			selected |= wire.SelectLeg(index)
		}
	}
	return selected
}

// advanceRefunded cancels the open legs of a cycle that is refunded after REVEAL, and then retires it. Only a guarded cycle has any.
// Its refund proves that each ledger has passed the first timeout without a claim, so no marker results (S2).
func (d *Driver) advanceRefunded(c *cycle) {
	var open wire.LegSet
	if c.record.Terms.RefundGuard {
		open = c.selectLegs(pb.LegUnknown, pb.LegLocked)
	}
	d.requestOnLedgers(c, taskCancel, open)
	if open&^c.answered[taskCancel] == 0 {
		d.proposeDecision(c, proposal{kind: proposalRetire})
	}
}
