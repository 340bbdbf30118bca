package replay

import (
	"testing"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
