package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const noRefusal = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED

// fillFlatStatus overwrites status, which is valid until the next change of the leg.
func (l *Ledger) fillFlatStatus(status *wire.LegStatus, source *swaps.Leg) {
	source.FillFlatState(status)
	if source.IsPairLeg && source.IsGranted() {
		status.Allocations = l.getAllocations(source)
	}
}

// setParties sets the accounts of a new leg from valid names. prepared has their numbers, or compact.None.
func (l *Ledger) setParties(target *swaps.Leg, payer, payee string, prepared *[debts.SideCount]int32) {
	target.Payer = l.accounts.CompleteNumber(prepared[debts.SideDebtor], payer)
	target.Payee = l.accounts.CompleteNumber(prepared[debts.SideCreditor], payee)
	if target.Payer == compact.None || target.Payee == compact.None {
		l.swaps.SetPartyNames(target, payer, payee)
	}
}

// setLegState is the only function in which a leg changes state. It maintains the
// counts, the swap's timer and the notices; callers move the funds.
func (l *Ledger) setLegState(state *swaps.Swap, target *swaps.Leg, legState pb.LegState) {
	owner := l.swaps.GetSubmission(state)
	if swap.IsOpen(target.GetState()) {
		l.totals.legCounts[target.State]--
		owner.OpenLegCount--
	}
	if target.GetState() == pb.LegQueued {
		l.queues[target.Payer].queuedCash.Add(-target.GetCash(state))
		l.scheduleRecheck(target.Payer)
	}
	l.totals.legCounts[legState]++
	if swap.IsOpen(legState) {
		owner.OpenLegCount++
	} else {
		target.ReleasedAtMS = l.timeMS
		l.setAwaitedLedgers(target, 0)
		l.markForArchiving(owner)
	}
	state.MoveLeg(target, legState)
	target.AwaitsPayer = legState == pb.LegReserved && l.accounts.GetAccount(target.Payer).IsSelfLocking() && !target.IsCashLeg()
	owner.IsChanged = true
	l.updateTimer(state)
	if l.notify {
		l.addNotice(state, target)
	}
}

func (l *Ledger) setAwaitedLedgers(target *swaps.Leg, ledgers wire.LedgerSet) {
	if target.AwaitedLedgers != 0 {
		l.totals.overdueLegCount--
	}
	if ledgers != 0 {
		l.totals.overdueLegCount++
	}
	target.AwaitedLedgers = ledgers
}

// releaseLeg ends an open leg without payment, and does nothing to another.
func (l *Ledger) releaseLeg(state *swaps.Swap, target *swaps.Leg, reason pb.RefusalReason, cause pb.ReleaseCause) {
	previousState, cash := target.GetState(), target.GetCash(state)
	switch previousState {
	case pb.LegQueued:
		l.refuseLeg(state, target, reason)
		return
	case pb.LegReserved:
		l.changeFunds(target.Payer, accounts.Funds{Reserved: -cash})
		target.Reason = uint8(reason)
		l.setLegState(state, target, pb.LegReleased)
	case pb.LegLocked:
		l.changeFunds(target.Payer, accounts.Funds{Balance: cash, Escrowed: -cash})
		l.setLegState(state, target, pb.LegRefunded)
	default:
		return
	}
	l.moveAllocations(target, debts.MoveRelease)
	l.emitLeg(state, target, legTransition{previousState: previousState, cause: cause})
}

func (l *Ledger) refuseLeg(state *swaps.Swap, target *swaps.Leg, reason pb.RefusalReason) {
	target.Reason = uint8(reason)
	// A leg that inherits the reason from its submission's marker may have a party without an account.
	hasAccounts := target.Payer != compact.None
	if reason == pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED && hasAccounts &&
		l.version >= machine.VersionSuspensionEvents {
		target.MarkSuspendedParties(l.accounts.GetAccount(target.Payer).IsSuspended(),
			l.accounts.GetAccount(target.Payee).IsSuspended())
	}
	l.setLegState(state, target, pb.LegRefused)
}

// addNotice tells the coordinators of a transition that they did not ask for.
func (l *Ledger) addNotice(state *swaps.Swap, source *swaps.Leg) {
	notice := wire.Notice{Hashlock: state.Hashlock}
	l.fillFlatStatus(&notice.Status, source)
	l.notices = wire.AppendNotice(l.notices, &notice)
}
