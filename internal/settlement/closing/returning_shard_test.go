package closing_test

import "testing"

// The fixture's close has no shard, so the outage's shard has missed the cut-off and the fence.
func TestShardThatMissedFenceGetsItsDateWhileLedgerIsDown(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	if businessDate := f.advanceClosesInOutage(); businessDate != monday+1 {
		t.Errorf("business_date=%d, expected %d", businessDate, monday+1)
	}
}
