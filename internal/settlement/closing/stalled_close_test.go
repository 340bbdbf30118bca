package closing_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// newPartlyResumedClose returns the result of newRestoredClose three hours after the resumption of ledger 1.
func newPartlyResumedClose(t *testing.T) *fixture {
	f := newRestoredClose(t)
	f.applyText(1, `set_paused {request_id: "resumed"}`)
	for range 3 {
		f.timeMS += time.Hour.Milliseconds()
		f.applyText(1, `day {advance {}}`)
		f.advanceCloses()
	}
	return f
}

// This execution equals that of the next test until the lost writes arrive.
func TestCloseInBackupIncludesWritesThatAreReappliedHoursAfterAResumption(t *testing.T) {
	f := newPartlyResumedClose(t)
	f.applyText(2, `transfer {request_id: "lost" payer: "$issuer" payee: "alice" amount: 7}`,
		`day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2 is_reapplied: true pay_due: true}}`,
		`set_paused {request_id: "resumed"}`)
	f.advanceCloses()
	f.requireStatements("0 +100 100 unpaid=100rent", "0 +7 7 unpaid=100")
}

// Without a loss report, no "cluster reapply" sends end_reapplication.
func TestKnownIssueCloseInBackupEndsWithoutALossReportWhileOneLedgerStaysPaused(t *testing.T) {
	f := newPartlyResumedClose(t)
	var err error
	if phase := f.readCalendar().ListDays()[0].Phase; phase != pb.DayClosed {
		err = fmt.Errorf("phase=%s, expected %s", phase, pb.DayClosed)
	}
	knownissue.ExpectFailure(t, "phase="+pb.DayBegun.String(), err)
}

func TestKnownIssueCloseEndsAlthoughOneBlockTimesOut(t *testing.T) {
	const date, maxBytes = monday + 1, 32 << 10
	w, random := newRandomWriter(t, 0), rand.New(rand.NewPCG(0, 0))
	for range 2000 {
		id := fmt.Sprintf("%x%x%x%x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
		w.applyText(1, fmt.Sprintf(`post {debtor: "carol" id: %q creditor: "dora" amount: 1}`, id))
	}
	w.advanceCloses()
	_, closeErr := closing.BeginClose(t.Context(), w, &pb.LedgerDay{Date: date})
	if closeErr != nil {
		t.Fatal(closeErr)
	}
	closer := closing.NewCloser(slowUplink{w.fixture, maxBytes}, "gateway-1")
	for range 10 {
		_, closeErr = closer.AdvanceCloses(t.Context())
	}
	var err error
	if closer.GetClosedDate() != date {
		err = fmt.Errorf("closed_date=%d with error=%q, expected %d", closer.GetClosedDate(), closeErr.GetMessage(), date)
	}
	knownissue.ExpectFailure(t, "did not answer", err)
}
