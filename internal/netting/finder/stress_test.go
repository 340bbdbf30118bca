package finder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The ledgers refuse any leg that two workers have both planned. Run it with -race.
func TestConcurrentWorkersPlanNothingTwice(t *testing.T) {
	t.Run("searches", func(t *testing.T) { checkConcurrentWorkers(t, 0, true) })
	t.Run("sweeps", func(t *testing.T) { checkConcurrentWorkers(t, 8, true) })
	t.Run("searches with mandates only", func(t *testing.T) { checkConcurrentWorkers(t, 0, false) })
	t.Run("sweeps with mandates only", func(t *testing.T) { checkConcurrentWorkers(t, 8, false) })
}

func TestConcurrentWorkersKeepTheInFlightLimit(t *testing.T) {
	config := newConfig()
	config.WorkerCount, config.MaxInFlight = 8, 100
	f, random := newFixture(t, config), rand.New(rand.NewPCG(1, 0))
	for range 20 {
		// No two participants owe each other, so every cycle needs a search.
		for range 100 {
			debtor := random.IntN(60)
			creditor := (debtor + 1 + random.IntN(29)) % 60
			f.postFunded(1+random.Uint32N(3), fmt.Sprint(debtor), fmt.Sprint(creditor), 1+random.Int64N(1e6))
		}
		f.runStep()
	}
	if len(f.queued) != config.MaxInFlight {
		t.Errorf("in_flight_count=%d, expected %d", len(f.queued), config.MaxInFlight)
	}
}

func checkConcurrentWorkers(t *testing.T, hubDegree int32, hasSelfLocking bool) {
	const participantCount, hubCount = 1500, 10
	config := newConfig()
	config.WorkerCount, config.MaxInFlight = 8, 100_000
	f, random := newFixture(t, config), rand.New(rand.NewPCG(1, 0))
	if hubDegree > 0 {
		f.finder.ForceSweeps(hubDegree)
	}
	drawParticipant := func() string {
		return fmt.Sprint("p", random.IntN([]int{hubCount, participantCount, participantCount}[random.IntN(3)]))
	}
	for index := range participantCount {
		for ledger := range uint32(3) {
			f.depositFunds(ledger+1, fmt.Sprint("p", index), []int64{1, 20, 1e9}[random.IntN(3)])
		}
	}
	f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "p0", EscrowCap: new(int64(50))})
	if hasSelfLocking {
		f.setSelfLocking("p1", true)
	}
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	for range 40 {
		for range 300 {
			f.postObligation(1+random.Uint32N(3), drawParticipant(), drawParticipant(), 1+random.Int64N(40))
		}
		f.runStep()
		f.settleQueued()
	}
	f.runUntilIdle()
	if f.refusedCount > 0 || len(f.settled) < 2000 {
		t.Fatalf("%d cycles were refused and %d settled, expected 0 and at least 2000", f.refusedCount, len(f.settled))
	}
	settledCount := len(f.settled)
	f.config.WorkerCount = 1
	f.restartFinder()
	f.runUntilIdle()
	if len(f.settled) != settledCount {
		t.Errorf("a new finder settled %d more cycles, expected 0", len(f.settled)-settledCount)
	}
}

func TestImportDoesNotDelayOtherParticipants(t *testing.T) {
	config := newConfig()
	config.MaxInFlight = 40
	f, random := newFixture(t, config), rand.New(rand.NewPCG(1, 0))
	for debtor := range 100 {
		for creditor := range 100 {
			f.postObligation(1, fmt.Sprint(debtor), fmt.Sprint(creditor), 1000+random.Int64N(1e9))
		}
		if debtor%5 == 4 {
			f.runStep()
			f.settleQueued()
		}
	}
	f.runFor(time.Second)
	f.postObligation(1, "a", "b", 3)
	f.postObligation(1, "b", "c", 4)
	f.postObligation(1, "c", "a", 5)
	f.runFor(500 * time.Millisecond)
	isSettled := slices.ContainsFunc(f.settled,
		func(submission *pb.CycleSubmission) bool { return submission.Amount == 3 })
	if pendingCount := f.finder.GetStatus().PendingSearchCount; !isSettled || pendingCount < 1000 {
		t.Errorf("settled=%t with pending_search_count=%d, expected true with at least 1000", isSettled, pendingCount)
	}
}

func TestStandbyFindsOldAndRecentCyclesAfterTakeover(t *testing.T) {
	f := newFixture(t, newConfig())
	f.finder.SetActive(false)
	f.postObligation(1, "a", "b", 10)
	f.postObligation(1, "b", "a", 15)
	f.runFor(time.Minute)
	if pendingCount := f.finder.GetStatus().PendingSearchCount; pendingCount != 0 {
		t.Errorf("the standby has pending_search_count=%d, expected 0", pendingCount)
	}
	f.postObligation(1, "c", "d", 1)
	f.postObligation(1, "d", "c", 2)
	f.runStep()
	f.finder.SetActive(true)
	f.expectCleared(22)
	if f.settled[0].Amount != 1 {
		t.Errorf("the first cycle has amount=%d, expected the recent one of 1", f.settled[0].Amount)
	}
}

// postLargeBurst posts a debt of each of 230 participants, whose names begin with prefix, to each other one.
func (f *fixture) postLargeBurst(prefix string) {
	for debtor := range 230 {
		for creditor := range 230 {
			f.postObligation(1, fmt.Sprint(prefix, debtor), fmt.Sprint(prefix, creditor), int64(1000+230*debtor+creditor))
		}
	}
}

func TestUnrelatedDebtsDoNotWaitForALargeBurst(t *testing.T) {
	f := newWindowFixture(t)
	f.postObligation(1, "a", "b", 3)
	f.postObligation(1, "b", "a", 4)
	f.postLargeBurst("")
	// The plan's job is never run.
	for endMS := f.nowMS + 600; f.nowMS < endMS; f.nowMS += stepMS {
		f.deliverEvents(1)
		if cycles := f.finder.Plan(f.nowMS); len(cycles) == 1 && cycles[0].Amount == 3 {
			return
		}
	}
	t.Errorf("the unrelated cycle was not planned within 600 ms; status={%v}", f.finder.GetStatus())
}

func TestImportKeepsItsShareOfTheCyclesUntilItHasDrained(t *testing.T) {
	f := newWindowFixture(t)
	// The job of the first burst is never run, so the second one is searched debt by debt. No cycle finishes.
	for burst, durationMS := range []int64{2_000, 40_000} {
		f.postLargeBurst(fmt.Sprint(burst, "-"))
		for endMS := f.nowMS + durationMS; f.nowMS < endMS; f.nowMS += stepMS {
			f.deliverEvents(1)
			f.finder.Plan(f.nowMS)
		}
	}
	if count, expected := f.finder.GetStatus().InFlightCycleCount, uint64(f.config.MaxInFlight/4); count != expected {
		t.Errorf("in_flight_cycle_count=%d after 40 s of an import, expected %d", count, expected)
	}
}

// Every cycle has 9 hops, so each search reads most of the graph.
func TestCostlySearchesAreSpreadOverSteps(t *testing.T) {
	const layerCount, layerSize = 9, 100
	f := finder.NewWithAccounts(newConfig(), layerCount*layerSize)
	for debtor := range int32(layerCount * layerSize) {
		for creditor := (debtor + 1) % layerCount; creditor < layerCount*layerSize; creditor += layerCount {
			f.AddSearchedDebt(debtor, creditor, 10, 10)
		}
		f.QueueDeferredSearch(debtor, (debtor+1)%layerCount)
	}
	totalCount := 0
	for hasSearches := true; hasSearches; {
		scanCount, queuedCount := f.RunDeferredSearches()
		if scanCount > 2*finder.MaxStepScanCount {
			t.Fatalf("one step has scan_count=%d, expected at most %d", scanCount, 2*finder.MaxStepScanCount)
		}
		totalCount, hasSearches = totalCount+scanCount, queuedCount > 0
	}
	// A search that is lost would lower the total.
	if minCount := layerCount * layerSize * 5 * layerSize * layerSize; totalCount < minCount {
		t.Errorf("all searches have scan_count=%d, expected at least %d", totalCount, minCount)
	}
}
