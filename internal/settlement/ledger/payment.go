package ledger

import (
	"cmp"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// payObligation moves cash from the debtor to the creditor, and settles as much of the
// obligation. Only an operator may do so for a suspended debtor. A hold, a later
// value date or a pause prevents netting, not payment.
func (l *Ledger) payObligation(command *pb.PayObligationCommand) *pb.LedgerResult {
	if rejection := l.checkPaymentsAllowed(); rejection != nil {
		return rejection
	}
	if err := swap.ValidateAmount("amount", cmp.Or(command.Amount, 1)); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	found, target := l.findChangeable(command.Debtor, command.Id)
	if target == nil {
		return l.rejectChange(command.Debtor, command.Id)
	}
	freeAmount := target.getFreeAmount()
	amount := cmp.Or(command.Amount, freeAmount)
	switch {
	case l.getAccount(target.debtor).suspended && command.Operator == "":
		return l.rejectSuspended(command.Debtor)
	case amount > freeAmount || amount == 0:
		return newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED,
			"amount=%d, but id=%q has %d left to pay, beside pending=%d in cycles and settled=%d",
			command.Amount, command.Id, freeAmount, target.pending, target.settled)
	}
	if rejection := l.checkFreeFunds(target.debtor, command.Debtor, amount); rejection != nil {
		return rejection
	}
	l.applyPayment(found, directPayment{requestID: command.RequestId, operator: command.Operator, amount: amount})
	result := l.reportObligation(found)
	result.Account = l.describeAccount(target.debtor)
	return result
}

// directPayment is a payment of an obligation outside any cycle.
type directPayment struct {
	requestID, operator string
	amount              int64
	isSetOff            bool
}

// applyPayment requires that the obligation, and unless isSetOff the debtor's free funds, cover the amount.
func (l *Ledger) applyPayment(paid obligationRef, payment directPayment) {
	target := paid.modifyRecord()
	source := transfer{
		requestID: payment.requestID, obligationID: strings.Clone(target.getID(paid.getText())),
		payer: target.debtor, payee: target.creditor, amount: payment.amount, isSetOff: payment.isSetOff,
	}
	if payment.isSetOff {
		l.emitTransfer(source)
	} else {
		l.moveFunds(source)
	}
	nettableChange := l.changeObligation(paid, func() { target.settled += payment.amount })
	l.emitObligation(paid, obligationChange{
		action: pb.ObligationAction_OBLIGATION_ACTION_PAID, nettableChange: nettableChange,
		operator: payment.operator, paid: payment.amount,
	})
}
