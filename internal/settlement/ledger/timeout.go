package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// advanceTime moves the clock to timeMS and fires the deadlines up to it, in their
// order and before any command of the entry. Their effects carry timeMS, the time
// at which they commit, which after an outage is later than the deadline.
func (l *Ledger) advanceTime(timeMS int64) {
	l.notify, l.timeMS = true, max(l.timeMS, timeMS)
	for _, state := range l.timers.TakeDueSwaps(&l.swaps, l.timeMS) {
		if state.DeadlineMS == state.FirstTimeoutMS {
			l.reportLocks(state)
		}
		l.expireLegs(state)
		l.submitFullBlock()
	}
	l.tombstones.RemoveExpired(l.timeMS)
}

// expireLegs ends each leg of state that is past its deadline. Deadlines are
// strict: a leg is valid only while the ledger time is below them.
func (l *Ledger) expireLegs(state *swaps.Swap) {
	const cause = pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT
	for target := range l.swaps.ListLegs(state) {
		switch legState := target.GetState(); {
		case legState == pb.LegQueued && l.timeMS >= target.WaitUntilMS:
			l.refuseLeg(state, target, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
		case legState == pb.LegReserved && l.timeMS >= state.LeaseUntilMS:
			l.releaseLeg(state, target, pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED, cause)
			l.indexHashlock(state)
		case legState == pb.LegLocked && l.timeMS >= l.getRefundTimeMS(state, target):
			l.flagIfOverdue(state, target)
			if l.getAwaitedLedgers(state) != 0 {
				continue
			}
			state.HasAllLockReports = state.LockedLegs&(1<<target.LegIndex) != 0
			l.releaseLeg(state, target, noRefusal, cause)
			l.indexHashlock(state)
		}
	}
	l.updateTimer(state)
}

// getRefundTimeMS returns the time from which an escrow is refunded, once the guard awaits no ledger.
func (l *Ledger) getRefundTimeMS(state *swaps.Swap, target *swaps.Leg) int64 {
	if l.hasProvenRelease(state) {
		return state.FirstTimeoutMS
	}
	return state.GetTimeoutMS(target.LegIndex)
}

func (l *Ledger) hasProvenRelease(state *swaps.Swap) bool {
	return state.RefundGuard && l.version >= machine.VersionProvenRelease
}

// getAwaitedLedgers is the refund guard. The first claim of a cycle commits before
// its first timeout (S3), so once a ledger's watermark has reached that time, a
// secret revealed there has been relayed here, unless that ledger has lost it.
func (l *Ledger) getAwaitedLedgers(state *swaps.Swap) (awaited wire.LedgerSet) {
	for _, ledger := range state.GetLedgers() {
		if state.RefundGuard && uint32(ledger) != l.config.ID && l.peers[ledger].watermarkMS < state.FirstTimeoutMS {
			awaited |= wire.NewLedgerSet(ledger)
		}
	}
	return awaited | l.selectLostLedgers(state)
}

// flagIfOverdue publishes a held escrow that has reached its release bound. If it awaits
// no other ledger, this one has been down, and the flag precedes the late refund.
func (l *Ledger) flagIfOverdue(state *swaps.Swap, target *swaps.Leg) {
	if target.AwaitedLedgers != 0 || l.timeMS < state.GetReleaseBoundMS() {
		return
	}
	l.setAwaitedLedgers(target, cmp.Or(l.getAwaitedLedgers(state), wire.NewLedgerSet(l.config.ID)))
	if l.notify {
		l.addNotice(state, target)
	}
	l.moveAllocations(target, debts.MoveNone)
	l.emitLeg(state, target, legTransition{previousState: pb.LegLocked})
}

// refundHeldSwaps refunds the escrows that are due and that the guard no longer holds.
func (l *Ledger) refundHeldSwaps() {
	var releasable []*swaps.Swap
	for index := range l.heldSwaps {
		if l.getAwaitedLedgers(l.swaps.GetSwap(index)) == 0 {
			releasable = append(releasable, l.swaps.ModifySwap(index))
		}
	}
	slices.SortFunc(releasable, swaps.CompareSwaps)
	for _, state := range releasable {
		l.expireLegs(state)
	}
}

// updateTimer schedules the next deadline of state, and tracks whether the guard holds it. Neither
// depends on the version, because a snapshot stores neither, and a later version's first entry does not update them.
func (l *Ledger) updateTimer(state *swaps.Swap) {
	deadlineMS, isHeld := int64(swaps.NoDeadline), false
	if state.LegsByState[pb.LegReserved] != 0 {
		deadlineMS = state.LeaseUntilMS
	}
	// These legs each have their own deadline.
	timedLegs := state.LegsByState[pb.LegQueued]
	if l.timeMS >= state.FirstTimeoutMS {
		timedLegs |= state.LegsByState[pb.LegLocked]
		isHeld = state.RefundGuard && state.LegsByState[pb.LegLocked] != 0
	} else if state.LegsByState[pb.LegLocked] != 0 {
		deadlineMS = min(deadlineMS, state.FirstTimeoutMS)
	}
	for ; timedLegs != 0; timedLegs &= timedLegs - 1 {
		switch target := l.swaps.FindLeg(state, uint8(bits.TrailingZeros8(timedLegs))); {
		case target.GetState() == pb.LegQueued:
			deadlineMS = min(deadlineMS, target.WaitUntilMS)
		case l.timeMS < state.GetTimeoutMS(target.LegIndex):
			deadlineMS = min(deadlineMS, state.GetTimeoutMS(target.LegIndex))
		default:
			isHeld = true
			if target.AwaitedLedgers == 0 {
				deadlineMS = min(deadlineMS, state.GetReleaseBoundMS())
			}
		}
	}
	if isHeld {
		l.heldSwaps[state.Index] = struct{}{}
	} else if state.IsHeld {
		delete(l.heldSwaps, state.Index)
	}
	state.IsHeld = isHeld
	if state.DeadlineMS != deadlineMS {
		state.DeadlineMS = deadlineMS
		l.timers.AddDeadline(state)
	}
}
