package ledger

import (
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordBuffers are reused for the frequent journal records.
type recordBuffers struct {
	change journal.ObligationChange
	leg    journal.Leg
}

func (l *Ledger) emitAccountOpened(number int32) {
	l.journal.AddAccountOpened(l.accounts.getName(number))
}

func (l *Ledger) emitAccount(number int32) {
	described := l.accounts.records.Get(number).buildJournalAccount(number)
	l.journal.AddAccount(&described)
}

func (l *Ledger) emitPaused() { l.journal.AddPaused(l.paused) }

// fillJournalObligation overwrites target, whose ID then aliases the ledger's memory.
func (l *Ledger) fillJournalObligation(target *journal.Obligation, source *obligation) {
	target.ID, target.PreviousPaymentCursor = l.obligations.getID(source), source.lastPaymentCursor
	target.Amount, target.Pending, target.Settled = source.amount, source.pending, source.settled
	target.IsClosed, target.CancelRequested = source.hasFlag(flagClosed), source.hasFlag(flagCancelRequested)
	target.Sequence, target.Cancelled = source.sequence, source.cancelled
	target.PostedAmount, target.PostedAtMS = source.postedAmount, source.postedAtMS
}

func (l *Ledger) emitObligation(action pb.ObligationAction, index int32, nettableChange int64, operator string) {
	change, source := &l.records.change, l.obligations.records.Get(index)
	change.Debtor, change.Creditor = uint32(source.debtor), uint32(source.creditor)
	change.Action, change.NettableChange, change.Operator = action, nettableChange, operator
	l.fillJournalObligation(&change.Obligation, source)
	l.journal.AddObligation(change)
}

func (l *Ledger) emitTransfer(command *pb.TransferCommand, payer, payee int32) {
	l.journal.AddTransfer(&journal.Transfer{
		Payer: uint32(payer), Payee: uint32(payee), RequestID: command.RequestId, Amount: command.Amount,
		PayerBalance: l.accounts.records.Get(payer).balance, PayeeBalance: l.accounts.records.Get(payee).balance,
	})
}

// legTransition holds what a record reports besides the leg's new state.
type legTransition struct {
	// previousState is UNSPECIFIED if the leg has just been granted.
	previousState pb.LegState
	cause         pb.ReleaseCause
	credited      int64
	// nettableChange is the change of the nettable amount of the leg's pair.
	nettableChange int64
	// secret is nil unless the leg is CLAIMED.
	secret *wire.Hash
}

// emitLeg also links a claim into the chain of each of its obligations' payments.
func (l *Ledger) emitLeg(state *swapState, source *leg, transition legTransition) {
	record, payer := &l.records.leg, l.accounts.records.Get(source.payer)
	record.Payer, record.Payee = uint32(source.payer), uint32(source.payee)
	record.Terms = state.buildTerms(l.swaps.getSubmissionID(state))
	record.State, record.PreviousState, record.Cause = source.getState(), transition.previousState, transition.cause
	record.Reason, record.LegIndex, record.SetOff = pb.RefusalReason(source.reason), source.legIndex, source.isSetOff
	record.AwaitsPayer, record.AwaitedLedgers, record.LockedAtMS = source.awaitsPayer, source.awaitedLedgers, source.lockedAtMS
	record.PayerBalance, record.PayerReserved = payer.balance, payer.reserved
	record.PayeeBalance, record.IsCredited = l.accounts.records.Get(source.payee).balance, transition.credited > 0
	record.NettableChange, record.Allocations = transition.nettableChange, record.Allocations[:0]
	if transition.secret != nil {
		record.Secret = *transition.secret
	}
	for index, amount := range l.listParts(source) {
		record.Allocations = append(record.Allocations, journal.Allocation{Amount: amount})
		paid := l.getObligation(index)
		l.fillJournalObligation(&record.Allocations[len(record.Allocations)-1].Obligation, paid)
		if transition.secret != nil {
			paid.lastPaymentCursor = l.cursor
		}
	}
	l.journal.AddLeg(record)
}
