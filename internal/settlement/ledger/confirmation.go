package ledger

import (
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
	parts := l.listDebtParts(command.Debtor, command.Id)
	found, target := l.findChangeable(command.Debtor, parts[0].id)
	if target == nil {
		return l.rejectChange(command.Debtor, parts[0].id)
	}
	if amount, valueDate := parts[0].precedingAmount+target.GetAmount(), found.GetAttributes().ValueDate; command.Amount != amount || command.ValueDate != valueDate {
		return newRejection(pb.ErrorCode_ERROR_CODE_TERMS_MISMATCH,
			"id=%q of debtor=%q has amount=%d and value_date=%q, but the confirmation names amount=%d and value_date=%q",
			command.Id, command.Debtor, amount, swap.FormatDate(valueDate), command.Amount, swap.FormatDate(command.ValueDate))
	}
	// A suspended creditor may protect its claim, but give up no part of it.
	if command.Operator == "" && l.accounts.GetAccount(target.GetCreditor()).IsSuspended() && l.widensConfirmation(command) {
		return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED,
			"creditor=%q is suspended on ledger=%d, so only an operator may widen its confirmation", command.Creditor, l.config.ID)
	}
	for _, part := range parts {
		if confirmed, record := l.findChangeable(command.Debtor, part.id); record != nil {
			l.setConfirmation(confirmed, buildConfirmation(command, part, record.GetAmount()), command.Operator)
		}
	}
	return l.reportObligation(found)
}

// buildConfirmation returns the bounds that command gives to part, which has partAmount.
func buildConfirmation(command *pb.ConfirmObligationCommand, part debtPart, partAmount int64) *pb.Confirmation {
	return &pb.Confirmation{
		MinAmount: min(max(command.MinAmount-part.precedingAmount, 0), partAmount), LatestValueDate: swap.FormatDate(command.LatestValueDate),
	}
}

// widensConfirmation reports whether command would let the debtor change a confirmed debt further than it now may.
func (l *Ledger) widensConfirmation(command *pb.ConfirmObligationCommand) bool {
	for _, part := range l.listDebtParts(command.Debtor, command.Id) {
		debt, _ := l.findObligation(command.Debtor, part.id)
		if previous, next := debt.GetConfirmation(), buildConfirmation(command, part, debt.GetAmount()); previous != nil &&
			(next.MinAmount < previous.MinAmount || next.LatestValueDate > previous.LatestValueDate) {
			return true
		}
	}
	return false
}

func (l *Ledger) setConfirmation(target debts.Ref, bounds *pb.Confirmation, operator string) {
	previous := target.GetAttributes().Extension
	if extension := previous.ModifyFields(func(fields *pb.Obligation) { fields.Confirmation = bounds }); extension != previous {
		l.changeObligation(target, debts.Change{Action: pb.ObligationAction_OBLIGATION_ACTION_CONFIRMED, Operator: operator, Extension: extension})
	}
	l.updateTrackedPart(target)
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
