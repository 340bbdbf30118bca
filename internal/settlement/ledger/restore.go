package ledger

import pb "github.com/cervane/cervane/proto/cervane/v1"

// suspendPayments keeps a restored ledger from moving money until an operator
// resumes it, because a payment that the restore undid could be repeated.
func (l *Ledger) suspendPayments() {
	l.paused, l.resumeAtMS, l.paymentsSuspended = true, 0, true
}

// executePayment is transferFunds unless payments are suspended. That rejection
// is retryable, so it does not consume the request's ID.
func (l *Ledger) executePayment(command *pb.TransferCommand) *pb.LedgerResult {
	if !l.paymentsSuspended {
		return l.transferFunds(command)
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
		"ledger=%d was restored from a backup, and moves no money until an operator resumes it", l.config.ID)
}
