package finder_test

import (
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const testBaseInFlight = 8

// newBacklogFixture posts cycleCount pairs of mutual debts on ledger 1.
func newBacklogFixture(t *testing.T, cycleCount int) *fixture {
	config := newConfig()
	config.BaseInFlight, config.DrainTime = testBaseInFlight, time.Second
	f := newFixture(t, config)
	f.postMutualDebts(1, cycleCount)
	return f
}

func (f *fixture) postMutualDebts(ledgerID uint32, cycleCount int) {
	for range cycleCount {
		first, second := f.newID(), f.newID()
		f.postObligation(ledgerID, first, second, 10)
		f.postObligation(ledgerID, second, first, 10)
	}
}

func (f *fixture) expectQueuedCount(expected int) {
	f.t.Helper()
	// Each step starts only a part of the last eighth.
	for range 4 {
		f.runStep()
	}
	if len(f.queued) != expected {
		f.t.Fatalf("%d cycles are in flight after %d have settled, expected %d", len(f.queued), len(f.settled), expected)
	}
}

func TestInFlightLimitFollowsTheMeasuredRate(t *testing.T) {
	const cycleCount, settledPerStep = 600, 2
	f := newBacklogFixture(t, cycleCount)
	f.expectQueuedCount(testBaseInFlight)
	drainableCount, maxQueuedCount := settledPerStep*int(f.config.DrainTime.Milliseconds()/stepMS), 0
	for range 100 {
		if len(f.queued) < settledPerStep {
			t.Fatalf("%d cycles are in flight, expected at least %d", len(f.queued), settledPerStep)
		}
		waiting := slices.Clone(f.queued[settledPerStep:])
		f.queued = f.queued[:settledPerStep]
		f.settleQueued()
		f.queued = waiting
		f.runStep()
		maxQueuedCount = max(maxQueuedCount, len(f.queued))
	}
	if maxQueuedCount < drainableCount/2 || maxQueuedCount > testBaseInFlight+drainableCount {
		t.Errorf("up to %d cycles were in flight, expected %d to %d", maxQueuedCount, drainableCount/2, testBaseInFlight+drainableCount)
	}
	f.finder.SetActive(false)
	f.settleQueued()
	for range f.config.DrainTime.Milliseconds() / stepMS {
		f.runStep()
	}
	f.finder.SetActive(true)
	f.expectQueuedCount(testBaseInFlight)
	f.runUntilIdle()
	f.expectCleared(cycleCount * 2 * 10)
}

func TestFastClusterTakesABurstWithinFourRoundTrips(t *testing.T) {
	const cycleCount = 50 * testBaseInFlight
	f := newBacklogFixture(t, cycleCount)
	for range 4 {
		f.runStep()
		f.settleQueued()
	}
	if len(f.settled) != cycleCount {
		t.Errorf("%d cycles have settled, expected %d", len(f.settled), cycleCount)
	}
}

// With a quarter of the measured limit, an import whose cycles take over a quarter of the drain time would never speed up.
func TestImportGetsMostOfASmallLimit(t *testing.T) {
	for baseInFlight, expectedCapacity := range map[int]int{3_000: 2_250, 150_000: 50_000, 400_000: 100_000} {
		config := newConfig()
		config.BaseInFlight, config.MaxInFlight, config.DrainTime = baseInFlight, 400_000, time.Second
		if capacity := newFixture(t, config).finder.GetImportCapacity(); capacity != expectedCapacity {
			t.Errorf("limit=%d gives an import capacity=%d, expected %d", baseInFlight, capacity, expectedCapacity)
		}
	}
}

func TestOverloadSlowsResubmission(t *testing.T) {
	f := newBacklogFixture(t, 100)
	for _, expected := range []int{testBaseInFlight, testBaseInFlight / 2, testBaseInFlight / 4} {
		f.expectQueuedCount(expected)
		for _, submission := range f.queued {
			f.refuseAttempt(f.startAttempt(submission, 0), 0, pb.RefusalReason_REFUSAL_REASON_OVERLOAD)
		}
		f.queued = nil
		f.nowMS += time.Second.Milliseconds()
	}
	f.runUntilIdle()
	f.expectCleared(100 * 2 * 10)
}

func TestCyclesThatAwaitAnUnreachableLedgerLeaveTheLimitToOthers(t *testing.T) {
	f := newBacklogFixture(t, testBaseInFlight)
	f.expectQueuedCount(testBaseInFlight)
	f.finder.SetLedgerReachable(1, false)
	f.postMutualDebts(2, 100)
	f.nowMS += time.Second.Milliseconds()
	f.expectQueuedCount(2 * testBaseInFlight)
}

func TestLongQueueDoesNotDelayMutualDebtsWhileCapacityIsFree(t *testing.T) {
	config := newConfig()
	config.MaxInFlight = 80
	f := newFixture(t, config)
	// In a graph of fewer debts, the next ones would be planned together instead of queued.
	for range 2_100 {
		f.postObligation(1, f.newID(), f.newID(), 10)
	}
	f.postObligation(1, "early", "late", 5)
	f.runUntilIdle()
	for index := range int64(400) {
		first, second := f.newID(), f.newID()
		f.postObligation(1, first, second, 100+2*index)
		f.postObligation(1, second, first, 101+2*index)
	}
	f.runStep()
	f.settleQueued()
	// The queue would yield the newest and smallest debt last.
	f.postObligation(1, "late", "early", 1)
	f.runStep()
	if !slices.ContainsFunc(f.queued, func(cycle *pb.CycleSubmission) bool { return cycle.Amount == 1 }) {
		t.Fatalf("none of the %d cycles in flight has amount=1, expected the newest mutual debts", len(f.queued))
	}
}
