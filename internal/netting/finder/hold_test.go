package finder_test

import (
	"fmt"
	"testing"
	"time"
)

func TestOverloadedFinderHoldsNewPostingsAndSettlesThemLater(t *testing.T) {
	const cyclesPerStep, stepCount = 1000, 24
	config := newConfig()
	config.MaxInFlight, config.NettingWindow = 2000, 100*time.Millisecond
	f := newFixture(t, config)
	// Nothing settles during the traffic, so the searches get no capacity.
	for step := range stepCount {
		for index := step * cyclesPerStep; index < (step+1)*cyclesPerStep; index++ {
			debtor, creditor := fmt.Sprint("a", index), fmt.Sprint("b", index)
			f.postObligation(1, debtor, creditor, int64(2*index+1))
			f.postObligation(1, creditor, debtor, int64(2*index+2))
		}
		f.runStep()
	}
	if actual, expected := f.finder.GetPairCount(), 30*cyclesPerStep; actual > expected {
		t.Errorf("the graph has pair_count=%d, expected at most %d", actual, expected)
	}
	f.runUntilIdle()
	if actual, expected := len(f.settled), stepCount*cyclesPerStep; actual != expected {
		t.Errorf("%d cycles settled, expected %d", actual, expected)
	}
}
