package closing_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
