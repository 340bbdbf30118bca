package workload

import (
	"iter"
	"slices"
	"testing"
	"time"
)

func TestReadAheadKeepsTheSchedule(t *testing.T) {
	// The blocks of the first rate end at millisecondsPerBlock, and those of the second at debtsPerBlock.
	for _, rate := range []float64{100, 10_000} {
		parameters := NewDefaultParameters()
		parameters.Rate, parameters.Duration = rate, 3*time.Second
		generator, err := New(parameters)
		if err != nil {
			t.Fatal(err)
		}
		getNext, stop := iter.Pull2(generator.scheduleDebts(shortReadAheadBlocks))
		for expectedMS, expected := range generator.drawSchedule() {
			atMS, debts, found := getNext()
			if !found || atMS != expectedMS || !slices.Equal(debts, expected) {
				t.Fatalf("rate=%v: at_ms=%d has %v, expected at_ms=%d with %v", rate, atMS, debts, expectedMS, expected)
			}
		}
		if atMS, _, found := getNext(); found {
			t.Errorf("rate=%v: at_ms=%d follows the end of the day", rate, atMS)
		}
		stop()
	}
}
