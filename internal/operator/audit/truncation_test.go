package audit

import (
	"testing"
)

// createTruncatedHistory returns a history whose skipped part holds open debts,
// a cancellation, reservations and escrows, which all change in the part that is read.
func createTruncatedHistory() (h *testHistory, recent *testCycle) {
	h = newTestHistory()
	straddling, cancelled, older := h.prepareCycle("straddling", 1, 1, 2), h.prepareCycle("cancelled", 1,
		2), h.prepareCycle("older", 1, 2, 3)
	h.moveAllLegs(straddling, locked)
	h.moveLegs(straddling, claimed, 2)
	h.moveAllLegs(cancelled, reserved)
	h.addCancellation(1, "cancelled-0")
	for _, ledger := range h.ledgers[1:] {
		ledger.skippedCursor = ledger.getCursor() + 1
	}
	h.config.SinceMS, h.clientRecords = straddling.terms.FirstTimeoutMs+1, nil

	h.nowMS++
	h.moveLegs(straddling, claimed, 0, 1)
	h.addOutcome(straddling, statusSettled)
	h.moveAllLegs(cancelled, locked, refunded)
	h.addAmendment(2, "older-1", 2*testAmount)
	return h, h.createAttempt(older, "recent", 0)
}

func TestAuditOfTruncatedHistory(t *testing.T) {
	testCases := []struct {
		name          string
		expectedCheck string
		build         func(h *testHistory, cycle *testCycle)
	}{
		{"ledger without later events", "", func(*testHistory, *testCycle) {}},
		{"older debts settle", "", func(h *testHistory, cycle *testCycle) {
			h.moveAllLegs(cycle, reserved, locked, claimed)
			h.addOutcome(cycle, statusSettled)
		}},
		{"trade whose leg may precede the period", "", func(h *testHistory, _ *testCycle) { h.addPendingTrade(0) }},
		{"trade whose leg never ends", "debt", func(h *testHistory, _ *testCycle) { h.addPendingTrade(maxLostTimeoutMS) }},
		{"split cycle", "all_or_nothing", splitCycle},
		{"money created", "balances", func(h *testHistory, _ *testCycle) {
			h.addTransfer(1, "t", "p0", "p1", 5).PayerBalance++
		}},
		{"older debt paid twice", "debt", func(h *testHistory, cycle *testCycle) {
			h.moveAllLegs(cycle, locked, claimed)
			h.moveAllLegs(h.createAttempt(cycle, "second", 0), locked)
		}},
		{"gap after the skipped part", "gapless_stream", func(h *testHistory, cycle *testCycle) {
			h.moveLegs(cycle, reserved, 2)
			h.moveLegs(cycle, locked, 2)
			h.ledgers[3].batches = h.ledgers[3].batches[len(h.ledgers[3].batches)-1:]
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			history, cycle := createTruncatedHistory()
			testCase.build(history, cycle)
			history.assertVerdict(t, testCase.expectedCheck)
		})
	}
}
