package finder_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestTakeoverStartsALargeBacklogGraduallyAndOldestFirst(t *testing.T) {
	const cyclesPerStep, backlogStepCount = 500, 10
	config := newConfig()
	config.MaxInFlight, config.NettingWindow = 100_000, 300*time.Millisecond
	f := newFixture(t, config)
	f.finder.SetActive(false)
	// A participant's name starts with its step. Only the last steps before the takeover close cycles.
	postStep := func(step int, closesCycles bool) {
		for index := range cyclesPerStep {
			debtor, creditor := fmt.Sprintf("%02d-a%d", step, index), fmt.Sprintf("%02d-b%d", step, index)
			amount := int64(2 * (1 + step*cyclesPerStep + index))
			f.postObligation(1, debtor, creditor, amount)
			if !closesCycles {
				creditor = "other-" + creditor
			}
			f.postObligation(1, creditor, debtor, amount+1)
		}
		f.runStep()
	}
	const takeoverStep = 36
	for step := range takeoverStep {
		// The window holds the last 6 steps, and a lost finder has left those before them.
		postStep(step, step >= takeoverStep-6-backlogStepCount)
	}
	f.finder.SetActive(true)
	var steps []int
	for step := takeoverStep; step < takeoverStep+2*backlogStepCount+1; step++ {
		postStep(step, true)
		if len(f.queued) > 2*cyclesPerStep {
			t.Fatalf("step=%d started %d cycles, expected at most %d", step, len(f.queued), 2*cyclesPerStep)
		}
		for _, submission := range f.queued {
			postedStep, _ := strconv.Atoi(submission.Legs[0].Payer[:2])
			steps = append(steps, postedStep)
		}
		// The cycles of one step start in any order.
		slices.Sort(steps[len(steps)-len(f.queued):])
		f.settleQueued()
	}
	if expected := (3*backlogStepCount + 1) * cyclesPerStep; len(steps) < expected || !slices.IsSorted(steps) {
		t.Errorf("%d cycles started with sorted=%t, expected %d in posting order",
			len(steps), slices.IsSorted(steps), expected)
	}
}

func TestTakeoverStartsWithSweepsOnlyAtHubs(t *testing.T) {
	for creditorCount, isExpected := range map[int]bool{10: true, 100_000: false} {
		config := newConfig()
		config.NettingWindow = 300 * time.Millisecond
		f := newFixture(t, config)
		f.finder.SetActive(false)
		for step := range 20 {
			for index := step * 1000; index < (step+1)*1000; index++ {
				f.postObligation(1, fmt.Sprint("debtor", index), fmt.Sprint("creditor", index%creditorCount),
					int64(1+index))
			}
			f.runStep()
		}
		f.finder.SetActive(true)
		f.runStep()
		if actual := f.finder.AreSweepsEnabled(); actual != isExpected {
			t.Errorf("sweeps enabled=%t with %d creditors, expected %t", actual, creditorCount, isExpected)
		}
		f.expectCleared(0)
	}
}

func TestTakeoverAfterAnExitDoesNotDelayLaterPostings(t *testing.T) {
	t.Parallel()
	config := newConfig()
	config.NettingWindow = 300 * time.Millisecond
	f := newFixture(t, config)
	f.finder.SetActive(false)
	const postingsPerStep, standbyStepCount = 1000, 20
	for step := range standbyStepCount {
		for index := step * postingsPerStep; index < (step+1)*postingsPerStep; index++ {
			f.postObligation(1, fmt.Sprint("debtor", index), fmt.Sprint("creditor", index), int64(10+index))
		}
		f.runStep()
	}
	f.finder.SetActive(true)
	f.finder.ShortenTakeover(0)
	f.postObligation(1, "a", "b", 1)
	f.postObligation(1, "b", "a", 2)
	for range config.NettingWindow.Milliseconds()/stepMS + 1 {
		f.runStep()
	}
	if len(f.queued) != 1 {
		t.Errorf("%d cycles have started after the netting window, expected 1", len(f.queued))
	}
}
