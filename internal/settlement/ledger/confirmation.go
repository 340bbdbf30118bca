package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A confirmation stores the bounds within which the debtor may still change a debt. A further change takes two writes:
// the creditor's confirmation with wider bounds, and the debtor's amendment. An operator is bound too, but can make
// both writes. See journal/decisions/confirmed-debts.md.

// confirmObligation compares the total and not the remainder, so a payment that overtakes it does not make it fail.
func (l *Ledger) confirmObligation(command *pb.ConfirmObligationCommand) *pb.LedgerResult {
	if err := swap.ValidateConfirmation(command); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	// Another participant's obligation is reported as missing, so that a participant learns nothing about it.
	if !l.isCreditor(command.Creditor, command.Debtor, command.Id) {
		return l.rejectMissing(command.Debtor, command.Id)
	}
	if id, paidAmount := l.resolveRemainder(command.Debtor, command.Id); id != command.Id {
		command = proto.CloneOf(command)
		command.Id, command.Amount, command.MinAmount = id, command.Amount-paidAmount, max(command.MinAmount-paidAmount, 0)
	}
	found, target := l.findChangeable(command.Debtor, command.Id)
	if target == nil {
		return l.rejectChange(command.Debtor, command.Id)
	}
	attributes := found.GetAttributes()
	if command.Amount != target.GetAmount() || command.ValueDate != attributes.ValueDate {
		return newRejection(pb.ErrorCode_ERROR_CODE_TERMS_MISMATCH,
			"id=%q of debtor=%q has amount=%d and value_date=%q, but the confirmation names amount=%d and value_date=%q",
			command.Id, command.Debtor, target.GetAmount(), swap.FormatDate(attributes.ValueDate),
			command.Amount, swap.FormatDate(command.ValueDate))
	}
	next := &pb.Confirmation{MinAmount: command.MinAmount, LatestValueDate: swap.FormatDate(command.LatestValueDate)}
	// A suspended creditor may protect its claim, but give up no part of it.
	if previous := getConfirmation(found); previous != nil && command.Operator == "" &&
		l.accounts.GetAccount(target.GetCreditor()).IsSuspended() &&
		(next.MinAmount < previous.MinAmount || next.LatestValueDate > previous.LatestValueDate) {
		return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED,
			"creditor=%q is suspended on ledger=%d, so only an operator may widen its confirmation", command.Creditor, l.config.ID)
	}
	extension := attributes.Extension.ModifyFields(func(fields *pb.Obligation) { fields.Confirmation = next })
	if extension != attributes.Extension {
		l.changeObligation(found, debts.Change{
			Action: pb.ObligationAction_OBLIGATION_ACTION_CONFIRMED, Operator: command.Operator, Extension: extension,
		})
	}
	return l.reportObligation(found)
}

// getConfirmation returns nil unless the creditor has confirmed source.
func getConfirmation(source debts.Ref) *pb.Confirmation {
	return source.GetAttributes().Extension.DecodeFields().GetConfirmation()
}

// checkConfirmedBounds returns a rejection unless the debtor may give target the total leastAmount, and valueDate,
// which may be 0 to keep the present one.
func (l *Ledger) checkConfirmedBounds(target debts.Ref, leastAmount int64, valueDate uint32) *pb.LedgerResult {
	switch bounds := getConfirmation(target); {
	case bounds == nil:
	case leastAmount < bounds.MinAmount:
		return l.rejectConfirmed(target, "a total of %d needs its confirmation with that min_amount, which is now %d",
			leastAmount, bounds.MinAmount)
	case swap.FormatDate(valueDate) > bounds.LatestValueDate:
		// Even a date that has begun would take the debt out of the close of an earlier date.
		return l.rejectConfirmed(target, "value_date=%q needs its confirmation with that latest_value_date, which is now %q",
			swap.FormatDate(valueDate), bounds.LatestValueDate)
	}
	return nil
}

// checkDebtorHold refuses a hold that would postpone a confirmed debt without a limit, unless the creditor has
// consented to a cancellation.
func (l *Ledger) checkDebtorHold(target debts.Ref) *pb.LedgerResult {
	if getConfirmation(target).GetMinAmount() <= target.GetRecord().GetSettled() {
		return nil
	}
	return l.rejectConfirmed(target, "only the creditor may hold it")
}

func (l *Ledger) rejectConfirmed(target debts.Ref, format string, arguments ...any) *pb.LedgerResult {
	subject := []any{target.GetID(), l.accounts.GetName(target.GetRecord().GetDebtor())}
	return newRejection(pb.ErrorCode_ERROR_CODE_CONFIRMED,
		"the creditor has confirmed id=%q of debtor=%q, so "+format, append(subject, arguments...)...)
}
