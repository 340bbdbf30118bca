package ledger

import (
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (l *Ledger) emitAccountOpened(number int32) {
	name := l.accounts.getName(number)
	l.records.addCall(func(writer *journal.Writer) { writer.AddAccountOpened(name) })
}

// emitAccount takes journal.Account.IsResumed.
func (l *Ledger) emitAccount(number int32, isResumed bool) {
	described := l.accounts.records.Get(number).buildJournalAccount(number)
	described.IsResumed = isResumed
	l.records.addCall(func(writer *journal.Writer) { writer.AddAccount(&described) })
}

func (l *Ledger) emitPaused() {
	isPaused := l.paused
	l.records.addCall(func(writer *journal.Writer) { writer.AddPaused(isPaused) })
}

// emitRequest takes a command that does not change afterwards.
func (l *Ledger) emitRequest(command *pb.LedgerCommand) {
	l.records.addCall(func(writer *journal.Writer) { writer.AddRequest(command) })
}

func (l *Ledger) setActor(actor wire.Actor) {
	l.actor = actor
	l.records.addCall(func(writer *journal.Writer) { writer.SetActor(actor) })
}

// fillRecord overwrites target, whose strings then alias text. Unless isComplete, it leaves out the fields that a leg's
// record stores only for a closed obligation.
func (o *obligation) fillRecord(target *journal.Obligation, text []byte, isComplete bool) {
	target.ID, target.PreviousPaymentCursor, target.IsClosed = o.getID(text), o.lastPaymentCursor, o.hasFlag(flagClosed)
	target.Amount, target.Pending, target.Settled = o.amount, o.pending, o.settled
	if !isComplete {
		return
	}
	target.Attributes = wire.Attributes{}
	if len(text) > idOffset+int(o.idLength) {
		target.Attributes = o.getAttributes(text)
	}
	target.IsHeldByDebtor, target.IsHeldByCreditor = o.hasFlag(flagHeldByDebtor), o.hasFlag(flagHeldByCreditor)
	target.Sequence, target.Cancelled, target.CancelRequested = o.sequence, o.cancelled, o.hasFlag(flagCancelRequested)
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
func (l *Ledger) emitObligation(changed obligationRef, change obligationChange) {
	source := changed.modifyRecord()
	changed.debts.addChange(source, change)
	l.records.addChange(source.debtor)
	if change.paid > 0 {
		source.lastPaymentCursor = l.cursor
	}
}

func (l *Ledger) emitTransfer(source transfer) {
	payer, payee := source.payer, source.payee
	record := &journal.Transfer{
		Payer: uint32(payer), Payee: uint32(payee), Amount: source.amount,
		RequestID: source.requestID, ObligationID: source.obligationID, SetOff: source.isSetOff,
		PayerBalance: l.accounts.records.Get(payer).balance, PayeeBalance: l.accounts.records.Get(payee).balance,
	}
	l.records.addCall(func(writer *journal.Writer) { writer.AddTransfer(record) })
}

// legTransition holds what a record reports besides the leg's new state.
type legTransition struct {
	// previousState is UNSPECIFIED if the leg has just been granted.
	previousState pb.LegState
	cause         pb.ReleaseCause
	credited      int64
	// secret is nil unless the leg is CLAIMED.
	secret *wire.Hash
}

// emitLeg follows moveAllocations or reserveDebts for source.
func (l *Ledger) emitLeg(state *swapState, source *leg, transition legTransition) {
	record, payer := l.records.startLeg(&l.prefetcher), l.accounts.records.Get(source.payer)
	record.Payer, record.Payee = uint32(source.payer), uint32(source.payee)
	state.fillTerms(&record.Terms, l.records.keepString(l.swaps.getSubmissionID(state)))
	record.State, record.PreviousState, record.Cause = source.getState(), transition.previousState, transition.cause
	record.Reason, record.LegIndex, record.SetOff = pb.RefusalReason(source.reason), source.legIndex, source.isSetOff
	record.AwaitsPayer, record.AwaitedLedgers = source.awaitsPayer, source.awaitedLedgers
	record.LockedAtMS = source.lockedAtMS
	record.PayerBalance, record.PayerReserved = payer.balance, payer.reserved
	record.PayeeBalance, record.IsCredited = l.accounts.records.Get(source.payee).balance, transition.credited > 0
	if transition.secret != nil {
		record.Secret = *transition.secret
	}
	l.records.finishLeg(source.payer)
}
