package verify

import pb "github.com/cervane/cervane/proto/cervane/v1"

type debt struct{ amount, pending, settled int64 }

// change is an amendment or a cancellation. A run requests at most one of each for an obligation.
type change struct {
	cursor      uint64 // 0 if the ledger applied none.
	amount      int64
	isRequested bool
}

type obligation struct {
	debt
	creditor                         string
	posting, amendment, cancellation change
}

func (v *verifier) applyObligationEvent(ledger *ledgerModel, event *pb.ObligationEvent) {
	actual := event.Obligation
	key := requestKey{ledger.number, actual.Debtor, actual.Id}
	v.changeAccount(ledger, actual.Debtor, funds{})
	v.changeAccount(ledger, actual.Creditor, funds{})
	expected, applied := ledger.obligations[key], change{cursor: ledger.cursor, amount: actual.Amount}
	if event.Action == pb.ObligationAction_OBLIGATION_ACTION_POSTED {
		v.expectCondition(Idempotency, expected == nil, "obligation %+v was posted twice", key)
		ledger.obligations[key] = &obligation{
			debt: debt{amount: actual.Amount}, creditor: actual.Creditor, posting: applied,
		}
		return
	}
	if !v.expectCondition(Obligations, expected != nil, "obligation %+v changed before it was posted", key) {
		return
	}
	previous := &expected.amendment
	expected.amount = actual.Amount
	if event.Action == pb.ObligationAction_OBLIGATION_ACTION_CANCELLED {
		previous = &expected.cancellation
		expected.amount = expected.pending + expected.settled
	}
	v.expectCondition(Idempotency, previous.cursor == 0 || !v.isOfThisRun(key.owner), "obligation %+v has %s twice",
		key, event.Action)
	*previous = applied
	v.compareDebt(key, expected, debt{actual.Amount, actual.Pending, actual.Settled})
}

// applyAllocations moves the obligations of a leg between open, pending and settled.
func (v *verifier) applyAllocations(ledger *ledgerModel, event *pb.LegEvent) {
	var total int64
	for index, allocation := range event.Leg.Allocations {
		total += allocation.Amount
		key := requestKey{ledger.number, event.Leg.Payer, allocation.ObligationId}
		expected := ledger.obligations[key]
		if !v.expectCondition(Obligations,
			expected != nil && expected.creditor == event.Leg.Payee && index < len(event.Obligations),
			"submission=%s pays %s for obligation %+v, which is not owed to it",
			event.Terms.SubmissionId, event.Leg.Payee, key) {
			continue
		}
		isCancelled := expected.cancellation.cursor != 0
		switch state := event.Status.State; {
		case event.PreviousState == pb.LegState_LEG_STATE_UNSPECIFIED:
			v.expectCondition(Obligations, !isCancelled, "submission=%s holds the cancelled obligation %+v",
				event.Terms.SubmissionId, key)
			expected.pending += allocation.Amount
		case state == pb.LegState_LEG_STATE_CLAIMED:
			expected.pending -= allocation.Amount
			expected.settled += allocation.Amount
		case !isOpenState(state):
			expected.pending -= allocation.Amount
			if isCancelled {
				expected.amount -= allocation.Amount
			}
		}
		actual := event.Obligations[index]
		v.compareDebt(key, expected, debt{actual.Amount, actual.Pending, actual.Settled})
	}
	v.expectCondition(Obligations, total == event.Terms.Amount,
		"submission=%s has amount=%d, but a leg allocates %d", event.Terms.SubmissionId, event.Terms.Amount, total)
}

func (v *verifier) compareDebt(key requestKey, expected *obligation, actual debt) {
	v.expectCondition(Obligations,
		actual == expected.debt && actual.pending >= 0 && actual.pending+actual.settled <= actual.amount,
		"obligation %+v is reported as %+v; its events give %+v", key, actual, expected.debt)
}

func (v *verifier) checkFinalObligations(obligations []*pb.Obligation) {
	for _, actual := range obligations {
		key := requestKey{actual.Ledger, actual.Debtor, actual.Id}
		expected := v.getLedger(actual.Ledger).obligations[key]
		if v.expectCondition(Obligations, expected != nil, "obligation %+v is listed, but has no event", key) {
			v.compareDebt(key, expected, debt{actual.Amount, actual.Pending, actual.Settled})
			v.expectCondition(Obligations,
				(actual.State == pb.ObligationState_OBLIGATION_STATE_OPEN) == (actual.Settled < actual.Amount),
				"obligation {%v} has the wrong state", actual)
			writeOff := max(expected.posting.amount, expected.amendment.amount) - actual.Amount
			isSettled := actual.State == pb.ObligationState_OBLIGATION_STATE_SETTLED
			v.expectCondition(Obligations,
				!v.isOfThisRun(key.owner) || actual.Cancelled == writeOff && (!isSettled || writeOff == 0),
				"obligation {%v} hides a write-off of %d", actual, writeOff)
		}
	}
}
