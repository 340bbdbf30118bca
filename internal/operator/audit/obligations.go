package audit

import (
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// obligation is an open debt. Closed ones are forgotten, so any later payment
// of one finds nothing.
type obligation struct {
	creditor                 fingerprint
	amount, pending, settled int64
	// dueAtMS is 0 without a value date.
	dueAtMS int64
	// deadlineMS is 0 without a deadline, and once an event has reported it as missed.
	deadlineMS int64
	// valueDate is the result of parseDateNumber.
	valueDate                      int32
	cancelled, isHeld, isConfirmed bool
	// hasTerms is false if only legs have reported the debt.
	hasTerms, isUrgent bool
	// isDeferred is true from a post before the due time until the debt's next event.
	isDeferred bool
}

// adoptTerms takes the debt as an event reports it after its change. The hold and the due time come only from the
// first event, so that a later one cannot drop them unnoticed.
func (o *obligation) adoptTerms(reported *pb.Obligation) {
	if !o.hasTerms {
		o.isHeld, o.dueAtMS = reported.HeldByDebtor || reported.HeldByCreditor, reported.DueAtMs
	}
	o.hasTerms, o.isUrgent, o.valueDate = true, reported.Urgent, parseDateNumber(reported.ValueDate)
	o.isDeferred = false
	if o.deadlineMS = reported.DeadlineMs; reported.DeadlineMissed {
		o.deadlineMS = 0
	}
}

// parseDateNumber returns the digits of a date as one number, or 0 for no date.
func parseDateNumber(date string) (number int32) {
	for _, digit := range date {
		if digit != '-' {
			number = 10*number + digit - '0'
		}
	}
	return number
}

func (o obligation) isClosed() bool {
	return o.pending == 0 && o.settled >= o.amount
}

func getObligationKey(debtor, id string) fingerprint {
	return hashText(debtor).addText(id)
}

func getObligationWrite(event *pb.ObligationEvent) write {
	reported := event.Obligation
	applied := write{kind: writeCancellation, actor: reported.Debtor, id: reported.Id}
	switch event.Action {
	case pb.ObligationAction_OBLIGATION_ACTION_POSTED:
		applied.kind, applied.counterparty, applied.amount = writePost, reported.Creditor, reported.Amount
	case pb.ObligationAction_OBLIGATION_ACTION_AMENDED:
		applied.kind, applied.amount = writeAmendment, reported.Amount
	}
	return applied
}

func (l *ledgerAudit) observeObligation(event *pb.ObligationEvent) {
	reported := event.GetObligation()
	key := getObligationKey(reported.GetDebtor(), reported.GetId())
	state, isOpen := l.obligations.getValue(key)
	progress := &pb.ObligationProgress{
		Amount: reported.GetAmount(), Pending: reported.GetPending(), Settled: reported.GetSettled(),
	}
	if !isOpen && l.isTruncated() && event.Action != pb.ObligationAction_OBLIGATION_ACTION_POSTED {
		state, isOpen = adoptObligation(reported.GetCreditor(), progress), true
	}
	l.checkAgreedTerms(state, event)
	if event.Action >= pb.ObligationAction_OBLIGATION_ACTION_PAID {
		l.observePaymentOrHold(event, progress)
		return
	}
	previousAmount := state.amount
	applied := getObligationWrite(event)
	isRepeat := l.writes.observeEvent(applied, l.timeMS)
	switch applied.kind {
	case writePost:
		if isRepeat || isOpen {
			l.addViolation(checkDebt, "the %s repeats an earlier obligation", applied)
		}
		state, isOpen = obligation{creditor: hashText(applied.counterparty), amount: applied.amount}, true
		l.batchCounts.PostedObligations++
		l.batchCounts.ValuePosted = addSaturating(l.batchCounts.ValuePosted, applied.amount)
	case writeAmendment:
		state.amount, state.dueAtMS = applied.amount, reported.DueAtMs
	default:
		state.amount, state.cancelled = state.pending+state.settled, true
	}
	if !isOpen {
		l.addViolation(checkDebt, "the %s names no open obligation", applied)
		return
	}
	if state.amount < previousAmount {
		l.batchCounts.WriteOffs++
		l.batchCounts.ValueWrittenOff = addSaturating(l.batchCounts.ValueWrittenOff, previousAmount-state.amount)
	}
	state.adoptTerms(reported)
	state.isDeferred = applied.kind == writePost && state.dueAtMS > l.timeMS
	l.storeObligation(key, state, applied.actor, applied.id, progress)
}

// applyAllocations moves the obligations of a leg whose state was previous.
func (l *ledgerAudit) applyAllocations(event *legEvent, previous pb.LegState) {
	leg := event.Leg
	for index, allocation := range leg.Allocations {
		key := event.obligationKeys[index]
		state, isOpen := l.obligations.getValue(key)
		reported, next := event.Obligations[index], event.Status.State
		switch {
		case !isOpen && l.isTruncated():
			state = adoptObligation(leg.Payee, reported)
		case !isOpen:
			l.addViolation(checkDebt, "%s pays id=%q of debtor=%q, which is not open", describeLeg(event),
				allocation.ObligationId, leg.Payer)
			continue
		case previous == pb.LegState_LEG_STATE_UNSPECIFIED:
			l.checkLegReserve(event)
			if state.cancelled {
				l.addViolation(checkDebt, "%s pays id=%q after its cancellation", describeLeg(event),
					allocation.ObligationId)
			}
			if (state.isHeld || l.timeMS < state.dueAtMS) && (!isCompletion(event) || !l.followsVersion8()) {
				l.addViolation(checkDebt, "%s pays id=%q, which is held or not due", describeLeg(event),
					allocation.ObligationId)
			}
			if state.creditor != event.payee {
				l.addViolation(checkDebt, "%s pays id=%q to payee=%q, which is not its creditor", describeLeg(event),
					allocation.ObligationId, leg.Payee)
			}
			if strings.HasPrefix(event.Terms.SubmissionId, finderPrefix) && !isCompletion(event) {
				l.noteChosenDebt(state, event.payer, event.payee, allocation.ObligationId)
			}
			state.pending, state.isDeferred = state.pending+allocation.Amount, false
		case next == pb.LegState_LEG_STATE_CLAIMED:
			l.checkDeadlineRecorded(state, leg.Payer, allocation.ObligationId)
			state.pending -= allocation.Amount
			state.settled += allocation.Amount
		case next != pb.LegState_LEG_STATE_LOCKED:
			state.pending -= allocation.Amount
			// In a truncated history, the cancellation may not have been read.
			if state.cancelled || l.isTruncated() && reported.Amount == state.amount-allocation.Amount {
				state.amount -= allocation.Amount
				l.batchCounts.ValueWrittenOff = addSaturating(l.batchCounts.ValueWrittenOff, allocation.Amount)
			}
		}
		if next == pb.LegState_LEG_STATE_CLAIMED && state.isClosed() && !state.cancelled {
			l.batchCounts.DischargedObligations++
		}
		l.storeObligation(key, state, leg.Payer, allocation.ObligationId, reported)
	}
}

func (l *ledgerAudit) storeObligation(
	key fingerprint, state obligation, debtor, id string, reported *pb.ObligationProgress,
) {
	if state.pending+state.settled > state.amount {
		l.addViolation(checkDebt, "id=%q of debtor=%q has pending=%d plus settled=%d above amount=%d",
			id, debtor, state.pending, state.settled, state.amount)
	}
	if reported.Amount != state.amount || reported.Pending != state.pending || reported.Settled != state.settled {
		l.addViolation(checkDebt, "id=%q of debtor=%q has amount=%d pending=%d settled=%d, expected %d, %d and %d",
			id, debtor, reported.Amount, reported.Pending, reported.Settled, state.amount, state.pending, state.settled)
		state.amount, state.pending, state.settled = reported.Amount, reported.Pending, reported.Settled
	}
	if state.isUrgent {
		l.noteUrgentChange(hashText(debtor), key, state.isClosed())
	}
	if state.isClosed() {
		l.obligations.removeKey(key)
	} else {
		l.obligations.putValue(key, state)
	}
}
