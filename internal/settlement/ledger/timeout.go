package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// advanceTime moves the clock to timeMS and fires the deadlines up to it, in their
// order and before any command of the entry. Their effects carry timeMS, the time
// at which they commit, which after an outage is later than the deadline.
func (l *Ledger) advanceTime(timeMS int64) {
	l.notify, l.timeMS = true, max(l.timeMS, timeMS)
	for _, state := range l.timers.takeDueSwaps(&l.swaps, l.timeMS) {
		if state.deadlineMS == state.firstTimeoutMS {
			l.reportLocks(state)
		}
		l.expireLegs(state)
		l.submitFullBlock()
	}
	l.tombstones.removeExpired(l.timeMS)
}

// expireLegs ends each leg of state that is past its deadline. Deadlines are
// strict: a leg is valid only while the ledger time is below them.
func (l *Ledger) expireLegs(state *swapState) {
	const cause = pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT
	for target := range l.swaps.listLegs(state) {
		switch legState := target.getState(); {
		case legState == pb.LegQueued && l.timeMS >= target.waitUntilMS:
			l.refuseLeg(state, target, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
		case legState == pb.LegReserved && l.timeMS >= state.leaseUntilMS:
			l.releaseLeg(state, target, pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED, cause)
			l.indexHashlock(state)
		case legState == pb.LegLocked && l.timeMS >= l.getRefundTimeMS(state, target):
			l.flagIfOverdue(state, target)
			if l.getAwaitedLedgers(state) != 0 {
				continue
			}
			state.hasAllLockReports = state.lockedLegs&(1<<target.legIndex) != 0
			l.releaseLeg(state, target, noRefusal, cause)
			l.indexHashlock(state)
		}
	}
	l.updateTimer(state)
}

// getRefundTimeMS returns the time from which an escrow is refunded, once the guard awaits no ledger.
func (l *Ledger) getRefundTimeMS(state *swapState, target *leg) int64 {
	if l.hasProvenRelease(state) {
		return state.firstTimeoutMS
	}
	return state.getTimeoutMS(target.legIndex)
}

func (l *Ledger) hasProvenRelease(state *swapState) bool {
	return state.refundGuard && l.version >= machine.VersionProvenRelease
}

// getAwaitedLedgers is the refund guard. The first claim of a cycle commits before
// its first timeout (S3), so once a ledger's watermark has reached that time, a
// secret revealed there has been relayed here, unless that ledger has lost it.
func (l *Ledger) getAwaitedLedgers(state *swapState) (awaited wire.LedgerSet) {
	for _, ledger := range state.getLedgers() {
		if state.refundGuard && uint32(ledger) != l.config.ID && l.peers[ledger].watermarkMS < state.firstTimeoutMS {
			awaited |= wire.NewLedgerSet(ledger)
		}
	}
	return awaited | l.selectLostLedgers(state)
}

func (t *swapTerms) getReleaseBoundMS() int64 { return t.getTimeoutMS(0) + swap.ReleaseBoundMS }

// flagIfOverdue publishes a held escrow that has reached its release bound. If it awaits
// no other ledger, this one has been down, and the flag precedes the late refund.
func (l *Ledger) flagIfOverdue(state *swapState, target *leg) {
	if target.awaitedLedgers != 0 || l.timeMS < state.getReleaseBoundMS() {
		return
	}
	l.setAwaitedLedgers(target, cmp.Or(l.getAwaitedLedgers(state), wire.NewLedgerSet(l.config.ID)))
	if l.notify {
		l.addNotice(state, target)
	}
	l.moveAllocations(target, moveNone)
	l.emitLeg(state, target, legTransition{previousState: pb.LegLocked})
}

// refundHeldSwaps refunds the escrows that are due and that the guard no longer holds.
func (l *Ledger) refundHeldSwaps() {
	var releasable []*swapState
	for index := range l.heldSwaps {
		if l.getAwaitedLedgers(l.swaps.records.Get(index)) == 0 {
			releasable = append(releasable, l.swaps.records.Modify(index))
		}
	}
	slices.SortFunc(releasable, compareSwaps)
	for _, state := range releasable {
		l.expireLegs(state)
	}
}

// updateTimer schedules the next deadline of state, and tracks whether the guard holds it. Neither
// depends on the version, because a snapshot stores neither, and a later version's first entry does not update them.
func (l *Ledger) updateTimer(state *swapState) {
	deadlineMS, isHeld := int64(noDeadline), false
	if state.legsByState[pb.LegReserved] != 0 {
		deadlineMS = state.leaseUntilMS
	}
	// These legs each have their own deadline.
	timedLegs := state.legsByState[pb.LegQueued]
	if l.timeMS >= state.firstTimeoutMS {
		timedLegs |= state.legsByState[pb.LegLocked]
		isHeld = state.refundGuard && state.legsByState[pb.LegLocked] != 0
	} else if state.legsByState[pb.LegLocked] != 0 {
		deadlineMS = min(deadlineMS, state.firstTimeoutMS)
	}
	for ; timedLegs != 0; timedLegs &= timedLegs - 1 {
		switch target := l.swaps.findLeg(state, uint8(bits.TrailingZeros8(timedLegs))); {
		case target.getState() == pb.LegQueued:
			deadlineMS = min(deadlineMS, target.waitUntilMS)
		case l.timeMS < state.getTimeoutMS(target.legIndex):
			deadlineMS = min(deadlineMS, state.getTimeoutMS(target.legIndex))
		default:
			isHeld = true
			if target.awaitedLedgers == 0 {
				deadlineMS = min(deadlineMS, state.getReleaseBoundMS())
			}
		}
	}
	if isHeld {
		l.heldSwaps[state.index] = struct{}{}
	} else if state.isHeld {
		delete(l.heldSwaps, state.index)
	}
	state.isHeld = isHeld
	if state.deadlineMS != deadlineMS {
		state.deadlineMS = deadlineMS
		l.timers.addDeadline(state)
	}
}
