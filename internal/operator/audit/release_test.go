package audit

import "testing"

func TestOnlyAnOutageOfItsOwnLedgerExplainsALateReservation(t *testing.T) {
	const (
		heldUntilMS = testStartMS + 300_000
		lateCheck   = "reservation_bound"
	)
	testCases := map[string]struct {
		outage        Outage
		expectedCheck string
	}{
		"own ledger":              {Outage{Ledger: 1, EndMS: heldUntilMS - recoveryMS}, ""},
		"own ledger, recovered":   {Outage{Ledger: 1, EndMS: heldUntilMS - recoveryMS - 1}, lateCheck},
		"another ledger of a leg": {Outage{Ledger: 2, EndMS: heldUntilMS}, lateCheck},
		"lag of every watcher":    {Outage{Kind: OutageLag, LagMS: 300_000}, lateCheck},
		"outage of every gateway": {Outage{Kind: OutageGateway, EndMS: heldUntilMS}, lateCheck},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			history := newTestHistory()
			testCase.outage.StartMS, testCase.outage.Description = testStartMS, name
			history.addOutage(testCase.outage)
			cycle := history.prepareCycle("c", 1, 2)
			history.moveLegs(cycle, reserved, 0)
			history.addOutcome(cycle, statusRefused)
			history.nowMS = heldUntilMS
			history.moveLegs(cycle, released, 0)
			history.assertVerdict(t, testCase.expectedCheck)
		})
	}
}

func TestRefundIsAuditedAtTheTimeOfItsBatch(t *testing.T) {
	history := newTestHistory()
	cycle := history.prepareCycle("c", 1, 2)
	refundLate(history, cycle, 1)
	for _, ledger := range cycle.terms.Ledgers {
		batches := history.ledgers[ledger].batches
		for _, event := range batches[len(batches)-1].Events {
			event.TimeMs = getFinalTimeoutMS(cycle.terms)
		}
	}
	history.assertVerdict(t, "escrow_bound")
}
