package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// suspendPayments keeps a restored ledger from moving money until an operator
// resumes it, because a payment that the restore undid could be repeated.
func (l *Ledger) suspendPayments() {
	l.paused, l.resumeAtMS, l.paymentsSuspended = true, 0, true
}

// markRestoredDays makes the closers wait with each unfinished day until an operator resumes a ledger. It modifies days.
func markRestoredDays(days *pb.DayState) {
	for _, day := range days.GetDays() {
		day.IsReapplied = day.IsReapplied || day.Phase < pb.DayFenced
		day.HasEndedReapplication = false
	}
}

// checkTransferAllowed is checkPaymentsAllowed and checkCompleted, except for the transfers that repeat and fund lost payouts.
func (l *Ledger) checkTransferAllowed(command *pb.TransferCommand) *pb.LedgerResult {
	isRepeatedPayout := l.paymentsSuspended && l.isRepeatedPayout(command)
	switch {
	case isRepeatedPayout && l.checkFreeFunds(l.accounts.FindNumber(command.Payer), command.Payer, command.Amount) != nil:
		return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
			"payer=%q lacks amount=%d on ledger=%d; an operator must first repeat the lost payments to it", command.Payer, command.Amount, l.config.ID)
	case l.isOperatorRecoveringPayouts() && (isRepeatedPayout || command.Payee != swap.Issuer):
		return nil
	case isRepeatedPayout:
		return l.checkCompleted(command.Payer)
	}
	return cmp.Or(l.checkPaymentsAllowed(), l.checkCompleted(command.Payer))
}

// checkPaymentsAllowed returns a rejection while payments are suspended. That
// is retryable, so it does not consume the request's ID.
func (l *Ledger) checkPaymentsAllowed() *pb.LedgerResult {
	if !l.paymentsSuspended {
		return nil
	}
	if err := l.checkPayoutsKnown(); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
		"ledger=%d was restored from a backup or has lost data, and moves no money until an operator resumes it", l.config.ID)
}
