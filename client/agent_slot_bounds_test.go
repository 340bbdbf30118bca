package client

import "testing"

func TestEveryLedgerGetsASlotWhileAllOthersAreDead(t *testing.T) {
	slots, totalCount := newCallSlots(), 0
	for ledger := range uint32(reservedSlotCount) {
		for range maxAgentCalls {
			slots.requestSlot(ledger, func() {})
		}
		runningCount := slots.byLedger[ledger].running.Len()
		if expected := max((maxAgentCalls-reservedSlotCount)>>(ledger+1), 1); runningCount < expected {
			t.Errorf("ledger=%d has %d slots, expected at least %d", ledger, runningCount, expected)
		}
		totalCount += runningCount
	}
	if totalCount > maxAgentCalls {
		t.Errorf("the agent has %d concurrent calls, expected at most %d", totalCount, maxAgentCalls)
	}
}
