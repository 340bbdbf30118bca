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

// fillJournalObligation overwrites target, whose strings then alias the ledger's memory.
func (l *Ledger) fillJournalObligation(target *journal.Obligation, source *obligation) {
	source.fillRecord(target, l.obligations.texts.Get(source.text))
}

// fillRecord overwrites target, whose strings then alias text.
func (o *obligation) fillRecord(target *journal.Obligation, text []byte) {
	if target.ID, target.Attributes = o.getID(text), (wire.Attributes{}); len(text) > idOffset+int(o.idLength) {
		target.Attributes = o.getAttributes(text)
	}
	target.IsHeldByDebtor, target.IsHeldByCreditor = o.hasFlag(flagHeldByDebtor), o.hasFlag(flagHeldByCreditor)
	target.PreviousPaymentCursor = o.lastPaymentCursor
	target.Amount, target.Pending, target.Settled = o.amount, o.pending, o.settled
	target.IsClosed, target.CancelRequested = o.hasFlag(flagClosed), o.hasFlag(flagCancelRequested)
	target.Sequence, target.Cancelled = o.sequence, o.cancelled
	target.PostedAmount, target.PostedAtMS = o.postedAmount, o.postedAtMS
}

// obligationChange holds what a record reports besides the obligation's new state.
type obligationChange struct {
	// action is UNSPECIFIED for a change that has no public event.
	action pb.ObligationAction
	// nettableChange is the change of the nettable amount of the obligation's pair.
	nettableChange int64
	operator       string
	// paid is the amount of a direct payment.
	paid int64
}

// emitObligation also links a direct payment into the chain of the obligation's payments.
func (l *Ledger) emitObligation(index int32, change obligationChange) {
	record, source := &l.records.change, l.getObligation(index)
	record.Debtor, record.Creditor, record.Action = uint32(source.debtor), uint32(source.creditor), change.action
	record.NettableChange, record.Operator, record.Paid = change.nettableChange, change.operator, change.paid
	l.fillJournalObligation(&record.Obligation, source)
	l.journal.AddObligation(record)
	if change.paid > 0 {
		source.lastPaymentCursor = l.cursor
	}
}

func (l *Ledger) emitTransfer(source transfer) {
	payer, payee := source.payer, source.payee
	l.journal.AddTransfer(&journal.Transfer{
		Payer: uint32(payer), Payee: uint32(payee), Amount: source.amount,
		RequestID: source.requestID, ObligationID: source.obligationID,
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
	state.fillTerms(&record.Terms, l.swaps.getSubmissionID(state))
	record.State, record.PreviousState, record.Cause = source.getState(), transition.previousState, transition.cause
	record.Reason, record.LegIndex, record.SetOff = pb.RefusalReason(source.reason), source.legIndex, source.isSetOff
	record.AwaitsPayer, record.AwaitedLedgers = source.awaitsPayer, source.awaitedLedgers
	record.LockedAtMS = source.lockedAtMS
	record.PayerBalance, record.PayerReserved = payer.balance, payer.reserved
	record.PayeeBalance, record.IsCredited = l.accounts.records.Get(source.payee).balance, transition.credited > 0
	record.NettableChange, record.Allocations = transition.nettableChange, record.Allocations[:0]
	if transition.secret != nil {
		record.Secret = *transition.secret
	}
	for index, amount := range l.listParts(source) {
		allocation := extendList(&record.Allocations)
		allocation.Amount = amount
		l.fillJournalObligation(&allocation.Obligation, l.obligations.records.Get(index))
		if transition.secret != nil {
			l.getObligation(index).lastPaymentCursor = l.cursor
		}
	}
	l.journal.AddLeg(record)
}
