package audit

import pb "github.com/cervane/cervane/proto/cervane/v1"

// This file checks what members have chosen themselves: their accounts' settings, and confirmations and deadlines.

type accountSettings struct {
	cashReserve, providerLimit             int64
	hasIntradayPayments, hasAutomaticMoves bool
	// provided and pending are at most those of pb.Provider, if isProvidedKnown.
	provided, pending int64
	isProvidedKnown   bool
}

func (l *ledgerAudit) observeSettings(reported *pb.Account) {
	settings, key := reported.Settings, hashText(reported.Participant)
	if settings == nil {
		return
	}
	state, hasSettings := l.settings[key]
	if isNewLimit := settings.GetProviderLimit() != state.providerLimit; reported.IsProviderLimitSet || isNewLimit && (hasSettings || !l.isTruncated()) {
		state.provided, state.isProvidedKnown = 0, true
	} else if !l.followsVersion8() {
		// An earlier event does not tell whether the same limit was set again, which also starts the sum anew.
		state.provided = min(state.provided, 0)
	}
	state.cashReserve, state.providerLimit = settings.GetCashReserve(), settings.GetProviderLimit()
	state.hasIntradayPayments = settings.GetIntradayPayments()
	state.hasAutomaticMoves = settings.GetAutomaticMoves() != pb.AutomaticMoves_AUTOMATIC_MOVES_UNSPECIFIED
	l.settings[key] = state
}

// applyProviderLeg takes each transition of a cash leg, and checks a new one against its payer's provider_limit.
func (l *ledgerAudit) applyProviderLeg(event *legEvent, previous pb.LegState) {
	purpose, amount, next := event.Leg.GetPurpose(), event.Terms.Amount, event.Status.State
	if payer, hasSettings := l.settings[event.payer]; hasSettings && purpose.PayerRole == pb.MoveRole_MOVE_ROLE_PROVIDER {
		switch {
		case previous == pb.LegUnknown:
			if payer.isProvidedKnown && !isCompletion(event) && amount > payer.providerLimit-payer.provided-payer.pending {
				l.addViolation(checkDebt, "%s exceeds the provider_limit=%d of its payer, which has provided=%d and pending=%d",
					describeLeg(event), payer.providerLimit, payer.provided, payer.pending)
			}
			payer.pending += amount
		case next == pb.LegClaimed:
			payer.pending, payer.provided = payer.pending-amount, payer.provided+amount
		case !isOpenState(next):
			payer.pending -= amount
		}
		l.settings[event.payer] = payer
	}
	if payee, hasSettings := l.settings[event.payee]; hasSettings && purpose.PayeeRole == pb.MoveRole_MOVE_ROLE_PROVIDER && next == pb.LegClaimed {
		payee.provided = max(payee.provided-amount, -supply)
		l.settings[event.payee] = payee
	}
}

// checkLegReserve takes the first event of a leg.
func (l *ledgerAudit) checkLegReserve(event *legEvent) {
	if len(l.settings) == 0 || event.Leg.SetOff || event.Cause == pb.ReleaseCause_RELEASE_CAUSE_COMPLETION {
		return
	}
	if reserve := l.settings[event.payer].cashReserve; event.PayerBalance-event.PayerReserved < reserve {
		l.addViolation(checkDebt, "%s spends the cash_reserve=%d of its payer", describeLeg(event), reserve)
	}
}

// checkCashLegConsent takes the first event of a cash leg that is no completion.
func (l *ledgerAudit) checkCashLegConsent(event *legEvent) {
	purpose := event.Leg.GetPurpose()
	if purpose.PayerRole != pb.MoveRole_MOVE_ROLE_REQUESTER {
		l.checkLegReserve(event)
	}
	lacksConsent := func(party fingerprint, role pb.MoveRole) bool {
		settings, hasSettings := l.settings[party]
		return (hasSettings || !l.isTruncated()) &&
			(role == pb.MoveRole_MOVE_ROLE_AUTOMATIC && !settings.hasAutomaticMoves || role == pb.MoveRole_MOVE_ROLE_PROVIDER && settings.providerLimit == 0)
	}
	if lacksConsent(event.payer, purpose.PayerRole) || lacksConsent(event.payee, purpose.PayeeRole) {
		l.addViolation(checkDebt, "%s has purpose={%v}, to which a party has not opted in", describeLeg(event), purpose)
	}
}

// checkIntradayPayment takes the state of the obligation before its PAID event.
func (l *ledgerAudit) checkIntradayPayment(state obligation, reported *pb.Obligation) {
	debtor := hashText(reported.Debtor)
	settings, hasSettings := l.settings[debtor]
	funds, _ := l.accounts.getValue(debtor)
	var problem string
	switch {
	case state.isHeld || l.timeMS < state.dueAtMS:
		problem = "it is held or not due"
	case reported.Urgent || !hasSettings && l.isTruncated():
		return
	case !settings.hasIntradayPayments:
		problem = "it is not urgent, and its debtor has not opted in"
	case !l.isPaymentSetOff && funds.balance-funds.reserved < settings.cashReserve:
		problem = "that spends the cash_reserve"
	default:
		return
	}
	l.addViolation(checkDebt, "id=%q of debtor=%q has an intraday payment, but %s", reported.Id, reported.Debtor, problem)
}

// followsVersion8 reports whether the current entry ranks urgent debts first, records every missed deadline and each
// setting of a provider's limit, and keeps the value date of a disputed debt.
func (l *ledgerAudit) followsVersion8() bool { return l.cursor >= l.firstVersion8Cursor.Load() }

// checkDeadlineRecorded takes the state of an obligation before a payment or another change.
func (l *ledgerAudit) checkDeadlineRecorded(state obligation, debtor, id string) {
	if state.deadlineMS != 0 && state.deadlineMS < l.timeMS && !state.cancelled && l.followsVersion8() {
		l.addViolation(checkDebt, "id=%q of debtor=%q changes after deadline_ms=%d without a DEADLINE_MISSED event", id, debtor, state.deadlineMS)
	}
}

// checkAgreedTerms takes the state of the obligation before event.
func (l *ledgerAudit) checkAgreedTerms(state obligation, event *pb.ObligationEvent) {
	reported := event.GetObligation()
	bounds := reported.GetConfirmation()
	if event.Action != pb.ObligationAction_OBLIGATION_ACTION_DEADLINE_MISSED {
		l.checkDeadlineRecorded(state, reported.GetDebtor(), reported.GetId())
	}
	var problem string
	switch {
	case event.Action == pb.ObligationAction_OBLIGATION_ACTION_AMENDED && reported.GetHeldByCreditor() && event.Operator == "" &&
		state.hasTerms && (reported.Amount < state.amount || parseDateNumber(reported.ValueDate) > state.valueDate && l.followsVersion8()):
		problem = "is lowered or postponed by its debtor while its creditor holds it"
	case event.Action == pb.ObligationAction_OBLIGATION_ACTION_DEADLINE_MISSED && l.timeMS <= reported.GetDeadlineMs():
		problem = "misses a deadline that has not passed"
	case bounds == nil && state.isConfirmed:
		problem = "has lost its confirmation"
	case bounds == nil:
		return
	case reported.Amount < bounds.MinAmount || reported.CancelRequested && reported.Settled < bounds.MinAmount:
		problem = "is lowered below the confirmed min_amount"
	case reported.ValueDate > bounds.LatestValueDate:
		problem = "is postponed beyond the confirmed latest_value_date"
	default:
		return
	}
	l.addViolation(checkDebt, "id=%q of debtor=%q %s", reported.GetId(), reported.GetDebtor(), problem)
}
