package ledger

import (
	"cmp"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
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

// checkTransferAllowed is checkPaymentsAllowed and checkCompleted, except for the transfers that repeat and fund lost payouts,
// and for those on which admitFundingPayment decides.
func (l *Ledger) checkTransferAllowed(command *pb.TransferCommand) *pb.LedgerResult {
	if command.Payee == swap.Issuer || !l.admitsFundingPayments() {
		if rejection := l.checkLostDayFunds(command.Payer, command.Amount); rejection != nil {
			return rejection
		}
	}
	isStatedAsPaid := l.isStatedAsPaid(command)
	isRepeatedPayout := (l.paymentsSuspended || isStatedAsPaid) && l.isRepeatedPayout(command)
	switch {
	case isStatedAsPaid && !isRepeatedPayout:
		return l.rejectUnpaidWithdrawal(command)
	case isStatedAsPaid && l.backing == nil && !l.paymentsSuspended && !l.awaitsCompletion && l.isSuspendedMember(command.Payer):
		// Nothing shows that a payout is lost. The code is retryable, so that the member's ID stays unused.
		return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
			"payer=%q is suspended on ledger=%d, which is in no recovery; lift the suspension to record a paid withdrawal", command.Payer, l.config.ID)
	case isRepeatedPayout && l.checkFreeFunds(l.accounts.FindNumber(command.Payer), command.Payer, command.Amount) != nil:
		return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
			"payer=%q lacks amount=%d on ledger=%d; an operator must first repeat the lost payments to it", command.Payer, command.Amount, l.config.ID)
	case isStatedAsPaid, l.admitsFundingPayments() && command.Payer != swap.Issuer && command.Payee != swap.Issuer:
		return nil
	case l.admitsFundingPayments() && command.Payer == swap.Issuer && l.lacksAwaitedFunds(command.Payee):
		// A restored ledger cannot resume before its waiting legs are funded.
		return nil
	case l.fundsPaidWithdrawal(command.Payee):
		return l.checkCompleted(command.Payer)
	case l.isOperatorRecoveringPayouts() && (isRepeatedPayout || command.Payee != swap.Issuer):
		return nil
	case isRepeatedPayout:
		return l.checkCompleted(command.Payer)
	}
	return cmp.Or(l.checkPaymentsAllowed(), l.checkCompleted(command.Payer))
}

// recordPaidWithdrawalResult records whether a paid withdrawal of a restored ledger without a vault waits for its funds.
func (l *Ledger) recordPaidWithdrawalResult(command *pb.TransferCommand, result *pb.LedgerResult) {
	if w := &l.waitingLegs; l.paymentsSuspended && l.backing == nil && l.isStatedAsPaid(command) {
		delete(w.cash, waitingPair{payer: command.Payer})
		if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED {
			w.addPairs(&pb.WaitingLegs{Pairs: []*pb.WaitingLegs_Pair{{Payer: strings.Clone(command.Payer), Cash: command.Amount}}, IsLast: w.isListed})
		}
	}
}

// fundsPaidWithdrawal reports whether the actor is an operator, and payee lacks the funds for such a withdrawal or for a transfer that funds one.
func (l *Ledger) fundsPaidWithdrawal(payee string) bool {
	return l.backing == nil && l.actor.IsOperator() && l.waitingLegs.cash[waitingPair{payer: payee}] > 0 && l.lacksAwaitedFunds(payee)
}

func (l *Ledger) isSuspendedMember(name string) bool {
	number := l.accounts.FindNumber(name)
	return number != compact.None && l.accounts.GetAccount(number).IsSuspended()
}

// checkDebtPaymentAllowed is checkTransferAllowed for the payment of a debt.
func (l *Ledger) checkDebtPaymentAllowed(debtor string) *pb.LedgerResult {
	switch {
	case l.admitsFundingPayments():
		return nil
	case l.isOperatorRecoveringPayouts():
		return l.checkCompleted(debtor)
	}
	return cmp.Or(l.checkPaymentsAllowed(), l.checkCompleted(debtor))
}

// checkDecisionAllowed refuses to void a withdrawal whose confirmation may be lost, unless a waiting leg needs its funds.
// A confirmation moves no money, but waits like the repetition of its withdrawal, so that its ID stays unused.
func (l *Ledger) checkDecisionAllowed(command *pb.DecideWithdrawalRequest) *pb.LedgerResult {
	if command.State == pb.WithdrawalConfirmed && l.version >= machine.VersionStatedPayouts && l.findWithdrawal(command.Participant, command.Id) != nil {
		return nil
	}
	if l.admitsFundingPayments() && l.lacksAwaitedFunds(command.Participant) && l.findWithdrawal(command.Participant, command.Id) != nil {
		return nil
	}
	return cmp.Or(l.checkPaymentsAllowed(), l.checkCompleted(command.Participant))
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
