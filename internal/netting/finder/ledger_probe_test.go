package finder_test

import (
	"fmt"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// runWithoutLedgers plays a coordinator that reaches every ledger but ledgerIDs, and returns its number of refusals.
func (f *fixture) runWithoutLedgers(durationMS int64, ledgerIDs ...uint32) (refusalCount int) {
	return f.runWithRefusals(durationMS, pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE, ledgerIDs...)
}

func (f *fixture) runWithRefusals(durationMS int64, reason pb.RefusalReason, ledgerIDs ...uint32) (refusalCount int) {
	for endMS := f.nowMS + durationMS; f.nowMS < endMS; f.runStep() {
		f.queued = slices.DeleteFunc(f.queued, func(submission *pb.CycleSubmission) bool {
			legIndex := slices.IndexFunc(submission.Legs, func(leg *pb.Leg) bool {
				return slices.Contains(ledgerIDs, leg.Ledger)
			})
			if legIndex >= 0 {
				refusalCount++
				f.refuseAttempt(f.startAttempt(submission, 0), legIndex, reason)
			}
			return legIndex >= 0
		})
		f.settleQueued()
	}
	return refusalCount
}

func (f *fixture) postTwoHopCycles(cycleCount int, firstLedger, secondLedger uint32) {
	for range cycleCount {
		name := f.newID()
		f.postFunded(firstLedger, "a"+name, "b"+name, 10)
		f.postFunded(secondLedger, "b"+name, "a"+name, 10)
	}
}

func TestRefusedLedgerGetsOneCycleEachSecond(t *testing.T) {
	t.Parallel()
	const cycleCount, outageS = 50, 10
	for _, workerCount := range []int{1, 4} {
		t.Run(fmt.Sprint("worker_count=", workerCount), func(t *testing.T) {
			config := newConfig()
			config.WorkerCount = workerCount
			f := newFixture(t, config)
			f.postTwoHopCycles(cycleCount, 1, 2)
			f.runWithoutLedgers(500, 2)
			f.postTwoHopCycles(cycleCount, 1, 3)
			if actual := f.runWithoutLedgers(outageS*1000, 2); actual < outageS/2 || actual > outageS {
				t.Errorf("refusal_count=%d in %d s, expected about one each second", actual, outageS)
			}
			if len(f.settled) != cycleCount {
				t.Errorf("%d cycles of the other ledgers settled, expected %d", len(f.settled), cycleCount)
			}
			f.runWithoutLedgers(1500)
			if len(f.settled) != 2*cycleCount {
				t.Errorf("%d cycles settled 1.5 s after the outage, expected %d", len(f.settled), 2*cycleCount)
			}
			if status := f.finder.GetStatus(); status.SubmittedCycleCount != uint64(len(f.settled)+f.refusedCount) {
				t.Errorf("status=%v, expected %d submitted cycles", status, len(f.settled)+f.refusedCount)
			}
		})
	}
}

func TestLedgerThatIsPausedWithoutAnEventGetsOneCycleEachSecond(t *testing.T) {
	t.Parallel()
	const cycleCount, pauseS, reason = 50, 10, pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED
	f := newFixture(t, newConfig())
	f.postTwoHopCycles(cycleCount, 1, 2)
	f.runWithRefusals(500, reason, 2)
	if actual := f.runWithRefusals(pauseS*1000, reason, 2); actual < pauseS/2 || actual > pauseS {
		t.Errorf("refusal_count=%d in %d s, expected about one each second", actual, pauseS)
	}
	if f.runWithoutLedgers(1500); len(f.settled) != cycleCount {
		t.Errorf("%d cycles settled 1.5 s after the pause, expected %d", len(f.settled), cycleCount)
	}
}

func TestLedgerReturnsWhileAnotherStaysRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newConfig())
	f.postTwoHopCycles(200, 2, 3)
	f.postTwoHopCycles(5, 1, 2)
	f.postTwoHopCycles(5, 1, 3)
	f.runWithoutLedgers(5000, 2, 3)
	f.runWithoutLedgers(3000, 3)
	if len(f.settled) != 5 {
		t.Errorf("%d cycles settled, expected the 5 that avoid ledger 3", len(f.settled))
	}
}
