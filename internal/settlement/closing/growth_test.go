package closing_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addLedger opens ledger 3 as a gateway does, at the earliest step of the close that permits it.
func (f *fixture) addLedger() {
	f.t.Helper()
	f.ledgers = append(f.ledgers, ledger.New(ledger.Config{ID: 3, LedgerCount: 3, IsAdded: true}))
	f.histories = append(f.histories, memory.NewHistory())
	f.applyText(1, `announce_ledger: 3`)
	for stepCount := 0; closing.CheckAddedLedger(f.t.Context(), f, 3) != nil; stepCount++ {
		if _, err := f.closer.AdvanceCloses(f.t.Context()); err != nil || stepCount == 10 {
			f.t.Fatalf("AdvanceCloses returned %v at step %d, expected ledger 3 to open", err, stepCount)
		}
	}
	f.applyText(3, `inherit_controls {is_last: true}`)
}

func TestAddedLedgerHasNoNegativeClosingBalance(t *testing.T) {
	const cutOff = `day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2}}`
	f := newFixture(t)
	f.applyText(1, cutOff)
	f.applyText(2, cutOff)
	f.addLedger()
	// alice withdraws what a cycle of the next day has paid her on ledger 3.
	f.applyText(3, `transfer {request_id: "c" payer: "$issuer" payee: "bob" amount: 50}`,
		`post {debtor: "bob" id: "debt" creditor: "alice" amount: 50}`)
	for legIndex, number := range []uint32{1, 3} {
		reserve := buildReserve(uint32(legIndex+1), "new", monday+1, 50)
		reserve.Terms.Ledgers = [swap.MaxHops]uint8{1, 3}
		f.applySwapCommand(number, reserve)
	}
	f.claimLeg(3, "new")
	f.claimLeg(1, "new")
	f.applyText(3, `transfer {request_id: "withdrawal" payer: "alice" payee: "$issuer" amount: 50}`)
	f.advanceCloses()
	f.closeDay(monday + 1)
	f.requireStatements("0 +100 100 unpaid=100rent", "0 0 unpaid=100", "0 0",
		"100 -50rent 50 unpaid=50rent", "0 0 unpaid=100", "0 +50 -50 0")
}

func TestCloseCoversALedgerThatItsGatewayDoesNotKnow(t *testing.T) {
	f := newFixture(t)
	f.addLedger()
	f.applyText(1, `day {advance {date: 20822 phase: DAY_PHASE_BEGUN ledger_count: 2}}`)
	if day := f.readCalendar().States[0].FindDay(monday); day.LedgerCount != 3 || day.Phase != pb.DayBegun {
		t.Errorf("day = {%v}, expected ledger_count=3 before the cut-off", day)
	}
}

func TestDayPhaseDoesNotDecreaseWhileLedgerIsAdded(t *testing.T) {
	const cutOff = `day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2}}`
	f := newFixture(t)
	requirePhase := func(expected pb.DayPhase) {
		t.Helper()
		if day := f.readCalendar().ListDays()[0]; day.Phase != expected {
			t.Errorf("day={%v}, expected phase=%s", day, expected)
		}
	}
	f.applyText(1, cutOff)
	requirePhase(pb.DayBegun)
	f.applyText(2, cutOff)
	requirePhase(pb.DayCutOff)
	f.closer = closing.NewCloser(interceptingEnvironment{f, func(uint32, *pb.DayCommand) *pb.Error {
		requirePhase(pb.DayCutOff)
		return nil
	}}, "gateway-1")
	f.addLedger()
	requirePhase(pb.DayCutOff)
}

// outdatedEnvironment lists only the two initial ledgers.
type outdatedEnvironment struct{ *fixture }

func (e outdatedEnvironment) ListLedgers() []*pb.LedgerDescription {
	return e.fixture.ListLedgers()[:2]
}

func TestCalendarIsUnavailableIfDayCoversUnknownLedger(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday - 1)
	f.addLedger()
	if _, err := closing.ReadCalendar(t.Context(), outdatedEnvironment{f}, 0); err != nil {
		t.Fatalf("ReadCalendar returned %v, expected no error while no day covers ledger=3", err)
	}
	f.closeDay(monday)
	calendar, err := closing.ReadCalendar(t.Context(), outdatedEnvironment{f}, 0)
	if err == nil {
		t.Fatalf("phase=%s, expected UNAVAILABLE for a day with phase=%s",
			calendar.ListDays()[1].Phase, f.readCalendar().ListDays()[1].Phase)
	}
	if err.Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
		t.Errorf("ReadCalendar returned %v, expected UNAVAILABLE", err)
	}
}
