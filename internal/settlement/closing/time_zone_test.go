package closing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const hourMS = swap.DayMS / 24

// getDueOffset returns the time from the start of the value date in UTC to the due time of a debt of alice.
func (f *fixture) getDueOffset(number uint32, id string) time.Duration {
	query := &pb.LedgerQuery_Obligations{Obligations: &pb.ObligationsQuery{Debtor: "alice", Id: id}}
	result, _ := f.QueryLedger(f.t.Context(), number, &pb.LedgerQuery{Kind: query})
	valueDate, _ := swap.ParseDate("value_date", result.Obligations[0].ValueDate)
	return time.Duration(result.Obligations[0].DueAtMs-int64(valueDate)*swap.DayMS) * time.Millisecond
}

func formatDatedPost(id string, valueDate uint32) string {
	return fmt.Sprintf(`post {debtor: "alice" id: %q creditor: "bob" amount: 60 value_date: %d}`, id, valueDate)
}

// requireDueOffset posts a debt with a value date on every ledger.
func (f *fixture) requireDueOffset(expected time.Duration) {
	f.t.Helper()
	for index := range f.ledgers {
		number, id := uint32(index+1), fmt.Sprint("dated-", f.index)
		f.applyText(number, formatDatedPost(id, monday+20))
		if actual := f.getDueOffset(number, id); actual != expected {
			f.t.Errorf("a value date starts on ledger=%d at %s from midnight UTC, expected %s", number, actual, expected)
		}
	}
}

func TestScheduleEastOfUTCPaysAndListsTheDebtsOfItsDate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyText(1, `cancel_obligation {request_id: "cancel" debtor: "alice" id: "debt"}`,
		`day {set_schedule {request_id: "daily" schedule {time: "12:00" time_zone: "Pacific/Auckland" pay_due: true}}}`)
	f.advanceCloses()
	f.applyText(1, formatDatedPost("paid", monday+1), formatDatedPost("listed", monday+1), formatDatedPost("later", monday+2))
	f.runUntil(startTimeMS + 23*hourMS)
	f.advanceCloses()
	f.requireStatements("0 +100 -60 -40 0 unpaid=20", "0 +100 100")
}

func TestDebtOfTheNextDateIsNotDueBeforeACutOffWestOfUTC(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00" time_zone: "America/Los_Angeles"}}}`)
	f.advanceCloses()
	f.applyText(1, `amend {request_id: "postpone" debtor: "alice" id: "debt" value_date: 20823}`)
	for index, testCase := range []struct {
		timeMS   int64
		expected pb.LegState
	}{{startTimeMS + 32*hourMS - 1, pb.LegRefused}, {startTimeMS + 32*hourMS, pb.LegLocked}} {
		f.runUntil(testCase.timeMS)
		reserve := buildReserve(1, fmt.Sprint("cycle-", index), monday, 100)
		reserve.Terms.FirstTimeoutMS, reserve.Terms.LeaseUntilMS = f.timeMS+30_000, f.timeMS+30_000
		if actual := f.applySwapCommand(1, reserve); actual != testCase.expected {
			t.Errorf("at time_ms=%d the leg has state=%s, expected %s", f.timeMS, actual, testCase.expected)
		}
	}
}

func TestUpgradeKeepsStoredDueTimesAndAdoptsTheZoneOfTheSchedule(t *testing.T) {
	t.Parallel()
	f := newFixtureWithVersion(t, machine.VersionCalendarTimeZone-1)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "23:00" time_zone: "Asia/Tokyo"}}}`,
		formatDatedPost("stored", monday+9))
	f.advanceCloses()
	f.requireDueOffset(0)
	f.version = machine.NewestVersion
	f.runUntil(f.timeMS + 1)
	f.advanceCloses()
	f.restartLedger(2)
	f.requireDueOffset(-9 * time.Hour)
	f.applyText(1, formatDatedPost("stored", monday+9))
	if offset := f.getDueOffset(1, "stored"); offset != 0 {
		t.Errorf("the stored debt is due at %s from midnight UTC, expected 0s", offset)
	}
}

func TestZoneOutlivesItsScheduleAndReachesAnAddedLedger(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for index, step := range []struct {
		fields   string
		expected time.Duration
	}{
		{`schedule {time: "23:00" time_zone: "Asia/Tokyo"}`, -9 * time.Hour},
		{``, -9 * time.Hour},
		{`schedule {time: "23:00"}`, 0},
		{`time_zone: "America/New_York"`, 5 * time.Hour},
	} {
		f.applyText(1, fmt.Sprintf(`day {set_schedule {request_id: "%d" %s}}`, index, step.fields))
		if _, err := closing.PublishCalendar(t.Context(), f); err != nil {
			t.Fatal(err)
		}
		f.requireDueOffset(step.expected)
	}
	f.ledgers = append(f.ledgers, ledger.New(ledger.Config{ID: 3, LedgerCount: 3}))
	f.histories = append(f.histories, memory.NewHistory())
	f.runUntil(f.timeMS + 1)
	if err := closing.CheckAddedLedger(t.Context(), f, 3); err != nil {
		t.Fatal(err)
	}
	f.requireDueOffset(5 * time.Hour)
}

func TestStoredOffsetsApplyUntilAGatewayStartsWithOtherData(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyText(1, `day {set_schedule {request_id: "zone" time_zone: "Asia/Tokyo"}}`)
	f.advanceCloses()
	f.applyText(1, `day {store_time_zone {name: "Asia/Tokyo" revision: 3 offsets {offset_ms: 3600000}}}`,
		`day {store_time_zone {name: "Asia/Tokyo" revision: 1}}`)
	f.advanceCloses()
	f.requireDueOffset(-time.Hour)
	f.closer = closing.NewCloser(f, "gateway-2")
	f.advanceCloses()
	f.requireDueOffset(-9 * time.Hour)
}

func TestZoneIsPublishedOnlyOnceEveryLedgerHasIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	outage := f.startStandbyOutage(2)
	f.applyText(1, `day {set_schedule {request_id: "zone" time_zone: "Asia/Tokyo"}}`)
	for _, downLedger := range []uint32{2, 0} {
		outage.downLedger = downLedger
		_ = outage.advanceBeyondLedgerWait()
		if first := f.readCalendar().States[0]; closing.IsTimeZonePublished(first) != (downLedger == 0) {
			t.Errorf("down_ledger=%d leaves is_partial=%t", downLedger, first.TimeZone.GetIsPartial())
		}
	}
}
