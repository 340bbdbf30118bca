package closing_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/test/knownissue"
)

// restartAfterTimeGap returns a cluster with a daily schedule whose clocks have advanced by gapDays at a restart.
// The debt on ledger 1 falls due on the last day of the gap.
func restartAfterTimeGap(t *testing.T, gapDays int64) *fixture {
	f := newFixture(t)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00" pay_due: true}}}`,
		fmt.Sprintf(`amend {request_id: "postpone" debtor: "alice" id: "debt" value_date: %d}`, monday+gapDays-1))
	f.timeMS += gapDays * swap.DayMS
	for number := range uint32(2) {
		f.restartLedger(number + 1)
		f.applyText(number+1, `day {advance {}}`)
	}
	f.closer = closing.NewCloser(f, "gateway-1")
	f.advanceCloses()
	return f
}

func TestScheduleClosesAndPaysAfterAnOutageOfDays(t *testing.T) {
	for _, gapDays := range []int64{2, 5, 30} {
		restartAfterTimeGap(t, gapDays).requireOpenDebts(1)
	}
}

// The previous test has the same inputs and expects the opposite. See journal/bugs/replication/clock-jump.md.
func TestKnownIssueStartWithEveryClockAheadClosesNoDate(t *testing.T) {
	var err error
	if date := restartAfterTimeGap(t, 5).closer.GetClosedDate(); date != 0 {
		err = fmt.Errorf("date=%s is closed, expected none", swap.FormatDate(date))
	}
	knownissue.ExpectFailure(t, "date=2027-01-08 is closed", err)
}
