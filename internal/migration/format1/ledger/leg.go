package ledger

import (
	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

const (
	stateQueued   = pb.LegState_LEG_STATE_QUEUED
	stateReserved = pb.LegState_LEG_STATE_RESERVED
	stateLocked   = pb.LegState_LEG_STATE_LOCKED
	stateClaimed  = pb.LegState_LEG_STATE_CLAIMED
	stateRefunded = pb.LegState_LEG_STATE_REFUNDED
	stateReleased = pb.LegState_LEG_STATE_RELEASED
	stateRefused  = pb.LegState_LEG_STATE_REFUSED

	noRefusal = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
)

// leg is one hop of a swap on this ledger. Its transitions are:
//
//	QUEUED   -> RESERVED, LOCKED or REFUSED
//	RESERVED -> LOCKED or RELEASED
//	LOCKED   -> CLAIMED or REFUNDED
type leg struct {
	swap    *swapState
	index   int
	message *pb.Leg
	// payer, payee and obligations are resolved only while the leg is open.
	payer, payee *account
	obligations  []*obligation

	state                    pb.LegState
	reason                   pb.RefusalReason
	awaitsPayer, lockOnGrant bool
	lockedAtMS, releasedAtMS int64
	waitUntilMS              int64
	queueSequence            uint64
	// awaitedLedgers is non-empty while the leg is OVERDUE. It is replaced, never modified.
	awaitedLedgers []uint32
}

// getCash returns the funds that the leg takes from its payer.
func (g *leg) getCash() int64 {
	if g.message.SetOff {
		return 0
	}
	return g.swap.terms.Amount
}

func (g *leg) getTimeoutMS() int64 {
	return swap.GetLegTimeoutMS(g.swap.terms, g.index)
}

func (g *leg) fillStatus(status *pb.LegStatus) *pb.LegStatus {
	*status = pb.LegStatus{
		LegIndex:       uint32(g.index),
		State:          g.state,
		Reason:         g.reason,
		AwaitsPayer:    g.awaitsPayer,
		LockedAtMs:     g.lockedAtMS,
		ReleasedAtMs:   g.releasedAtMS,
		AwaitedLedgers: g.awaitedLedgers,
	}
	return status
}

func (g *leg) fillRecord(record *pb.LegRecord) {
	status := record.Status
	if status == nil {
		status = &pb.LegStatus{}
	}
	*record = pb.LegRecord{Leg: g.message, Status: g.fillStatus(status)}
	if g.state == stateQueued {
		record.WaitUntilMs, record.LockOnGrant, record.QueueSequence = g.waitUntilMS, g.lockOnGrant, g.queueSequence
	}
}

func newLegFromRecord(owner *swapState, record *pb.LegRecord) *leg {
	return &leg{
		swap:           owner,
		index:          int(record.Status.GetLegIndex()),
		message:        record.Leg,
		state:          record.Status.GetState(),
		reason:         record.Status.GetReason(),
		awaitsPayer:    record.Status.GetAwaitsPayer(),
		lockOnGrant:    record.LockOnGrant,
		lockedAtMS:     record.Status.GetLockedAtMs(),
		releasedAtMS:   record.Status.GetReleasedAtMs(),
		waitUntilMS:    record.WaitUntilMs,
		queueSequence:  record.QueueSequence,
		awaitedLedgers: record.Status.GetAwaitedLedgers(),
	}
}

// resolveLeg looks up the leg's accounts and obligations, and reports whether
// each obligation is open and owed by the payer to the payee.
func (l *Ledger) resolveLeg(target *leg) bool {
	target.obligations = make([]*obligation, len(target.message.Allocations))
	for index, allocation := range target.message.Allocations {
		found := l.obligations.findOpen(target.message.Payer, allocation.ObligationId)
		if found == nil || found.creditor.name != target.message.Payee {
			target.obligations = nil
			return false
		}
		target.obligations[index], target.payer, target.payee = found, found.debtor, found.creditor
	}
	return true
}

// setLegState is the only function in which a leg changes state. It maintains the
// counts, the swap's timer and the notices; callers move the funds.
func (l *Ledger) setLegState(target *leg, state pb.LegState) {
	owner := target.swap.submission
	if swap.IsOpen(target.state) {
		l.totals.legCounts[target.state]--
		owner.openLegCount--
	}
	if target.state == stateQueued {
		target.payer.queue.queuedCash.subtractAmount(target.getCash())
		l.scheduleRecheck(target.payer)
	}
	l.totals.legCounts[state]++
	if swap.IsOpen(state) {
		owner.openLegCount++
	} else {
		target.releasedAtMS = l.timeMS
		l.setAwaitedLedgers(target, nil)
		l.markForArchiving(owner)
	}
	target.state = state
	target.awaitsPayer = state == stateReserved && target.payer.selfLocking
	owner.changed = true
	l.updateTimer(target.swap)
	l.emitNotice(target)
}

func (l *Ledger) setAwaitedLedgers(target *leg, ledgers []uint32) {
	if len(target.awaitedLedgers) > 0 {
		l.totals.overdueLegCount--
	}
	if len(ledgers) > 0 {
		l.totals.overdueLegCount++
	}
	target.awaitedLedgers = ledgers
}

// releaseLeg ends an open leg without payment, and does nothing to another.
func (l *Ledger) releaseLeg(target *leg, reason pb.RefusalReason, cause pb.ReleaseCause) {
	previousState := target.state
	switch previousState {
	case stateQueued:
		l.refuseLeg(target, reason)
		return
	case stateReserved:
		l.addToReserved(target.payer, -target.getCash())
		target.reason = reason
		l.setLegState(target, stateReleased)
	case stateLocked:
		l.addToEscrow(target.payer, -target.getCash())
		l.addToBalance(target.payer, target.getCash())
		l.setLegState(target, stateRefunded)
	default:
		return
	}
	for index, held := range target.obligations {
		held.pending -= target.message.Allocations[index].Amount
		l.updateObligation(held)
	}
	l.emitLeg(target, legTransition{previousState: previousState, cause: cause})
}

func (l *Ledger) refuseLeg(target *leg, reason pb.RefusalReason) {
	target.reason = reason
	l.setLegState(target, stateRefused)
}
