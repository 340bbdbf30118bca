package finder_test

import (
	"fmt"
	"testing"
	"time"
)

// newLoadedFixture has a netting window, and debtCount old debts without a cycle among 2*debtCount participants.
func newLoadedFixture(t *testing.T, window time.Duration, debtCount int) *fixture {
	config := newConfig()
	config.NettingWindow = window
	f := newFixture(t, config)
	for index := range debtCount {
		f.postObligation(1, fmt.Sprint("borrower", index), fmt.Sprint("lender", index), int64(1_000+index))
	}
	f.runUntilIdle()
	f.nowMS += time.Second.Milliseconds()
	f.runStep()
	return f
}

// postUnrelatedDebts posts count debts with distinct amounts, which close no cycle.
func (f *fixture) postUnrelatedDebts(count int) {
	for index := range count {
		f.postObligation(1, "borrower0", fmt.Sprint("lender", index), int64(1_000_000+f.idCount))
	}
}

// postChains posts count paths of two debts with equal amounts.
func (f *fixture) postChains(count int) {
	for index := range count {
		f.postObligation(1, "first", "second", int64(500+index))
		f.postObligation(2, "second", "third", int64(500+index))
	}
}

// measureCycleDelayMS returns the time from the posting of a cycle of unequal amounts to its submission.
func (f *fixture) measureCycleDelayMS() int64 {
	debtor, creditor, startMS := f.newID(), f.newID(), f.nowMS
	f.postObligation(1, debtor, creditor, 30)
	f.postObligation(1, creditor, debtor, 20)
	for len(f.queued) == 0 && f.nowMS-startMS < time.Minute.Milliseconds() {
		f.runStep()
	}
	return f.nowMS - startMS
}

func TestWindowAppliesOnlyWhereItSavesLegsOrValue(t *testing.T) {
	t.Parallel()
	const window = 350 * time.Millisecond
	testCases := []struct {
		name            string
		window          time.Duration
		postTraffic     func(f *fixture)
		expectedDelayMS int64
	}{
		{name: "unequal amounts", window: window, expectedDelayMS: stepMS,
			postTraffic: func(f *fixture) { f.postUnrelatedDebts(500) }},
		{name: "equal amounts of one debtor", window: window, expectedDelayMS: stepMS, postTraffic: func(f *fixture) {
			for index := range 100 {
				f.postObligation(1, "borrower0", fmt.Sprint("lender", index), 77)
			}
		}},
		{name: "a few equal chains", window: window, expectedDelayMS: stepMS,
			postTraffic: func(f *fixture) { f.postChains(3) }},
		{name: "equal chains", window: window, expectedDelayMS: 350,
			postTraffic: func(f *fixture) { f.postChains(20) }},
		{name: "equal chains have ended", window: window, expectedDelayMS: stepMS, postTraffic: func(f *fixture) {
			f.postChains(20)
			f.runUntilIdle()
			f.postUnrelatedDebts(1_000)
		}},
		{name: "a high rate", window: window, expectedDelayMS: 350,
			postTraffic: func(f *fixture) { f.postUnrelatedDebts(5_000) }},
		{name: "a long window", window: time.Second, expectedDelayMS: 1_000, postTraffic: func(*fixture) {}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			f := newLoadedFixture(t, testCase.window, 11_000)
			testCase.postTraffic(f)
			if delayMS := f.measureCycleDelayMS(); delayMS != testCase.expectedDelayMS {
				t.Errorf("the cycle started after delay_ms=%d, expected %d", delayMS, testCase.expectedDelayMS)
			}
		})
	}
}

// Netted at once, the mutual debts would leave 10 in 100 for the longer cycle, and clear 210 instead of 300.
func TestBurstAfterUnequalTrafficIsPlannedAsOneBatch(t *testing.T) {
	t.Parallel()
	const oldParticipantCount, copyCount = 66, 120
	f := newLoadedFixture(t, 350*time.Millisecond, 0)
	for debtor := range oldParticipantCount {
		for creditor := range debtor {
			f.postObligation(1, fmt.Sprint("old", debtor), fmt.Sprint("old", creditor), int64(1_000+f.idCount))
		}
	}
	f.runUntilIdle()
	f.nowMS += time.Second.Milliseconds()
	f.runStep()
	for _, debt := range []struct {
		debtor, creditor string
		amount           int64
	}{{"a", "b", 100}, {"b", "a", 90}, {"b", "c", 110}, {"c", "a", 120}} {
		for index := range uint32(copyCount) {
			f.postObligation(1+index%3, debt.debtor, debt.creditor, debt.amount)
		}
		f.runStep()
	}
	f.expectCleared(copyCount * 300)
}

// A plan of a large market takes many seconds, during which no sweep runs.
func TestPostingsThatAStallHasDelayedStartNoPlan(t *testing.T) {
	t.Parallel()
	const debtorCount, postingsPerStep, stallStepCount = 3_000, 750, 20
	for _, steadyStepCount := range []int{0, 80} {
		f := newLoadedFixture(t, 350*time.Millisecond, debtorCount)
		postDebts := func(count int) {
			for range count {
				debtor, creditor := f.idCount%debtorCount, f.idCount/debtorCount
				f.postObligation(1, fmt.Sprint("borrower", debtor), fmt.Sprint("lender", creditor), int64(f.idCount))
			}
		}
		for range steadyStepCount {
			postDebts(postingsPerStep)
			f.runStep()
		}
		postDebts(stallStepCount * postingsPerStep)
		f.nowMS += stallStepCount * stepMS
		f.finder.SetTime(f.nowMS)
		f.deliverEvents(1)
		hasJob := false
		for endMS := f.nowMS + 2_000; f.nowMS < endMS; f.nowMS += stepMS {
			f.finder.Plan(f.nowMS)
			hasJob = hasJob || f.finder.TakeJob() != nil
		}
		if isBurst := steadyStepCount == 0; hasJob != isBurst {
			t.Errorf("after steady_step_count=%d, has_job=%t, expected %t", steadyStepCount, hasJob, isBurst)
		}
	}
}

func TestHighRateRoutesALongCycleOverTheLargestDebt(t *testing.T) {
	t.Parallel()
	config := newConfig()
	config.NettingWindow = 300 * time.Millisecond
	f := newFixture(t, config)
	f.postFunded(2, "b", "c", 10)
	f.postFunded(3, "b", "c", 500)
	f.postFunded(2, "c", "a", 400)
	f.runUntilIdle()
	f.postFunded(2, "a", "b", 100)
	f.runStep()
	f.runStep()
	// These wait on ledger 1 while the debt of a leaves the window.
	for index := range 11_000 {
		f.postObligation(1, fmt.Sprint("debtor", index), fmt.Sprint("creditor", index), int64(1000+index))
	}
	f.expectCleared(3 * 100)
	if len(f.settled) != 1 {
		t.Errorf("%d cycles settled, expected 1", len(f.settled))
	}
}
