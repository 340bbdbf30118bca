package closing_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const dayUnknown = pb.DayPhase_DAY_PHASE_UNSPECIFIED

// startStandbyOutage lets the closer run with every ledger, as a gateway does each second, before downLedger fails.
func (f *fixture) startStandbyOutage(downLedger uint32) *outageEnvironment {
	f.advanceCloses()
	return f.startOutage(downLedger)
}

func (e *outageEnvironment) endOutage() {
	e.downLedger = 0
	e.advanceCloses()
}

func requireErrorText(t *testing.T, err *pb.Error, expected string) {
	t.Helper()
	if !strings.Contains(err.GetMessage(), expected) {
		t.Fatalf("error=%v, expected one with %q", err, expected)
	}
}

func TestOtherCurrencyClosesWhileLedger1IsDown(t *testing.T) {
	f := newFixture(t)
	outage := f.startStandbyOutage(1)
	for _, date := range []uint32{monday, monday + 1} {
		if err := outage.closeReachableLedgers(date); err != nil {
			t.Fatal(err)
		}
		f.requireLedgerPhases(date, dayUnknown, pb.DayClosed)
	}
	outage.endOutage()
	f.requireLedgerPhases(monday+1, pb.DayClosed, pb.DayClosed)
	f.requireStatements("0 +100 -100rent 0", "0 +100 100", "0 0", "100 100")
}

func TestLedger1RecordsTheOperatorOfACloseThatBeganWithoutIt(t *testing.T) {
	f := newFixture(t)
	outage := f.startStandbyOutage(1)
	calendar, err := closing.ReadPartialCalendar(t.Context(), outage, monday)
	if err == nil {
		_, err = calendar.BeginClose(t.Context(), outage, &pb.LedgerDay{Date: monday, Actor: &pb.Actor{Subject: "olga"}})
	}
	if err != nil {
		t.Fatal(err)
	}
	outage.endOutage()
	if batches := f.readCalendar().States[0].UnrecordedActions; len(batches) != 1 || batches[0].Actions[0].Actor.Subject != "olga" {
		t.Errorf("unrecorded_actions=%v, expected one close by olga", batches)
	}
}

func TestProposalOfAFailedLedgerLosesToTheDecidedClose(t *testing.T) {
	for downLedger := uint32(1); downLedger <= 2; downLedger++ {
		t.Run(fmt.Sprint("ledger ", downLedger), func(t *testing.T) {
			f := newFixture(t)
			outage := f.startStandbyOutage(downLedger)
			f.applyText(downLedger, `day {proposed_after_date: 0 advance {date: 20823 ledger_count: 2}}`)
			if err := outage.closeReachableLedgers(monday); err != nil {
				t.Fatal(err)
			}
			// The ledger returns while the other is down, so only the shard knows the decision.
			outage.downLedger = 3 - downLedger
			requireErrorText(t, outage.closeReachableLedgers(monday+1), "date=2027-01-04 has begun before")
			outage.endOutage()
			f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
			f.requireLedgerPhases(monday+1, dayUnknown, dayUnknown)
		})
	}
}

func TestCloseThatBothLedgersHaveStoredIsNotReplaced(t *testing.T) {
	f := newFixture(t)
	outage := f.startStandbyOutage(1)
	for ledger := uint32(1); ledger <= 2; ledger++ {
		f.applyText(ledger, `day {proposed_after_date: 0 advance {date: 20823 ledger_count: 2}}`)
	}
	f.applyText(1, `day {advance {date: 20823 ledger_count: 2}}`)
	requireErrorText(t, outage.closeReachableLedgers(monday), "date=2027-01-05 has begun before")
	outage.endOutage()
	f.requireLedgerPhases(monday, dayUnknown, dayUnknown)
	f.requireLedgerPhases(monday+1, pb.DayClosed, pb.DayClosed)
}

func TestLedgerThatHasMissedTwoClosesBeginsNoneAlone(t *testing.T) {
	f := newFixture(t)
	outage := f.startStandbyOutage(2)
	for _, date := range []uint32{monday - 2, monday} {
		if err := outage.closeReachableLedgers(date); err != nil {
			t.Fatal(err)
		}
	}
	outage.downLedger = 1
	requireErrorText(t, outage.closeReachableLedgers(monday-1), "needs ledgers 1 and 2")
	outage.endOutage()
	f.requireLedgerPhases(monday-1, dayUnknown, dayUnknown)
	f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
}

func TestOutdatedCalendarSkipsNoDateOnLedger1(t *testing.T) {
	f := newFixture(t)
	outage := f.startStandbyOutage(1)
	outdated := f.readCalendar()
	for _, date := range []uint32{monday, monday + 1} {
		if err := outage.closeReachableLedgers(date); err != nil {
			t.Fatal(err)
		}
	}
	outage.downLedger = 0
	_, err := outdated.BeginClose(t.Context(), outage, &pb.LedgerDay{Date: monday + 1, PayDue: true})
	outage.endOutage()
	f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
	f.requireLedgerPhases(monday+1, pb.DayClosed, pb.DayClosed)
	requireErrorText(t, err, "no decision on date=2027-01-05")
}

// rollBackLedger returns a ledger to its state before the first close, as an accepted loss and its completion do.
func (f *fixture) rollBackLedger(number uint32) {
	copied := newFixture(f.t)
	copied.advanceCloses()
	f.ledgers[number-1], f.histories[number-1] = copied.ledgers[number-1], copied.histories[number-1]
}

func TestLedgerThatHasLostAClosedDayDecidesNoCloseWithoutTheOther(t *testing.T) {
	for lostLedger := uint32(1); lostLedger <= 2; lostLedger++ {
		for _, rivalDate := range []uint32{monday - 1, monday, monday + 1} {
			t.Run(fmt.Sprintf("ledger=%d,date=%s", lostLedger, swap.FormatDate(rivalDate)), func(t *testing.T) {
				f := newFixture(t)
				outage := f.startStandbyOutage(0)
				f.closeDay(monday)
				f.rollBackLedger(lostLedger)
				outage.downLedger = 3 - lostLedger
				err := outage.closeReachableLedgers(rivalDate)
				outage.endOutage()
				f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
				requireErrorText(t, err, "needs ledgers 1 and 2")
				if days := f.readCalendar().ListDays(); len(days) != 1 || days[0].PayDue {
					t.Errorf("days=%v, expected one without pay_due", days)
				}
				f.closeDay(monday + 1)
				f.requireLedgerPhases(monday+1, pb.DayClosed, pb.DayClosed)
			})
		}
	}
}

func TestAddedStandbyLedgerKnowsTheLastCloseWithoutIt(t *testing.T) {
	f := newFixture(t)
	allLedgers := f.ledgers
	f.ledgers = allLedgers[:1]
	f.closeDay(monday)
	f.ledgers = allLedgers
	outage := f.startStandbyOutage(1)
	requireErrorText(t, outage.closeReachableLedgers(monday), "expected a date after 2027-01-04")
	if err := outage.closeReachableLedgers(monday + 1); err != nil {
		t.Fatal(err)
	}
	f.requireLedgerPhases(monday+1, dayUnknown, pb.DayClosed)
}

func TestStandbyLedgerFollowsTheSchedule(t *testing.T) {
	testCases := []struct {
		name          string
		prepare       func(outage *outageEnvironment)
		expectedError string
	}{
		{name: "current copy", prepare: func(*outageEnvironment) {}},
		{name: "outdated copy", expectedError: "lacks its latest schedule", prepare: func(outage *outageEnvironment) {
			outage.runUntil(outage.timeMS + hourMS)
			outage.applyText(1, `day {set_schedule {request_id: "later" schedule {time: "23:00"}}}`)
			if err := closing.InvalidateStandbySchedule(outage.t.Context(), outage); err != nil {
				outage.t.Fatal(err)
			}
		}},
		{name: "unconfirmed gap", expectedError: "the time of ledger 2 has moved", prepare: func(outage *outageEnvironment) {
			outage.timeMS += 2 * hourMS
		}},
		{name: "confirmed gap", prepare: func(outage *outageEnvironment) {
			outage.timeMS += 2 * hourMS
			outage.applyText(1, fmt.Sprintf(`day {confirm_time {gap_until_ms: %d}}`, outage.timeMS))
			outage.applyPayload(2, 0, nil)
			outage.advanceCloses()
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t)
			f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00" pay_due: true}}}`)
			outage := f.startStandbyOutage(0)
			testCase.prepare(outage)
			outage.downLedger = 1
			f.runUntil(monday*swap.DayMS + 17*hourMS)
			err := outage.advanceBeyondLedgerWait()
			requireErrorText(t, err, testCase.expectedError)
			if day := f.readCalendar().States[1].FindDay(monday); (day.GetPhase() == pb.DayClosed && day.PayDue) != (testCase.expectedError == "") {
				t.Errorf("ledger=2 has day={%v} after error=%v, expected a close with pay_due only without an error", day, err)
			}
		})
	}
}

// runWithoutLedger1 advances only ledger 2's time by durationMS. Ledger 1 then starts with its clocks leadMS ahead.
func (f *fixture) runWithoutLedger1(durationMS, leadMS int64) {
	for endMS := f.timeMS + durationMS; f.timeMS < endMS; {
		f.timeMS = min(f.timeMS+hourMS/2, endMS)
		f.applyPayload(2, machine.RoleGateway, nil)
	}
	f.timeMS += leadMS
	f.applyPayload(1, machine.RoleGateway, nil)
}

func newScheduledFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00"}}}`)
	return f
}

func TestScheduledCloseRunsAfterALongOutageOfLedger1(t *testing.T) {
	f := newScheduledFixture(t)
	f.advanceCloses()
	f.runWithoutLedger1(2*hourMS, 0)
	f.advanceCloses()
	f.runUntil(startTimeMS + 17*hourMS)
	f.advanceCloses()
	f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
}

func TestStandbyLedgerConfirmsNoGapThatItHasNotRunThrough(t *testing.T) {
	for name, createGap := range map[string]func(*fixture){
		"ledger 1 is ahead": func(f *fixture) { f.runWithoutLedger1(2*hourMS, swap.DayMS) },
		"ledger 1 stays ahead": func(f *fixture) {
			f.runWithoutLedger1(18*hourMS, 0)
			f.timeMS += hourMS / 2
			f.applyPayload(1, machine.RoleGateway, nil)
		},
		"both have the gap": func(f *fixture) { f.restartAfterTimeGap(swap.DayMS) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newScheduledFixture(t)
			f.advanceCloses()
			createGap(f)
			f.requireCloseAwaitsConfirmation()
			f.requireCloseAwaitsConfirmation()
		})
	}
	t.Run("the first copy follows the gap", func(t *testing.T) {
		f := newScheduledFixture(t)
		f.restartAfterTimeGap(swap.DayMS)
		for range 5 {
			f.requireCloseAwaitsConfirmation()
		}
	})
}
