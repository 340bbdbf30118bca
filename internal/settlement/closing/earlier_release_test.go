package closing_test

import "testing"

func TestCloseWaitsForBackupOfEarlierRelease(t *testing.T) {
	f := newFixture(t)
	f.applyText(2, `set_paused {request_id: "backup-ABCDEFGHIJKLMNOPQRSTUVWXYZ" paused: true lease_ms: 30000}`,
		`day {advance {date: 20822 pay_due: true ledger_count: 2}}`)
	if _, err := f.closer.AdvanceCloses(t.Context()); !err.GetRetryable() {
		t.Errorf("AdvanceCloses returned %v during the backup, expected a retryable error", err)
	}
}

func TestLedgerStoresNoActionThatEarlierGatewayRecords(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `day {advance {date: 20822 ledger_count: 2 actor {subject: "operator"}}}`,
		`day {set_schedule {request_id: "earlier"}}`, `day {set_schedule {request_id: "earlier"} stores_action: true}`,
		`day {set_schedule {request_id: "later"} stores_action: true}`)
	if actions := f.readCalendar().States[0].UnrecordedActions; len(actions) != 1 {
		t.Errorf("unrecorded_actions = %v, expected only the later schedule", actions)
	}
}
