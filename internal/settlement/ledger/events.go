package ledger

import (
	"strings"

	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (l *Ledger) emitAccountOpened(number int32) {
	name := l.accounts.GetName(number)
	l.records.addCall(func(writer *journal.Writer) { writer.AddAccountOpened(name) })
}

// emitAccount takes journal.Account.IsResumed.
func (l *Ledger) emitAccount(number int32, isResumed bool) {
	described := l.accounts.BuildJournalAccount(number)
	described.IsResumed = isResumed
	l.emitDescribedAccount(&described)
}

func (l *Ledger) emitDescribedAccount(described *journal.Account) {
	l.records.addCall(func(writer *journal.Writer) { writer.AddAccount(described) })
}

func (l *Ledger) emitPaused() {
	isPaused := l.paused
	l.records.addCall(func(writer *journal.Writer) { writer.AddPaused(isPaused) })
}

// emitEvent adds event, of which only Kind is set, to the streams and histories of two accounts. They are equal for an
// event of one member, and compact.None for one of the whole ledger. pb.LedgerEvent.GetParties must name the same.
func (l *Ledger) emitEvent(firstParty, secondParty int32, event *pb.LedgerEvent) {
	encoded := pb.Encode(event)
	l.records.addCall(func(writer *journal.Writer) { writer.AddEvent(uint32(firstParty), uint32(secondParty), encoded) })
}

// emitRequest takes a command that does not change afterwards.
func (l *Ledger) emitRequest(command *pb.LedgerCommand) {
	l.records.addCall(func(writer *journal.Writer) { writer.AddRequest(command) })
}

func (l *Ledger) setActor(actor wire.Actor) {
	l.actor = actor
	l.records.addCall(func(writer *journal.Writer) { writer.SetActor(actor) })
}

// describeActor returns the current actor, as a message that stays valid.
func (l *Ledger) describeActor() *pb.Actor {
	role, tokenID := l.actor.GetToken()
	return &pb.Actor{Subject: strings.Clone(l.actor.Subject), TokenId: strings.Clone(tokenID), Role: role}
}

func (l *Ledger) emitTransfer(source transfer) {
	payer, payee := source.payer, source.payee
	record := &journal.Transfer{
		Payer: uint32(payer), Payee: uint32(payee), Amount: source.amount,
		RequestID: source.requestID, ObligationID: source.obligationID, SetOff: source.isSetOff, IsReturn: source.isReturn,
		PayerBalance: l.accounts.GetAccount(payer).GetBalance(), PayeeBalance: l.accounts.GetAccount(payee).GetBalance(),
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
func (l *Ledger) emitLeg(state *swaps.Swap, source *swaps.Leg, transition legTransition) {
	if source.IsCashLeg() {
		l.emitCashLeg(state, source, transition)
		return
	}
	record := l.records.startLeg(&l.prefetcher)
	l.fillLegRecord(record, state, source, transition, l.records.keepString(l.swaps.GetSubmissionID(state)))
	l.records.finishLeg(source.Payer)
}

// fillLegRecord overwrites all but what a debts.MoveResult has.
func (l *Ledger) fillLegRecord(record *journal.Leg, state *swaps.Swap, source *swaps.Leg, transition legTransition, submissionID string) {
	payer := l.accounts.GetAccount(source.Payer)
	record.Payer, record.Payee = uint32(source.Payer), uint32(source.Payee)
	state.FillTerms(&record.Terms, submissionID)
	record.State, record.PreviousState, record.Cause = source.GetState(), transition.previousState, transition.cause
	record.Reason, record.LegIndex, record.SetOff = pb.RefusalReason(source.Reason), source.LegIndex, source.IsSetOff
	record.AwaitsPayer, record.AwaitedLedgers = source.AwaitsPayer, source.AwaitedLedgers
	record.LockedAtMS = source.LockedAtMS
	record.PayerBalance, record.PayerReserved = payer.GetBalance(), payer.GetReserved()
	record.PayeeBalance, record.IsCredited = l.accounts.GetAccount(source.Payee).GetBalance(), transition.credited > 0
	if transition.secret != nil {
		record.Secret = *transition.secret
	}
}
