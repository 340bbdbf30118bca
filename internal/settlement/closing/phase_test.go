package closing_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
