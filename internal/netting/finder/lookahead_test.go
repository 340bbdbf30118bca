package finder_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// runBusyPairRound posts debtCount debts in each direction of one pair, and settles the cycles of one round trip.
func (f *fixture) runBusyPairRound(debtCount int) {
	for range debtCount {
		f.postObligation(1, "a", "b", 1)
		f.postObligation(1, "b", "a", 1)
	}
	f.runStep()
	for _, submission := range f.queued {
		f.claimLegs(f.lockLegs(submission, 0))
	}
	f.queued = nil
}

// At 1 million postings/s, the busiest pair of the tiered workload posts about 200 debts in a round trip.
func TestBusyPairIsNettedAsFastAsItPosts(t *testing.T) {
	f := newFixture(t, newConfig())
	for round := range 5 {
		f.runBusyPairRound(200)
		if openCount := len(f.getOpenState(1).Obligations); openCount > 0 {
			t.Errorf("round=%d leaves open_count=%d, expected 0", round, openCount)
		}
	}
}

func TestPairWithOver250DebtsInEachRoundTripKeepsUp(t *testing.T) {
	const roundCount, debtsPerRound = 5, 400
	f := newFixture(t, newConfig())
	for range roundCount {
		f.runBusyPairRound(debtsPerRound)
	}
	if openCount := len(f.getOpenState(1).Obligations); openCount > 2*debtsPerRound {
		t.Errorf("open_count=%d exceeds the posts of one round trip", openCount)
	}
}

func TestLegsOfABusyPairAreGrantedInAnyOrder(t *testing.T) {
	const roundCount, debtsPerRound = 6, 2000
	for _, workerCount := range []int{1, 4} {
		config, random := newConfig(), rand.New(rand.NewPCG(uint64(workerCount), 0))
		config.WorkerCount = workerCount
		f := newFixture(t, config)
		// One large debt in the other direction limits no cycle.
		f.postObligation(1, "b", "a", 1e15)
		for range roundCount {
			for range debtsPerRound {
				f.postObligation(1, "a", "b", 1+int64(1e6*math.Exp(2*random.NormFloat64())))
			}
			f.runStep()
			random.Shuffle(len(f.queued), func(left, right int) { f.queued[left], f.queued[right] = f.queued[right], f.queued[left] })
			f.settleQueued()
		}
		if openCount := len(f.getOpenState(1).Obligations); openCount > debtsPerRound+250 || f.refusedCount > 0 {
			t.Errorf("worker_count=%d leaves open_count=%d after refused_count=%d, expected about the %d posts of one round trip and no refusal",
				workerCount, openCount, f.refusedCount, debtsPerRound)
		}
	}
}

func TestCancellationBeyondTheWindowCausesNoRefusal(t *testing.T) {
	f := newFixture(t, newConfig())
	var ids []string
	for range 1000 {
		ids = append(ids, f.postObligation(1, "a", "b", 10))
	}
	f.postObligation(1, "b", "a", 2500)
	f.expectCleared(2 * 2500)
	for _, id := range ids[900:] {
		f.cancelObligation(1, "a", id)
	}
	f.postObligation(1, "b", "a", 10_000)
	f.expectCleared(2 * 9000)
	if f.refusedCount > 0 {
		t.Errorf("refused_count=%d, expected 0", f.refusedCount)
	}
}

func TestPartsOfABusyPairFitTheLockWindow(t *testing.T) {
	const maxCycleCount = 16
	config := newConfig()
	config.LockTimeout = time.Second
	f := newFixture(t, config)
	for range 8000 {
		f.postObligation(1, "a", "b", 10)
	}
	f.postObligation(1, "b", "a", 2500)
	f.expectCleared(2 * 2500)
	f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "b", SelfLocking: new(true)})
	f.postObligation(1, "b", "a", 77_500)
	f.runStep()
	if count := len(f.queued); count < 2 || count > maxCycleCount+1 {
		t.Errorf("cycle_count=%d await one agent, expected 2 to %d", count, maxCycleCount+1)
	}
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	f.expectCleared(2 * 80_000)
}
