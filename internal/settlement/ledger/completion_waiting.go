package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A lost leg may have been funded by a payment that is lost too. So a ledger that knows its waiting legs admits the
// payments that bring their payers the missing funds, and keeps their funds and debts from every other write.

// waitingPair has no payee for a payment to a waiting leg's payer, whose own payer has lacked the funds.
type waitingPair struct{ payer, payee string }

// waitingLegs is empty unless the ledger awaits its completion, or a paid withdrawal its funds.
type waitingLegs struct {
	// cash is that of pb.WaitingLegs.Pair.
	cash map[waitingPair]int64
	// outgoing and incoming sum the cash of the legs by participant.
	outgoing, incoming map[string]int64
	// isListed is false until the operator's search has listed every waiting leg.
	isListed bool
	// deferredCancellations, deferredHolds and deferredPayments have the debts of such refused writes, for holdCancelledDebts.
	deferredCancellations, deferredHolds, deferredPayments debtSet
}

type debtKey struct{ debtor, id string }

// debtSet is nil while it is empty.
type debtSet map[debtKey]bool

func (s *debtSet) addDebt(debtor, id string) {
	if *s == nil {
		*s = debtSet{}
	}
	(*s)[debtKey{strings.Clone(debtor), strings.Clone(id)}] = true
}

func (s debtSet) listKeys() (keys []*pb.ObligationKey) {
	for key := range s {
		keys = append(keys, &pb.ObligationKey{Debtor: key.debtor, Id: key.id})
	}
	slices.SortFunc(keys, func(left, right *pb.ObligationKey) int {
		return cmp.Or(cmp.Compare(left.Debtor, right.Debtor), cmp.Compare(left.Id, right.Id))
	})
	return keys
}

// checkCancellationAwaited returns a retryable rejection. A cancellation is final, and would overtake a waiting payment
// of its debt, or a leg whose parties are still unknown.
func (l *Ledger) checkCancellationAwaited(debtor, id string) *pb.LedgerResult {
	return l.deferDebtChange(&l.waitingLegs.deferredCancellations, debtor, id)
}

// deferDebtChange returns nil unless the ledger awaits its completion. It then adds the debt to deferred.
func (l *Ledger) deferDebtChange(deferred *debtSet, debtor, id string) *pb.LedgerResult {
	if !l.awaitsCompletion || l.version < machine.VersionWaitingLegs {
		return nil
	}
	deferred.addDebt(debtor, id)
	return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
		"ledger=%d has lost data, and cancels no debt and holds no confirmed one until an operator has completed its lost legs", l.config.ID)
}

// orderAfterDeferredHold takes a debtor's hold or release that would apply to parts. A hold replaces the deferred one. A
// release that would precede it gets a retryable rejection, unless it lifts a hold, which a waiting leg may need.
func (l *Ledger) orderAfterDeferredHold(command *pb.HoldObligationCommand, parts []debts.Ref) *pb.LedgerResult {
	deferred, key := &l.waitingLegs.deferredHolds, debtKey{command.Debtor, command.Id}
	switch isHeld := func(part debts.Ref) bool { return part.GetRecord().HasFlag(debts.FlagHeldByDebtor) }; {
	case !(*deferred)[key]:
	case command.Held:
		if delete(*deferred, key); len(*deferred) == 0 {
			*deferred = nil
		}
	case !slices.ContainsFunc(parts, isHeld):
		return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
			"ledger=%d has lost data, and has deferred a hold of id=%q, which this release must follow", l.config.ID, command.Id)
	}
	return nil
}

// recordDeferredPayment returns result, which is that of command.
func (l *Ledger) recordDeferredPayment(command *pb.PayObligationCommand, result *pb.LedgerResult) *pb.LedgerResult {
	if l.awaitsCompletion && l.version >= machine.VersionWaitingLegs && result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED &&
		len(l.listChangeableParts(command.Debtor, command.Id)) > 0 {
		l.waitingLegs.deferredPayments.addDebt(command.Debtor, command.Id)
	}
	return result
}

// holdCancelledDebts ends a completion. Otherwise a cycle or a close could pay a debt before its cancellation is repeated.
func (l *Ledger) holdCancelledDebts() {
	for _, key := range slices.Concat(l.waitingLegs.deferredCancellations.listKeys(), l.waitingLegs.deferredHolds.listKeys()) {
		for _, part := range l.listChangeableParts(key.Debtor, key.Id) {
			// A confirmed debt's cancellation can succeed only after its payment, and with the creditor's consent to a write-off.
			awaitsPayment := l.waitingLegs.deferredPayments[debtKey{key.Debtor, key.Id}] && getConfirmation(part).GetMinAmount() < part.GetRecord().GetAmount()
			if !part.GetRecord().HasFlag(debts.FlagHeldByDebtor) && (awaitsPayment || l.checkDebtorHold(part) == nil) {
				l.changeObligation(part, debts.Change{
					Action: pb.ObligationAction_OBLIGATION_ACTION_HELD, Operator: completionOperator, SetFlags: debts.FlagHeldByDebtor,
				})
			}
		}
	}
}

// addPairs takes nil too. A new list keeps the waiting payments, because a chain of them is repeated over several runs.
func (w *waitingLegs) addPairs(list *pb.WaitingLegs) {
	if list != nil && w.cash == nil {
		w.cash, w.outgoing, w.incoming = map[waitingPair]int64{}, map[string]int64{}, map[string]int64{}
	}
	for _, key := range list.GetDeferredCancellations() {
		w.deferredCancellations.addDebt(key.Debtor, key.Id)
	}
	for _, key := range list.GetDeferredHolds() {
		w.deferredHolds.addDebt(key.Debtor, key.Id)
	}
	for _, key := range list.GetDeferredPayments() {
		w.deferredPayments.addDebt(key.Debtor, key.Id)
	}
	if list.GetIsFirst() {
		maps.DeleteFunc(w.cash, func(pair waitingPair, _ int64) bool { return pair.payee != "" })
		clear(w.outgoing)
		clear(w.incoming)
	}
	for _, pair := range list.GetPairs() {
		if w.cash[waitingPair{pair.Payer, pair.Payee}] += pair.Cash; pair.Payee != "" {
			w.outgoing[pair.Payer] += pair.Cash
			w.incoming[pair.Payee] += pair.Cash
		}
	}
	w.isListed = list.GetIsLast()
}

// buildMessage returns the argument of addPairs that rebuilds w.
func (w *waitingLegs) buildMessage() *pb.WaitingLegs {
	if w.cash == nil && !w.isListed && w.deferredCancellations == nil && w.deferredHolds == nil && w.deferredPayments == nil {
		return nil
	}
	list := &pb.WaitingLegs{
		IsFirst: true, IsLast: w.isListed, DeferredCancellations: w.deferredCancellations.listKeys(), DeferredPayments: w.deferredPayments.listKeys(),
		DeferredHolds: w.deferredHolds.listKeys(),
	}
	for pair, cash := range w.cash {
		list.Pairs = append(list.Pairs, &pb.WaitingLegs_Pair{Payer: pair.payer, Payee: pair.payee, Cash: cash})
	}
	slices.SortFunc(list.Pairs, func(left, right *pb.WaitingLegs_Pair) int {
		return cmp.Or(cmp.Compare(left.Payer, right.Payer), cmp.Compare(left.Payee, right.Payee))
	})
	return list
}

// admitsFundingPayments reports whether admitFundingPayment decides on transfers between members and on payments of
// debts, in place of checkCompleted and checkPaymentsAllowed.
func (l *Ledger) admitsFundingPayments() bool { return l.waitingLegs.isListed }

func (l *Ledger) getFreeFundsByName(name string) int64 {
	if number := l.accounts.FindNumber(name); number != compact.None {
		return l.accounts.GetAccount(number).GetFreeFunds()
	}
	return 0
}

// lacksAwaitedFunds reports whether participant cannot make its waiting legs and its waiting payment.
func (l *Ledger) lacksAwaitedFunds(participant string) bool {
	freeFunds := l.getFreeFundsByName(participant) - l.getFundsAfterLostDays(participant)
	return freeFunds < l.waitingLegs.outgoing[participant]+l.waitingLegs.cash[waitingPair{payer: participant}]
}

// admitFundingPayment returns nil unless admitsFundingPayments, or the payment funds a paid withdrawal of a restored ledger.
// Each rejection is retryable, because the order in which lost writes are repeated must not use up their IDs.
// A payer that lacks the funds may afterwards receive them itself.
func (l *Ledger) admitFundingPayment(payer, payee string, amount int64) *pb.LedgerResult {
	w, freeFunds := &l.waitingLegs, l.getFreeFundsByName(payer)
	if !l.admitsFundingPayments() && (!l.paymentsSuspended || !l.fundsPaidWithdrawal(payee)) {
		return nil
	}
	if !l.lacksAwaitedFunds(payee) {
		return l.rejectUncompleted()
	}
	// An operator can resolve payments that wait for each other.
	keptFunds := max(w.outgoing[payer]-w.incoming[payer], 0)
	if l.actor.IsOperator() {
		keptFunds = 0
	}
	lackOfFunds := l.checkLostDayFunds(payer, amount)
	if amount > freeFunds-keptFunds {
		lackOfFunds = newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
			"amount=%d exceeds the free funds=%d of payer=%q on ledger=%d, less %d for its lost legs; first repeat the lost payments to it",
			amount, freeFunds, payer, l.config.ID, keptFunds)
	}
	if lackOfFunds != nil {
		w.cash[waitingPair{payer: strings.Clone(payer)}] = max(amount, w.cash[waitingPair{payer: payer}])
		return lackOfFunds
	}
	delete(w.cash, waitingPair{payer: payer})
	_, rejection := l.openAccount(payee)
	return rejection
}

// admitFundingOfDebt is admitFundingPayment for a payment of target.
func (l *Ledger) admitFundingOfDebt(target *debts.Obligation, amount int64) *pb.LedgerResult {
	if rejection := l.checkDebtUnawaited(target); rejection != nil {
		return rejection
	}
	return l.admitFundingPayment(l.accounts.GetName(target.GetDebtor()), l.accounts.GetName(target.GetCreditor()), amount)
}

// checkDebtUnawaited returns a rejection if a lost leg may have paid target. That is retryable.
func (l *Ledger) checkDebtUnawaited(target *debts.Obligation) *pb.LedgerResult {
	if !l.awaitsCompletion || l.version < machine.VersionWaitingLegs {
		return nil
	}
	pair := waitingPair{l.accounts.GetName(target.GetDebtor()), l.accounts.GetName(target.GetCreditor())}
	if _, isWaiting := l.waitingLegs.cash[pair]; l.waitingLegs.isListed && !isWaiting {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
		"ledger=%d has lost data, and keeps the debts of debtor=%q to creditor=%q until an operator has completed its lost legs",
		l.config.ID, pair.payer, pair.payee)
}
