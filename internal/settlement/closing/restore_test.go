package closing_test

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) requireFirstPhase(situation string, expected pb.DayPhase) {
	f.t.Helper()
	f.advanceCloses()
	if actual := f.readCalendar().ListDays()[0].Phase; actual != expected {
		f.t.Fatalf("phase=%s %s, expected %s", actual, situation, expected)
	}
}

// newRestoredClose returns paused ledgers whose backup has the beginning of a day that never reached its cut-off.
func newRestoredClose(t *testing.T) *fixture {
	f := newFixture(t)
	for number := range uint32(2) {
		f.applyText(number+1, `day {advance {date: 20822 ledger_count: 2 pay_due: true}}`,
			`set_paused {request_id: "restored" paused: true}`)
		var backup bytes.Buffer
		require.NoError(t, f.ledgers[number].Snapshot()(&backup))
		f.ledgers[number] = ledger.New(ledger.Config{ID: number + 1, LedgerCount: 3, ClusterID: "restored"})
		f.ledgers[number].AttachRows(f.histories[number].GetRows())
		require.NoError(t, f.ledgers[number].Restore(&backup))
	}
	return f
}

func TestCloseInBackupEndsWhileOneLedgerStaysPaused(t *testing.T) {
	f := newRestoredClose(t)
	f.applyText(1, `set_paused {request_id: "resumed"}`)
	f.restartLedger(1)
	f.advanceCloses()
	f.timeMS += 10_000
	f.applyText(1, `day {advance {}}`)
	f.requireFirstPhase("after ledger=1 was resumed", pb.DayClosed)
	f.requireStatements("0 +100 -100rent 0", "0 0 unpaid=100")
}

func TestCloseInBackupPaysOnLedgersThatAreResumedTogether(t *testing.T) {
	f := newRestoredClose(t)
	f.advanceCloses()
	f.timeMS += 60_000
	f.applyText(1, `day {advance {}}`)
	f.requireFirstPhase("while every ledger is paused", pb.DayBegun)
	f.applyText(1, `set_paused {request_id: "resumed"}`)
	f.requireFirstPhase("between the calls of one resumption", pb.DayBegun)
	f.applyText(2, `set_paused {request_id: "resumed"}`)
	f.requireFirstPhase("after every ledger was resumed", pb.DayClosed)
	f.requireStatements("0 +100 -100rent 0", "0 +100 100")
}

// Release 0.3.0 captured the ledgers of a backup at different moments.
func TestDayThatOneSnapshotHasFencedEndsOnTheOtherLedgers(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `day {advance {date: 20822 phase: DAY_PHASE_FENCED ledger_count: 2}}`)
	f.applyText(2, `set_paused {request_id: "restored" paused: true}`)
	f.advanceCloses()
	f.requireStatements("0 +100 100 unpaid=100rent", "0 0 unpaid=100")
}

func TestDayThatALedgerHasLostIsClosedAgain(t *testing.T) {
	for lostIndex := range 2 {
		f, copied := newFixture(t), newFixture(t)
		f.closeDay(monday)
		f.closeDay(monday + 1)
		f.ledgers[lostIndex], f.histories[lostIndex] = copied.ledgers[lostIndex], copied.histories[lostIndex]
		f.advanceCloses()
		f.advanceCloses()
		days := f.readCalendar().States[lostIndex].GetDays()
		if len(days) != 2 || days[0].Phase != pb.DayClosed || days[1].Phase != pb.DayClosed {
			t.Errorf("ledger=%d has days=%v, expected two closed ones", lostIndex+1, days)
		}
	}
}
