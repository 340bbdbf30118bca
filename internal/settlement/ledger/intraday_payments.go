package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Every entry ends with a round of the close's algorithm, over the urgent debts and the debts of the accounts that have
// opted in. So funds reach an urgent debt before a finder hears of them. See journal/decisions/intraday-payments.md.

// intradayDebtCount debts take a round about 50 ms. It may also pay as many as its entry has posted. Only tests change it.
var intradayDebtCount = 10_000

const (
	// A spent budget is whole again after budgetPeriodMS, so a backlog of payments takes about half of the ledger's time.
	budgetPeriodMS = 100
	// Each round has at least intradayDebtCount / minBudgetDivisor.
	minBudgetDivisor = 50
)

// roundBudget is the ledger time at which a round may pay intradayDebtCount debts again. A budget for each entry would
// let one deposit put a whole round into every entry of a commit delay.
type roundBudget int64

func (b roundBudget) getDebtCount(timeMS int64) int {
	spentCount := int(max(int64(b)-timeMS, 0)) * intradayDebtCount / budgetPeriodMS
	return max(intradayDebtCount-spentCount, intradayDebtCount/minBudgetDivisor, 1)
}

func (b *roundBudget) chargePayments(timeMS int64, paymentCount int) {
	if spentMS := int64(paymentCount * budgetPeriodMS / intradayDebtCount); spentMS > 0 {
		*b = roundBudget(min(max(int64(*b), timeMS)+spentMS, timeMS+budgetPeriodMS))
	}
}

// intradayPayments is the state of those rounds. pb.IntradayPayments documents the fields.
type intradayPayments struct {
	// debtors is nil until it has an account. pending lacks the changedDebtors of the partitions' indexes.
	debtors, urgentDebtors, pending clearing.AccountSet
	// budget is charged with the payments of urgentBudget too.
	urgentBudget, budget roundBudget
}

// addIntradayDebtor follows each opt-in of an account, and precedes its first urgent debt.
func (l *Ledger) addIntradayDebtor(number int32) {
	l.getDebts(number).AddIntradayDebtor(number)
	l.intraday.debtors.AddAccount(number)
	l.intraday.pending.AddAccount(number)
}

// noteUrgency precedes the acceptance of a post.
func (l *Ledger) noteUrgency(debtor int32, post *wire.Post) {
	if post.Attributes.Extension.DecodeFields().GetUrgent() && !l.intraday.urgentDebtors.HasAccount(debtor) {
		l.intraday.urgentDebtors.AddAccount(debtor)
		l.addIntradayDebtor(debtor)
	}
}

// noteChangedSettings takes the account's earlier settings, which may be nil.
func (l *Ledger) noteChangedSettings(number int32, previous *pb.AccountSettings) {
	if l.accounts.GetSettings(number).GetIntradayPayments() && !previous.GetIntradayPayments() {
		l.addIntradayDebtor(number)
	}
	l.markPending(number)
}

// isPaidIntraday reports whether a round may pay the debt of post as soon as it is due.
func (l *Ledger) isPaidIntraday(post *wire.Post) bool {
	if isUrgent := post.Attributes.Extension.DecodeFields().GetUrgent(); isUrgent || l.intraday.debtors == nil {
		return isUrgent
	}
	debtor := l.accounts.FindNumber(post.Debtor)
	return debtor != compact.None && l.accounts.GetSettings(debtor).GetIntradayPayments()
}

func newIntradayBook(l *Ledger) *paymentBook {
	return &paymentBook{
		ledger: l, kind: debts.IndexIntraday, requestIDPrefix: "intraday",
		actor: wire.NewActor(pb.ActorRole_ACTOR_ROLE_LEDGER, swap.IntradayOperator, ""),
		filter: func(candidate debts.Ref) bool {
			return isPayableTo(l.accounts.GetAccount(candidate.GetRecord().GetCreditor()))
		},
	}
}

// hasPayableUrgentDebt reports whether a round will spend the free funds of payer on an urgent debt.
func (l *Ledger) hasPayableUrgentDebt(payer int32) bool {
	if l.version < machine.VersionUrgentFirst || !l.intraday.urgentDebtors.HasAccount(payer) {
		return false
	}
	first, isFound := newIntradayBook(l).FindNextDebt(payer, 0)
	return isFound && l.getDebts(payer).GetObligation(first.Index).GetRecord().IsUrgent()
}

// runIntradayRound runs at the end of each entry, without workers and after removeClosedObligations. Unlike a close,
// it does not wait for the release of deferred debts, which can take many seconds.
func (l *Ledger) runIntradayRound() {
	if l.intraday.debtors == nil || l.paused || l.awaitsCompletion {
		return
	}
	book := newIntradayBook(l)
	// A round starts from the lowest account numbers, so a backlog could otherwise delay an urgent debt without a limit.
	pending := &l.intraday.pending
	l.debts.TakeChangedDebtors(book.kind, pending)
	urgent := pending.ExtractSet(l.intraday.urgentDebtors)
	state, postCount := &l.intraday, l.debts.GetEntryPostCount()
	book.payRound(&urgent, min(state.urgentBudget.getDebtCount(l.timeMS)+postCount, intradayDebtCount))
	urgentCount := book.paymentCount
	pending.AddSet(urgent)
	book.payRound(pending, max(state.budget.getDebtCount(l.timeMS)-urgentCount, 1)+postCount)
	if l.version >= machine.VersionPacedIntradayRounds {
		state.urgentBudget.chargePayments(l.timeMS, urgentCount-postCount)
		state.budget.chargePayments(l.timeMS, book.paymentCount-postCount)
	}
	l.totals.intradayPaymentCount += uint64(book.paymentCount)
}

// encodeIntradayPayments returns nil if no account has had such payments.
func (l *Ledger) encodeIntradayPayments() *pb.IntradayPayments {
	if l.intraday.debtors == nil {
		return nil
	}
	pending := l.intraday.pending.CloneTrimmed()
	l.debts.AddChangedDebtors(debts.IndexIntraday, &pending)
	return &pb.IntradayPayments{
		Debtors: l.intraday.debtors.CloneTrimmed(), UrgentDebtors: l.intraday.urgentDebtors.CloneTrimmed(),
		PendingAccounts:         pending.CloneTrimmed(),
		UrgentBudgetRenewedAtMs: int64(l.intraday.urgentBudget), BudgetRenewedAtMs: int64(l.intraday.budget),
	}
}

// loadIntradayPayments follows the loading of every account and obligation. message may be nil.
func (l *Ledger) loadIntradayPayments(message *pb.IntradayPayments) {
	l.intraday = intradayPayments{
		debtors: message.GetDebtors(), urgentDebtors: message.GetUrgentDebtors(), pending: message.GetPendingAccounts(),
		urgentBudget: roundBudget(message.GetUrgentBudgetRenewedAtMs()), budget: roundBudget(message.GetBudgetRenewedAtMs()),
	}
	for number := range int32(l.accounts.GetCount()) {
		if l.intraday.debtors.HasAccount(number) {
			l.getDebts(number).AddIntradayDebtor(number)
		}
	}
}
