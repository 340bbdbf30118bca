package closing_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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

func TestUrgentDebtFromBeforeTheUpgradeIsReleasedFirst(t *testing.T) {
	f := newFixtureWithVersion(t, machine.VersionUrgentFirst-1)
	f.applyText(1, `transfer {request_id: "carol" payer: "$issuer" payee: "carol" amount: 10}`,
		`update_settings {request_id: "opt-in" participant: "carol" settings {intraday_payments: true}}`)
	for index := range 5000 {
		f.applyText(1, fmt.Sprintf(`post {debtor: "carol" id: "%d" creditor: "bob" amount: 1 value_date: 20823}`, index))
	}
	f.applyText(1, `post {debtor: "carol" id: "margin" creditor: "bob" amount: 10 value_date: 20823 urgent: true}`)
	f.version = machine.VersionUrgentFirst
	f.runUntil(startTimeMS + swap.DayMS)
	query := &pb.LedgerQuery_Obligations{Obligations: &pb.ObligationsQuery{Debtor: "carol", Id: "0"}}
	result, _ := f.QueryLedger(t.Context(), 1, &pb.LedgerQuery{Kind: query})
	if routine := result.Obligations[0]; routine.Settled != 0 {
		t.Errorf("a routine debt has settled=%d, expected 0", routine.Settled)
	}
}

func TestDayHasContentIDsOnlyIfNoEarlierReleaseCanServeIt(t *testing.T) {
	for version, expected := range map[uint8]bool{machine.VersionContentIDs - 1: false, machine.VersionContentIDs: true} {
		f := newFixtureWithVersion(t, version)
		f.closeDay(monday)
		index, err := archive.Source(f.readArchive).ReadIndex(t.Context(), swap.FormatDate(monday), 1)
		require.NoError(t, err)
		if index.HasContentIds != expected {
			t.Errorf("version=%d gives has_content_ids=%t, expected %t", version, index.HasContentIds, expected)
		}
	}
}
