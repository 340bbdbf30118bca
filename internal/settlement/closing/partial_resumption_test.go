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
		f.applyText(number+1, `day {advance {date: 20822 ledger_count: 2 is_reapplied: true pay_due: true}}`,
			`set_paused {request_id: "restored" paused: true}`)
	}
	return f
}

func TestCloseInBackupEndsWhileOneLedgerStaysPaused(t *testing.T) {
	f := newRestoredClose(t)
	f.applyText(1, `set_paused {request_id: "resumed"}`)
	for range 2 {
		f.timeMS += 60_000
		f.applyText(1, `day {advance {}}`)
		f.requireFirstPhase("before the lost writes are repeated", pb.DayBegun)
	}
	f.applyText(1, `day {end_reapplication: true}`)
	f.restartLedger(1)
	f.advanceCloses()
	f.timeMS += 10_000
	f.applyText(1, `day {advance {}}`)
	f.requireFirstPhase("after ledger=1 was resumed", pb.DayClosed)
	f.requireStatements("0 +100 -100rent 0", "0 0 unpaid=100")
}

func TestCloseInBackupPaysOnLedgersThatAreResumedTogether(t *testing.T) {
	f := newRestoredClose(t)
	f.applyText(1, `day {end_reapplication: true}`)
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

func TestSecondRestoreAwaitsItsOwnReapplication(t *testing.T) {
	f := newRestoredClose(t)
	f.applyText(1, `day {end_reapplication: true}`)
	var backup bytes.Buffer
	require.NoError(t, f.ledgers[0].Snapshot()(&backup))
	f.ledgers[0] = ledger.New(ledger.Config{ID: 1, LedgerCount: 3, ClusterID: "restored again"})
	require.NoError(t, f.ledgers[0].Restore(&backup))
	f.applyText(1, `set_paused {request_id: "resumed"}`)
	f.advanceCloses()
	f.timeMS += 60_000
	f.applyText(1, `day {advance {}}`)
	f.requireFirstPhase("before the second restore's lost writes are repeated", pb.DayBegun)
}
