package finder_test

import (
	"testing"
	"time"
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
