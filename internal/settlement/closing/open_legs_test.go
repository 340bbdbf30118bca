package closing_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// cancelLeg ends the leg of reserve unpaid.
func (f *fixture) cancelLeg(number uint32, reserve *wire.Command) {
	f.applySwapCommand(number, &wire.Command{
		Kind: wire.CommandCancel, Terms: reserve.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE,
	})
}

func TestClosePaysDebtOfLegThatEndsUnpaid(t *testing.T) {
	for version, expected := range map[uint8]string{
		machine.VersionDrainedCutOff - 1: "0 +100 -70rent 30 unpaid=30rent",
		machine.VersionDrainedCutOff:     "0 +100 -70rent -30rent 0",
	} {
		f := newFixtureWithVersion(t, version)
		f.lockLeg(1, "cycle", 0, 30)
		f.closeDayWithPayments(monday)
		f.restartLedger(1)
		f.cancelLeg(1, buildReserve(1, "cycle", 0, 30))
		f.advanceCloses()
		f.requireStatements(expected, "0 +100 100")
	}
}

func TestCloseSpendsReceiptOfOpenLeg(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `post {debtor: "bob" id: "large" creditor: "carol" amount: 500}`)
	f.lockLeg(1, "cycle", 0, 100)
	f.lockLeg(2, "cycle", 0, 100)
	f.closeDayWithPayments(monday)
	f.claimLeg(2, "cycle")
	f.claimLeg(1, "cycle")
	f.advanceCloses()
	f.requireOpenDebts(1, "large=400")
	f.requireStatements("0 +100 -100rent 0", "0 +100 100")
}

// buildSetOffReserve returns a leg on ledger 1 from payer to payee, which needs no funds and may wait in a queue.
func buildSetOffReserve(id, payer, payee string) *wire.Command {
	reserve := buildReserve(1, id, 0, 1)
	reserve.Payer, reserve.Payee, reserve.Allocations = payer, payee, wire.AppendAllocation(nil, id, 1)
	reserve.Terms.Ledgers, reserve.SetOff, reserve.WaitUntilMS = [swap.MaxHops]uint8{1, 1}, true, startTimeMS+20_000
	return reserve
}

func TestNewLegWaitsForCutOffAndPaysNoUnpaidDebtor(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `post {debtor: "carol" id: "to-debtor" creditor: "dave" amount: 1}`,
		`post {debtor: "dave" id: "to-creditor" creditor: "erin" amount: 1}`)
	f.lockLeg(1, "cycle", 0, 30)
	f.closeDayWithPayments(monday)
	toDebtor, toCreditor := buildSetOffReserve("to-debtor", "carol", "dave"), buildSetOffReserve("to-creditor", "dave", "erin")
	requireStates := func(expected ...pb.LegState) {
		t.Helper()
		for index, reserve := range []*wire.Command{toDebtor, toCreditor} {
			if actual := f.applySwapCommand(1, reserve); actual != expected[index] {
				t.Fatalf("id=%s has state=%s, expected %s", reserve.Terms.SubmissionID, actual, expected[index])
			}
		}
	}
	requireStates(pb.LegQueued, pb.LegQueued)
	f.cancelLeg(1, buildReserve(1, "cycle", 0, 30))
	f.requireLedgerPhases(monday, pb.DayCutOff, pb.DayCutOff)
	requireStates(pb.LegRefused, pb.LegLocked)
}

func TestOtherLedgersCloseWhileLegOutlastsDrain(t *testing.T) {
	for number := uint32(1); number <= 2; number++ {
		f := newFixture(t)
		f.closeDay(monday - 1)
		outage := f.startOutage(0)
		f.lockLeg(number, "cycle", monday, 30)
		for _, date := range []uint32{monday, monday + 1} {
			if _, err := closing.BeginClose(t.Context(), outage, &pb.LedgerDay{Date: date, PayDue: true}); err != nil {
				t.Fatal(err)
			}
			for range 6 {
				f.runUntil(f.timeMS + 1000)
				f.advanceCloses()
			}
			if phase := f.readCalendar().States[2-number].FindDay(date).GetPhase(); phase != pb.DayClosed {
				t.Fatalf("date=%d has phase=%s on ledger=%d, expected %s", date, phase, 3-number, pb.DayClosed)
			}
		}
		if day := f.readCalendar().ListDays()[1]; day.Phase != pb.DayBegun || f.closer.GetClosedDate() != monday-1 {
			t.Fatalf("day={%v} and closed_date=%d, expected phase=%s and %d", day, f.closer.GetClosedDate(), pb.DayBegun, monday-1)
		}
		f.applyText(number, `post {debtor: "carol" id: "new" creditor: "dave" amount: 1}`)
		reserve := buildSetOffReserve("new", "carol", "dave")
		reserve.Terms.Ledgers, reserve.Terms.BusinessDate = [swap.MaxHops]uint8{uint8(number), uint8(number)}, monday
		if state := f.applySwapCommand(number, reserve); state != pb.LegLocked {
			t.Fatalf("after the drain, a new leg has state=%s, expected %s", state, pb.LegLocked)
		}
		f.cancelLeg(number, reserve)
		f.cancelLeg(number, buildReserve(number, "cycle", monday, 30))
		f.advanceCloses()
		f.requireLedgerPhases(monday+1, pb.DayClosed, pb.DayClosed)
		f.requireOpenDebts(number, "new=1")
	}
}

func TestDayIsStalledOnlyWithoutAStepInProgress(t *testing.T) {
	for _, payDue := range []bool{false, true} {
		f := newFixture(t)
		f.closeDay(monday - 1)
		f.lockLeg(1, "in doubt", monday, 30)
		outage := f.startOutage(2)
		expectStall := func(step string, expected bool) {
			t.Helper()
			if day, err := closing.ReadBegunDay(t.Context(), outage, monday, true); err != nil || day.IsStalled != expected {
				t.Fatalf("pay_due=%t, %s: day={%v} and error=%v, expected is_stalled=%t", payDue, step, day, err, expected)
			}
		}
		calendar, err := closing.ReadPartialCalendar(t.Context(), outage, monday)
		if err == nil {
			_, err = calendar.BeginClose(t.Context(), outage, &pb.LedgerDay{Date: monday, PayDue: payDue})
		}
		if err != nil {
			t.Fatal(err)
		}
		expectStall("before the cut-off", false)
		_ = outage.advanceBeyondLedgerWait()
		expectStall("before the leg's first timeout", !payDue)
		f.runUntil(startTimeMS + 31_000)
		expectStall("with a leg in doubt", true)
		if !payDue {
			f.applyText(1, `day {advance {date: 20822 ledger_count: 2 phase: DAY_PHASE_FENCED lease_holder: "gateway-2"}}`)
			expectStall("with a lease", false)
			f.runUntil(f.timeMS + 15_000)
			expectStall("after the lease", true)
		}
		f.cancelLeg(1, buildReserve(1, "in doubt", monday, 30))
		_ = outage.advanceBeyondLedgerWait()
		expectStall("after the leg's end", false)
	}
}

func TestPartialDayHasThePhaseOfTheActiveLedgers(t *testing.T) {
	calendar := &closing.Calendar{UnreachableLedgers: []uint32{3}, States: []*pb.DayState{
		{Days: []*pb.LedgerDay{{Date: monday, LedgerCount: 3, Phase: pb.DayClosed}}},
		{Days: []*pb.LedgerDay{{Date: monday, LedgerCount: 3, Phase: pb.DayBegun, Drain: &pb.LegDrain{AwaitedFirstTimeoutMs: 1}}}},
		nil,
	}}
	if day := calendar.ListPartialDays()[0]; day.Phase != pb.DayClosed || !slices.Equal(day.UnreachableLedgers, []uint32{3}) {
		t.Errorf("day={%v}, expected phase=%s without ledger 3", day, pb.DayClosed)
	}
	calendar.UnreachableLedgers, calendar.States[2] = nil, calendar.States[0]
	if day := calendar.ListPartialDays()[0]; day.Phase != pb.DayBegun || len(day.UnreachableLedgers) > 0 {
		t.Errorf("day={%v} without an absent ledger, expected phase=%s", day, pb.DayBegun)
	}
}
