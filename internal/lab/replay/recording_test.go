package replay

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestBatchedOutcomesAreTimedByTheirReceipt(t *testing.T) {
	var format dayfile.Format
	format.AddLedger("USD", 2)
	recorder := newRecorder(format, time.Minute)
	startTime := recorder.startClock()
	createSample := func(scheduledMS int64, offset time.Duration) outcomeSample {
		return outcomeSample{
			status: pb.CycleStatus_CYCLE_STATUS_SETTLED, scheduledMS: scheduledMS, receivedAt: startTime.Add(offset),
		}
	}
	recorder.recordOutcomes(
		createSample(2000, 2700*time.Millisecond), createSample(100, 400*time.Millisecond),
		createSample(0, -time.Second))
	report := recorder.createReport()
	if expected := (Latency{P50: 300, P99: 700, Max: 700}); report.Latency != expected {
		t.Errorf("latency is %+v, expected %+v", report.Latency, expected)
	}
	for second, expectedCount := range []int64{1, 0, 1} {
		if count := report.Series[second].CyclesSettled; count != expectedCount {
			t.Errorf("second=%d: cycles_settled=%d, expected %d", second, count, expectedCount)
		}
	}
}

func TestPostingTableKeepsEveryRowAndItsTime(t *testing.T) {
	obligations := []dayfile.Obligation{
		{ID: "1", Debtor: "A", Creditor: "B", Ledger: 1, Amount: 5},
		{ID: "1", Debtor: "B", Creditor: "C", Ledger: 1, Amount: 6, AtMS: 15},
		{ID: "1", Debtor: "A", Creditor: "C", Ledger: 14, Amount: 7, AtMS: 16},
		{ID: "longer", Debtor: "C", Creditor: "A", Ledger: 2, Amount: 1 << 50, AtMS: dayfile.MaxAtMS},
	}
	table := newPostingTable(obligations)
	events := slices.Collect(table.iterateEvents)
	for index, posted := range obligations {
		atMS := table.findAtMS(table.hashIdentity(posted.Ledger, posted.Debtor, posted.ID))
		if events[index] != posted.ToEvent() || atMS != posted.AtMS {
			t.Errorf("row %d is %+v with at_ms=%d, expected %+v", index, events[index], atMS, posted)
		}
	}
	if atMS := table.findAtMS(table.hashIdentity(13, "B", "1")); atMS != -1 {
		t.Errorf("an absent obligation has at_ms=%d, expected -1", atMS)
	}
}

func TestFundingTrackerFindsTheEventThatMadeACycleFundable(t *testing.T) {
	const startMS, skewMS = 1_000_000, 700
	settings, err := config.NewSettings("ledger.1.clock_skew=700ms")
	if err != nil {
		t.Fatal(err)
	}
	testCases := []struct {
		name                            string
		amount, amendedAtMS, expectedMS int64
		isDayFunded, hasTransfer        bool
	}{
		{name: "covered since the first deposit", amount: 20, expectedMS: 1000},
		{name: "covered again after a withdrawal", amount: 21, expectedMS: 3000},
		{name: "covered exactly by the second deposit", amount: 70, expectedMS: 3000},
		{name: "needs the last deposit", amount: 71, expectedMS: 4000},
		{name: "amended after it was funded", amount: 20, amendedAtMS: 2500, expectedMS: 2500},
		{name: "amended after its submission", amount: 20, amendedAtMS: 4600, expectedMS: 1000},
		{name: "short after a transfer", amount: 71, isDayFunded: true, hasTransfer: true, expectedMS: 4000},
		{name: "not followed on a funded day", amount: 71, isDayFunded: true},
	}
	for _, testCase := range testCases {
		tracker, available := newFundingTracker(settings, !testCase.isDayFunded), int64(0)
		if testCase.hasTransfer {
			tracker.observeChange(dayfile.Event{Action: dayfile.ActionTransfer, Ledger: 1, Participant: "A"})
		}
		for index, added := range []int64{100, -80, 50, 30, -testCase.amount} {
			available += added
			change := audit.FundsChange{
				Ledger: 1, Participant: "A", TimeMS: startMS + skewMS + 1000*int64(index+1), Added: added,
				Available: available,
			}
			if index == 4 {
				change.SubmissionID = "c"
			}
			tracker.observeFunds(change)
		}
		tracker.observeChange(dayfile.Event{
			Action: dayfile.ActionAmend, Ledger: 1, Participant: "A", ID: "o", AtMS: testCase.amendedAtMS,
		})
		legs := []*pb.Leg{{Ledger: 1, Payer: "A", Allocations: []*pb.Allocation{{ObligationId: "o"}}}}
		actualMS := tracker.takeFundableMS(&pb.Cycle{SubmissionId: "c", SubmittedAtMs: startMS + 4500, Legs: legs},
			startMS)
		if actualMS != testCase.expectedMS {
			t.Errorf("%s: at_ms=%d, expected %d", testCase.name, actualMS, testCase.expectedMS)
		}
	}
}
