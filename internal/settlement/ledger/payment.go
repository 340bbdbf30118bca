package ledger

import (
	"cmp"
	"strings"

	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// payObligation moves cash from the debtor to the creditor, and settles as much of the
// obligation. Only an operator may do so for a suspended debtor. A hold, a later
// value date or a pause prevents netting, not payment.
func (l *Ledger) payObligation(command *pb.PayObligationCommand) *pb.LedgerResult {
	if err := swap.ValidateAmount("amount", cmp.Or(command.Amount, 1)); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	parts := l.listChangeableParts(command.Debtor, command.Id)
	if len(parts) == 0 && l.admitsFundingPayments() {
		// The debt's post may be lost too.
		return l.rejectUncompleted()
	} else if len(parts) == 0 {
		return cmp.Or(l.checkRaiseAwaited(command, 0), l.rejectChange(command.Debtor, command.Id))
	}
	found, target := parts[0], parts[0].GetRecord()
	freeAmount := target.GetFreeAmount()
	amount := cmp.Or(command.Amount, freeAmount)
	if rejection := l.admitFundingOfDebt(target, amount); rejection != nil {
		return rejection
	}
	switch {
	case l.accounts.GetAccount(target.GetDebtor()).IsSuspended() && command.Operator == "":
		return l.rejectSuspended(command.Debtor)
	case amount > freeAmount || amount == 0:
		return cmp.Or(l.checkRaiseAwaited(command, freeAmount), newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED,
			"amount=%d, but id=%q has %d left to pay, beside pending=%d in cycles and settled=%d",
			command.Amount, command.Id, freeAmount, target.GetPending(), target.GetSettled()))
	}
	if rejection := l.checkFreeFunds(target.GetDebtor(), command.Debtor, amount); rejection != nil {
		return rejection
	}
	l.applyPayment(found, directPayment{requestID: command.RequestId, operator: command.Operator, amount: amount})
	result := l.reportObligation(found)
	result.Account = l.describeAccount(target.GetDebtor())
	return result
}

// directPayment is a payment of an obligation outside any cycle.
type directPayment struct {
	requestID, operator string
	amount              int64
	isSetOff            bool
}

// applyPayment requires that the obligation, and unless isSetOff the debtor's free funds, cover the amount.
func (l *Ledger) applyPayment(paid debts.Ref, payment directPayment) {
	target := paid.GetRecord()
	source := transfer{
		requestID: payment.requestID, obligationID: strings.Clone(paid.GetID()),
		payer: target.GetDebtor(), payee: target.GetCreditor(), amount: payment.amount, isSetOff: payment.isSetOff,
	}
	if payment.isSetOff {
		l.emitTransfer(source)
	} else {
		l.moveFunds(source)
	}
	l.changeObligation(paid, debts.Change{
		Action: pb.ObligationAction_OBLIGATION_ACTION_PAID, Operator: payment.operator, Paid: payment.amount,
	})
}
