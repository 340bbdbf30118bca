package finder_test

import (
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestInFlightLimitFollowsRecentSettlements(t *testing.T) {
	config := newConfig()
	config.MinInFlight, config.DrainTime = 8, time.Second
	f := newFixture(t, config)
	for range 200 {
		first, second := f.newID(), f.newID()
		f.postObligation(1, first, second, 10)
		f.postObligation(1, second, first, 10)
	}
	expectQueued := func(expected int) {
		t.Helper()
		// Each step starts only a part of the last eighth.
		for range 4 {
			f.runStep()
		}
		if len(f.queued) != expected {
			t.Fatalf("%d cycles are in flight after %d have settled, expected %d",
				len(f.queued), len(f.settled), expected)
		}
	}
	for _, expected := range []int{8, 16, 32} {
		expectQueued(expected)
		f.settleQueued()
	}
	f.finder.SetActive(false)
	for range config.DrainTime.Milliseconds()/stepMS + 3 {
		f.runStep()
	}
	f.finder.SetActive(true)
	expectQueued(8)
	f.runUntilIdle()
	f.expectCleared(200 * 2 * 10)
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
