package ledger

import (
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
