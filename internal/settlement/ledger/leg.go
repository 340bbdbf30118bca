package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	noRefusal = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	// nameSeparator occurs in no valid name.
	nameSeparator = "\x00"

	// These bits of leg.reason mark the parties whose suspension refused the leg. Fields would enlarge every leg.
	reasonPayerSuspended uint8 = 1 << 6
	reasonPayeeSuspended uint8 = 1 << 7
)

// leg is one hop of a swap on this ledger. Its transitions are:
//
//	QUEUED   -> RESERVED, LOCKED or REFUSED
//	RESERVED -> LOCKED or RELEASED
//	LOCKED   -> CLAIMED or REFUNDED
type leg struct {
	lockedAtMS, releasedAtMS int64
	waitUntilMS              int64
	queueSequence            uint64
	// awaitedLedgers is non-empty while the leg is OVERDUE.
	awaitedLedgers wire.LedgerSet
	swap, next     int32
	// payer and payee are compact.None if either has no account. Then names has both, joined by nameSeparator.
	payer, payee int32
	// pair is an index in the payer's partition. It is valid while the leg is RESERVED or LOCKED.
	pair  int32
	names compact.Text
	// allocations is described in allocation.go. It is empty until a pair leg is granted.
	allocations                                    compact.Text
	allocationCount, legIndex, state, reason       uint8
	isSetOff, isPairLeg, awaitsPayer, locksOnGrant bool
}

func (g *leg) getState() pb.LegState { return pb.LegState(g.state) }

// getBit returns the leg's bit in a set of its swap's legs.
func (g *leg) getBit() uint8 { return 1 << (g.legIndex % swap.MaxHops) }

func (g *leg) getReason() pb.RefusalReason {
	return pb.RefusalReason(g.reason &^ (reasonPayerSuspended | reasonPayeeSuspended))
}

func (g *leg) markSuspendedParties(isPayerSuspended, isPayeeSuspended bool) {
	if isPayerSuspended {
		g.reason |= reasonPayerSuspended
	}
	if isPayeeSuspended {
		g.reason |= reasonPayeeSuspended
	}
}

// isGranted reports whether the leg holds its funds and obligations.
func (g *leg) isGranted() bool { return g.getState() == pb.LegReserved || g.getState() == pb.LegLocked }

// getCash returns the funds that the leg takes from its payer.
func (g *leg) getCash(state *swapState) int64 {
	if g.isSetOff {
		return 0
	}
	return state.amount
}

func (g *leg) buildStatus() *pb.LegStatus {
	return &pb.LegStatus{
		LegIndex:       uint32(g.legIndex),
		State:          g.getState(),
		Reason:         g.getReason(),
		AwaitsPayer:    g.awaitsPayer,
		LockedAtMs:     g.lockedAtMS,
		ReleasedAtMs:   g.releasedAtMS,
		AwaitedLedgers: g.awaitedLedgers.ListLedgers(),
		PayerSuspended: g.reason&reasonPayerSuspended != 0,
		PayeeSuspended: g.reason&reasonPayeeSuspended != 0,
	}
}

// fillFlatState is fillFlatStatus without allocations.
func (g *leg) fillFlatState(status *wire.LegStatus) {
	status.State, status.Reason, status.LegIndex = g.getState(), g.getReason(), g.legIndex
	status.AwaitsPayer, status.AwaitedLedgers, status.Allocations = g.awaitsPayer, g.awaitedLedgers, nil
}

// fillFlatStatus overwrites status, which is valid until the next change of the leg.
func (l *Ledger) fillFlatStatus(status *wire.LegStatus, source *leg) {
	source.fillFlatState(status)
	if source.isPairLeg && source.isGranted() {
		status.Allocations = l.getAllocations(source)
	}
}

// setParties sets the accounts of a new leg from valid names. prepared has their numbers, or compact.None.
func (l *Ledger) setParties(target *leg, payer, payee string, prepared *[sideCount]int32) {
	target.payer = l.accounts.completeNumber(prepared[sideDebtor], payer)
	target.payee = l.accounts.completeNumber(prepared[sideCreditor], payee)
	if target.payer == compact.None || target.payee == compact.None {
		target.payer, target.payee = compact.None, compact.None
		target.names = l.swaps.texts.AddString(payer + nameSeparator + payee)
	}
}

// setLegState is the only function in which a leg changes state. It maintains the
// counts, the swap's timer and the notices; callers move the funds.
func (l *Ledger) setLegState(state *swapState, target *leg, legState pb.LegState) {
	owner := l.swaps.getSubmission(state)
	if swap.IsOpen(target.getState()) {
		l.totals.legCounts[target.state]--
		owner.openLegCount--
	}
	if target.getState() == pb.LegQueued {
		l.queues[target.payer].queuedCash.Add(-target.getCash(state))
		l.scheduleRecheck(target.payer)
	}
	l.totals.legCounts[legState]++
	if swap.IsOpen(legState) {
		owner.openLegCount++
	} else {
		target.releasedAtMS = l.timeMS
		l.setAwaitedLedgers(target, 0)
		l.markForArchiving(owner)
	}
	state.moveLeg(target, legState)
	target.awaitsPayer = legState == pb.LegReserved && l.getAccount(target.payer).selfLocking
	owner.isChanged = true
	l.updateTimer(state)
	if l.notify {
		l.addNotice(state, target)
	}
}

func (l *Ledger) setAwaitedLedgers(target *leg, ledgers wire.LedgerSet) {
	if target.awaitedLedgers != 0 {
		l.totals.overdueLegCount--
	}
	if ledgers != 0 {
		l.totals.overdueLegCount++
	}
	target.awaitedLedgers = ledgers
}

// releaseLeg ends an open leg without payment, and does nothing to another.
func (l *Ledger) releaseLeg(state *swapState, target *leg, reason pb.RefusalReason, cause pb.ReleaseCause) {
	previousState, cash := target.getState(), target.getCash(state)
	switch previousState {
	case pb.LegQueued:
		l.refuseLeg(state, target, reason)
		return
	case pb.LegReserved:
		l.changeFunds(target.payer, fundsChange{reserved: -cash})
		target.reason = uint8(reason)
		l.setLegState(state, target, pb.LegReleased)
	case pb.LegLocked:
		l.changeFunds(target.payer, fundsChange{balance: cash, escrowed: -cash})
		l.setLegState(state, target, pb.LegRefunded)
	default:
		return
	}
	l.moveAllocations(target, moveRelease)
	l.emitLeg(state, target, legTransition{previousState: previousState, cause: cause})
}

func (l *Ledger) refuseLeg(state *swapState, target *leg, reason pb.RefusalReason) {
	target.reason = uint8(reason)
	// A leg that inherits the reason from its submission's marker may have a party without an account.
	hasAccounts := target.payer != compact.None
	if reason == pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED && hasAccounts &&
		l.version >= machine.VersionSuspensionEvents {
		target.markSuspendedParties(l.accounts.records.Get(target.payer).suspended,
			l.accounts.records.Get(target.payee).suspended)
	}
	l.setLegState(state, target, pb.LegRefused)
}

// addNotice tells the coordinators of a transition that they did not ask for.
func (l *Ledger) addNotice(state *swapState, source *leg) {
	notice := wire.Notice{Hashlock: state.hashlock}
	l.fillFlatStatus(&notice.Status, source)
	l.notices = wire.AppendNotice(l.notices, &notice)
}
