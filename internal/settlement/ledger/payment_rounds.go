package ledger

import (
	"fmt"
	"strconv"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// paymentBook is the clearing.Book of a close or of the intraday payments. It has what a cycle could have taken:
// nothing that is held, reserved or not yet due, and nothing for a suspended party or a debtor without a mandate.
type paymentBook struct {
	ledger          *Ledger
	kind            debts.IndexKind
	filter          debts.DueFilter
	actor           wire.Actor
	requestIDPrefix string
	// paymentCount covers all rounds of the book, which serves one entry. It numbers the request IDs.
	paymentCount int
}

// isPayableBy reports whether the ledger may pay the debts of debtor without its request.
func isPayableBy(debtor *accounts.Account) bool {
	return !debtor.IsSuspended() && !debtor.IsSelfLocking()
}

// isPayableTo reports whether the ledger may pay debts to creditor without their debtors' requests.
func isPayableTo(creditor *accounts.Account) bool { return !creditor.IsSuspended() }

func (b *paymentBook) GetFreeFunds(number int32) int64 {
	return b.ledger.accounts.GetAccount(number).GetFreeFunds()
}

func (b *paymentBook) FindNextDebt(debtor int32, afterRank uint64) (clearing.Debt, bool) {
	l := b.ledger
	if !isPayableBy(l.accounts.GetAccount(debtor)) {
		return clearing.Debt{}, false
	}
	partition := l.getDebts(debtor)
	// The setting is no part of the filter, because each change of it would then rebuild the debtor's queue.
	isUrgentOnly := b.kind == debts.IndexIntraday && !l.accounts.GetSettings(debtor).GetIntradayPayments()
	index := partition.FindNextDue(b.kind, debtor, afterRank, isUrgentOnly, b.filter)
	if index == compact.None {
		return clearing.Debt{}, false
	}
	found := partition.GetObligation(index)
	if b.kind == debts.IndexIntraday && l.awaitsClose(found) {
		return clearing.Debt{}, false
	}
	source := found.GetRecord()
	debt := describeDebt(source)
	debt.Index = index
	if b.kind == debts.IndexIntraday && !source.IsUrgent() {
		debt.KeptFunds = l.accounts.GetCashReserve(debtor)
	}
	return debt, true
}

func describeDebt(source *debts.Obligation) clearing.Debt {
	return clearing.Debt{
		Debtor: source.GetDebtor(), Creditor: source.GetCreditor(), Sequence: source.GetRank(), Amount: source.GetFreeAmount(),
	}
}

// payRound runs at the end of an entry, without workers. pending has the accounts whose funds or controls have
// changed, and afterwards those that need a further round.
func (b *paymentBook) payRound(pending *clearing.AccountSet, maxDebtCount int) {
	l := b.ledger
	if l.debts.TakeChangedDebtors(b.kind, pending); pending.IsEmpty() {
		return
	}
	payments := clearing.ComputeRound(b, pending, maxDebtCount)
	// The round has accounted for the changes that its payments make.
	remaining := pending.CloneTrimmed()
	b.applyPayments(payments)
	l.debts.TakeChangedDebtors(b.kind, pending)
	*pending = remaining
	l.finishStep()
	l.removeClosedObligations()
}

// applyPayments records each payment as a direct one. Their IDs are not stored, because no client repeats them.
func (b *paymentBook) applyPayments(payments []clearing.Payment) {
	if len(payments) == 0 {
		return
	}
	l := b.ledger
	for _, payment := range payments {
		l.markDeadlineBeforeChange(l.getDebts(payment.Debt.Debtor).GetObligation(payment.Debt.Index))
	}
	l.setActor(b.actor)
	defer l.setActor(wire.Actor{})
	requestIDPrefix := fmt.Sprintf("%s-%d-%d-", b.requestIDPrefix, l.config.ID, l.cursor)
	for _, payment := range payments {
		l.applyPayment(l.getDebts(payment.Debt.Debtor).GetObligation(payment.Debt.Index), directPayment{
			requestID: requestIDPrefix + strconv.Itoa(b.paymentCount), operator: b.actor.Subject,
			amount: payment.Amount, isSetOff: payment.IsSetOff,
		})
		b.paymentCount++
	}
}

// markPending makes the next round of each kind read the account with number.
func (l *Ledger) markPending(number int32) {
	if l.payments != nil {
		l.payments.pending.AddAccount(number)
	}
	if l.intraday.debtors.HasAccount(number) {
		l.intraday.pending.AddAccount(number)
	}
}

// noteChangedControls follows a change of an account's controls, which decide whether rounds pay its debts and claims.
func (l *Ledger) noteChangedControls(number int32, isSuspensionChanged bool) {
	l.markPending(number)
	if !isSuspensionChanged || l.payments == nil && l.intraday.debtors == nil {
		return
	}
	for partition := range int32(debts.PartitionCount) {
		l.getDebts(partition).InvalidateCreditor(number, isPayableTo(l.accounts.GetAccount(number)))
	}
}
