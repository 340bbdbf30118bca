package audit

import pb "github.com/cervane/cervane/proto/cervane/v1"

// A direct payment is two events of one batch: a transfer that names an
// obligation, and that obligation's PAID event. Neither is valid alone.

func getPaymentKey(debtor, id, creditor string, amount int64) fingerprint {
	return getObligationKey(debtor, id).addText(creditor).addNumber(uint64(amount))
}

// requireNoOpenPayment reports a transfer whose obligation was not credited.
func (l *ledgerAudit) requireNoOpenPayment() {
	if l.hasOpenPayment {
		l.addViolation(checkDebt, "a transfer names an obligation, but no PAID event follows it")
	}
	l.hasOpenPayment = false
}

func (l *ledgerAudit) openPayment(event *pb.TransferEvent) {
	l.requireNoOpenPayment()
	l.isPaymentSetOff = event.SetOff
	l.paymentKey, l.hasOpenPayment = getPaymentKey(event.Payer, event.ObligationId, event.Payee, event.Amount), true
}

// applyPayment returns state after a PAID event.
func (l *ledgerAudit) applyPayment(state obligation, event *pb.ObligationEvent) obligation {
	reported := event.Obligation
	key := getPaymentKey(reported.Debtor, reported.Id, reported.Creditor, event.Paid)
	if !l.hasOpenPayment || key != l.paymentKey || state.creditor != hashText(reported.Creditor) {
		l.addViolation(checkDebt, "id=%q of debtor=%q is paid=%d without that transfer to its creditor",
			reported.Id, reported.Debtor, event.Paid)
	}
	l.hasOpenPayment = false
	if event.Operator == intradayOperator {
		l.checkIntradayPayment(state, reported)
	}
	if event.Operator == intradayOperator || event.Operator == closeOperator {
		l.noteChosenDebt(state, hashText(reported.Debtor), 0, reported.Id)
	}
	state.settled += event.Paid
	return state
}

// observePaymentOrHold handles the actions from PAID on, none of which changes the total.
func (l *ledgerAudit) observePaymentOrHold(event *pb.ObligationEvent, progress *pb.ObligationProgress) {
	reported := event.Obligation
	key := getObligationKey(reported.Debtor, reported.Id)
	state, isOpen := l.obligations.getValue(key)
	if !isOpen && l.isTruncated() {
		state, isOpen = adoptObligation(reported.Creditor, progress), true
		state.settled -= event.Paid
	}
	if event.Action == pb.ObligationAction_OBLIGATION_ACTION_PAID {
		state = l.applyPayment(state, event)
	}
	if !isOpen {
		l.addViolation(checkDebt, "%s names id=%q of debtor=%q, which is not open", event.Action, reported.Id,
			reported.Debtor)
		return
	}
	state.adoptTerms(reported)
	state.isHeld = reported.HeldByDebtor || reported.HeldByCreditor
	state.isConfirmed = reported.Confirmation != nil
	l.storeObligation(key, state, reported.Debtor, reported.Id, progress)
}
