package closing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestScheduleClosesTheLatestDueDate(t *testing.T) {
	testCases := []struct{ name, schedule, now, expectedDate string }{
		{"before the time", `time: "17:00"`, "2027-01-04T16:59:59Z", ""},
		{"at the time", `time: "17:00"`, "2027-01-04T17:00:00Z", "2027-01-04"},
		{"end of the day", `time: "24:00"`, "2027-01-05T00:00:00Z", "2027-01-04"},
		{"zone behind UTC", `time: "20:00" time_zone: "America/New_York"`, "2027-01-05T01:00:00Z", "2027-01-04"},
		{"zone ahead of UTC", `time: "08:00" time_zone: "Asia/Tokyo"`, "2027-01-04T23:00:00Z", "2027-01-05"},
		{"summer time", `time: "17:00" time_zone: "Europe/London"`, "2027-07-01T16:00:00Z", "2027-07-01"},
		{"before a gap", `time: "02:00" time_zone: "America/New_York"`, "2027-03-14T06:59:59Z", "2027-03-13"},
		{"in a gap", `time: "02:00" time_zone: "America/New_York"`, "2027-03-14T07:00:00Z", "2027-03-14"},
		{"before a gap at midnight", `time: "24:00" time_zone: "America/Santiago"`, "2027-09-05T03:59:59Z", "2027-09-03"},
		{"weekend", `time: "17:00" weekdays: [1, 2, 3, 4, 5]`, "2027-01-10T18:00:00Z", "2027-01-08"},
		{"Sunday", `time: "17:00" weekdays: 7`, "2027-01-11T18:00:00Z", "2027-01-10"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t)
			// The schedule is set after the previous date's cut-off in each zone, so it must not close that date.
			f.runUntil(f.timeMS + 2*time.Hour.Milliseconds())
			f.applyText(1, `day {set_schedule {request_id: "daily" schedule {`+testCase.schedule+`}}}`)
			now, err := time.Parse(time.RFC3339, testCase.now)
			require.NoError(t, err)
			f.runUntil(now.UnixMilli())
			f.advanceCloses()
			if swap.FormatDate(f.closer.GetClosedDate()) != testCase.expectedDate {
				t.Errorf("days = %v, expected the close of %q", f.readCalendar().ListDays(), testCase.expectedDate)
			}
		})
	}
}

func TestInvalidScheduleNamesItsField(t *testing.T) {
	for expected, schedule := range map[string]*pb.CloseSchedule{
		`time="5pm"`: {Time: "5pm"}, `time="00:00"`: {Time: "00:00"},
		`time_zone="Local"`: {Time: "17:00", TimeZone: "Local"}, "weekdays=[0]": {Time: "17:00", Weekdays: []uint32{0}},
	} {
		err := closing.ValidateScheduleRequest(&pb.SetCloseScheduleRequest{Schedule: schedule})
		if !strings.Contains(err.GetMessage(), expected) {
			t.Errorf("ValidateScheduleRequest({%v}) = %v, expected an error with %s", schedule, err, expected)
		}
	}
}

func TestScheduleRefusesZoneOfHost(t *testing.T) {
	for _, zone := range []string{"localtime", "posixrules", "posix/UTC"} {
		if closing.ValidateScheduleRequest(&pb.SetCloseScheduleRequest{TimeZone: zone}) == nil {
			t.Errorf("time_zone=%s is accepted, expected an error", zone)
		}
	}
}

func TestUnreadableScheduleIsAnErrorAndBoundsTheOpenDay(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	f.runUntil(f.timeMS + 8*swap.DayMS)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00" time_zone: "Only/Elsewhere"}}}`)
	var err *pb.Error
	for range 10 {
		_, err = f.closer.AdvanceCloses(t.Context())
	}
	if date := f.closer.GetClosedDate(); date != monday+6 || !strings.Contains(err.GetMessage(), "Only/Elsewhere") {
		t.Errorf("closed date = %d with error=%v, expected %d and an error for the zone", date, err, monday+6)
	}
}

// restartAfterTimeGap advances every clock by gapMS at a restart.
func (f *fixture) restartAfterTimeGap(gapMS int64) {
	f.timeMS += gapMS
	for number := range uint32(2) {
		f.applyPayload(number+1, machine.RoleGateway, nil)
		f.restartLedger(number + 1)
		f.applyPayload(number+1, machine.RoleGateway, nil)
	}
	f.closer = closing.NewCloser(f, "gateway-1")
}

func (f *fixture) requireCloseAwaitsConfirmation() {
	f.t.Helper()
	dayCount := len(f.readCalendar().ListDays())
	_, err := f.closer.AdvanceCloses(f.t.Context())
	if days := f.readCalendar().ListDays(); len(days) > dayCount || !f.closer.AwaitsTimeConfirmation() ||
		!strings.Contains(err.GetMessage(), "day confirm-time") {
		f.t.Fatalf("days=%v and error=%v, expected no new close and an error that names the confirmation", days, err)
	}
}

func formatTimeConfirmation(gapUntilMS int64) string {
	return fmt.Sprintf(`day {confirm_time {gap_until_ms: %d}}`, gapUntilMS)
}

func TestScheduleClosesAndPaysAfterATimeGapOnlyOnceItIsConfirmed(t *testing.T) {
	t.Parallel()
	for _, gapDays := range []int64{2, 5, 30} {
		f := newFixture(t)
		f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00" pay_due: true}}}`,
			fmt.Sprintf(`amend {request_id: "postpone" debtor: "alice" id: "debt" value_date: %d}`, monday+gapDays-1))
		f.restartAfterTimeGap(gapDays * swap.DayMS)
		f.requireCloseAwaitsConfirmation()
		f.requireOpenDebts(1, "debt=100")
		f.applyText(1, formatTimeConfirmation(f.timeMS), formatTimeConfirmation(f.timeMS))
		f.advanceCloses()
		f.requireOpenDebts(1)
	}
}

func TestAutomaticCloseWaitsAfterATimeGapButACommandDoesNot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.closeDay(monday)
	f.restartAfterTimeGap(9 * swap.DayMS)
	f.requireCloseAwaitsConfirmation()
	if f.closeDay(monday + 1); f.closer.GetClosedDate() != monday+1 {
		t.Errorf("closed date=%d, expected %d", f.closer.GetClosedDate(), monday+1)
	}
}

func TestConfirmationOfAnEarlierTimeGapConfirmsNoLaterOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00"}}}`)
	f.restartAfterTimeGap(time.Hour.Milliseconds())
	kind := &pb.DayCommand_ConfirmTime{ConfirmTime: &pb.ConfirmTimeRequest{GapUntilMs: f.timeMS}}
	f.restartAfterTimeGap(swap.DayMS)
	if f.applyCommand(1, pb.NewDayCommand(&pb.DayCommand{Kind: kind})).Error == nil {
		t.Error("the confirmation is accepted, expected a rejection")
	}
	f.requireCloseAwaitsConfirmation()
}

func (f *fixture) scheduleMidnightClose() {
	f.runUntil(startTimeMS + hourMS)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "24:00" pay_due: true}}}`)
	f.advanceCloses()
}

func TestNextValueDateWaitsForCloseAtMidnight(t *testing.T) {
	const midnightMS = startTimeMS + swap.DayMS
	for version, expected := range map[uint8][]string{
		machine.VersionAwaitedCloses - 1: {"debt=100", "posted=10"},
		machine.VersionAwaitedCloses:     {"deferred=100", "posted=10"},
	} {
		f := newFixtureWithVersion(t, version)
		f.scheduleMidnightClose()
		f.applyText(2, `post {debtor: "bob" id: "deferred" creditor: "carol" amount: 100 value_date: 20823 urgent: true}`,
			`transfer {request_id: "dave" payer: "$issuer" payee: "dave" amount: 5}`,
			`post {debtor: "dave" id: "funded" creditor: "carol" amount: 5 value_date: 20823 urgent: true}`)
		f.runUntil(midnightMS)
		f.restartLedger(2)
		f.applyText(2, `post {debtor: "bob" id: "posted" creditor: "carol" amount: 10 value_date: 20823 urgent: true}`)
		f.advanceCloses()
		f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
		f.runUntil(midnightMS + 1000)
		f.requireOpenDebts(2, expected...)
	}
}

func TestTradeOfTheNextValueDateWaitsForCloseAtMidnight(t *testing.T) {
	f := newFixture(t)
	f.scheduleMidnightClose()
	terms := `id: "fx" value_date: "` + swap.FormatDate(monday+1) + `" pay_amount: 1 receive_amount: 1`
	f.applyText(1, `post_trade {party: "alice" counterparty: "bob" pay_ledger: 1 receive_ledger: 2 `+terms+`}`,
		`post_trade {party: "bob" counterparty: "alice" pay_ledger: 2 receive_ledger: 1 `+terms+`}`)
	f.runUntil(startTimeMS + swap.DayMS)
	for _, expectedCount := range []int{0, 1} {
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: &pb.TradesQuery{ReadyBeforeMs: f.timeMS}}}
		if result, err := f.QueryLedger(t.Context(), 1, query); len(result.GetTrades()) != expectedCount {
			t.Fatalf("ready trades=%v and error=%v, expected %d", result.GetTrades(), err, expectedCount)
		}
		f.advanceCloses()
		f.runUntil(f.timeMS + 1000)
	}
}

func TestNextValueDateStartsIfScheduledCloseDoesNotBegin(t *testing.T) {
	f := newFixture(t)
	f.scheduleMidnightClose()
	f.runUntil(startTimeMS + swap.DayMS)
	f.applyText(2, `post {debtor: "bob" id: "urgent" creditor: "carol" amount: 10 value_date: 20823 urgent: true}`)
	f.requireOpenDebts(2, "debt=100", "urgent=10")
	f.runUntil(f.timeMS + 5*60_000)
	f.requireOpenDebts(2, "debt=100")
}

func TestLedgerAwaitsNoCloseOfARemovedSchedule(t *testing.T) {
	f := newFixture(t)
	f.scheduleMidnightClose()
	f.applyText(1, `day {set_schedule {request_id: "off"}}`)
	f.runUntil(startTimeMS + swap.DayMS)
	f.advanceCloses()
	f.applyText(2, `post {debtor: "bob" id: "urgent" creditor: "carol" amount: 10 value_date: 20823 urgent: true}`)
	f.requireOpenDebts(2, "debt=100")
}

func TestDebtPostedAfterMidnightJoinsNoCycleBeforeTheCutOff(t *testing.T) {
	f := newFixture(t)
	f.scheduleMidnightClose()
	f.applyText(1, `post {debtor: "alice" id: "earlier" creditor: "bob" amount: 1 value_date: 20823}`)
	f.runUntil(startTimeMS + swap.DayMS)
	f.applyText(1, `post {debtor: "alice" id: "next" creditor: "bob" amount: 100 value_date: 20823}`,
		`cancel_obligation {request_id: "cancel" debtor: "alice" id: "debt"}`)
	lockPairLeg := func(id string, businessDate uint32) pb.LegState {
		reserve := buildReserve(1, id, businessDate, 100)
		reserve.Allocations, reserve.Terms.FirstTimeoutMS, reserve.Terms.LeaseUntilMS = nil, f.timeMS+30_000, f.timeMS+30_000
		return f.applySwapCommand(1, reserve)
	}
	f.restartLedger(1)
	if state := lockPairLeg("early", 0); state != pb.LegRefused {
		t.Fatalf("before the cut-off, the leg has state=%s, expected %s", state, pb.LegRefused)
	}
	f.advanceCloses()
	f.runUntil(f.timeMS + 1000)
	if state := lockPairLeg("late", monday+1); state != pb.LegLocked {
		t.Errorf("after the cut-off, the leg has state=%s, expected %s", state, pb.LegLocked)
	}
	f.requireOpenDebts(1, "earlier=1", "next=100")
}

func TestDebtChangedOrNamedAfterMidnightWaitsForTheCutOff(t *testing.T) {
	for name, test := range map[string]struct {
		valueDate int
		change    string
	}{
		"raised":    {20823, `amend {request_id: "raise" debtor: "alice" id: "next" amount: 101}`},
		"advanced":  {20830, `amend {request_id: "advance" debtor: "alice" id: "next" value_date: 20823}`},
		"postponed": {20822, `amend {request_id: "postpone" debtor: "alice" id: "next" value_date: 20823}`},
		"named":     {valueDate: 20823},
	} {
		f := newFixture(t)
		f.scheduleMidnightClose()
		f.applyText(1, fmt.Sprintf(`post {debtor: "alice" id: "next" creditor: "bob" amount: 100 value_date: %d}`, test.valueDate),
			`cancel_obligation {request_id: "cancel" debtor: "alice" id: "debt"}`)
		f.runUntil(startTimeMS + swap.DayMS)
		reserveLeg := func(id string) pb.LegState {
			reserve := buildReserve(1, id, 0, 100)
			reserve.Allocations, reserve.Terms.FirstTimeoutMS, reserve.Terms.LeaseUntilMS = nil, f.timeMS+30_000, f.timeMS+30_000
			if test.change == "" {
				reserve.Allocations = wire.AppendAllocation(nil, "next", 100)
			}
			return f.applySwapCommand(1, reserve)
		}
		if test.change != "" {
			f.applyText(1, test.change)
		}
		if state := reserveLeg("early"); state != pb.LegRefused {
			t.Errorf("%s: before the cut-off, a leg of the next date's debt has state=%s, expected %s", name, state, pb.LegRefused)
			continue
		}
		// No close begins, so the wait ends.
		f.runUntil(f.timeMS + 6*60_000)
		if state := reserveLeg("late"); state != pb.LegLocked {
			t.Errorf("%s: after the wait, a leg of the debt has state=%s, expected %s", name, state, pb.LegLocked)
		}
	}
}
