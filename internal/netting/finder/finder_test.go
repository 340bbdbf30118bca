package finder_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newWindowFixture(t *testing.T) *fixture {
	config := newConfig()
	config.NettingWindow = 500 * time.Millisecond
	return newFixture(t, config)
}

func (f *fixture) expectQueued(expectedAmounts ...int64) {
	f.t.Helper()
	var amounts []int64
	for _, submission := range f.queued {
		amounts = append(amounts, submission.Amount)
	}
	if !slices.Equal(amounts, expectedAmounts) {
		f.t.Fatalf("the queued cycles have amounts %v, expected %v", amounts, expectedAmounts)
	}
}

func TestCycleStartsAtOnceWithoutWindow(t *testing.T) {
	f := newFixture(t, newConfig())
	f.postFunded(1, "a", "b", 30)
	f.postFunded(2, "b", "c", 20)
	f.postFunded(3, "c", "a", 40)
	f.runStep()
	f.expectQueued(20)
}

func TestPostingsOfABusyDebtShareOneLegInEachWindow(t *testing.T) {
	const postingCount, postingsPerWindow = 60, 10
	config := newConfig()
	config.NettingWindow = (postingsPerWindow - 1) * stepMS * time.Millisecond
	f := newFixture(t, config)
	f.postObligation(1, "b", "a", 1_000_000)
	// The old debts keep the new ones from forming a batch, and the chains make the window apply.
	f.postUnrelatedDebts(3_000)
	f.runUntilIdle()
	f.postChains(20)
	var sum int64
	for amount := range int64(postingCount) {
		f.postObligation(1, "a", "b", 1+amount)
		sum += 1 + amount
		f.runStep()
		f.settleQueued()
	}
	f.expectCleared(2 * sum)
	if actual, expected := len(f.settled), postingCount/postingsPerWindow; actual > expected+1 {
		t.Errorf("cycle_count=%d, expected at most %d", actual, expected+1)
	}
}

func TestWindowKeepsChainFromBeingSlicedAgainstBacklog(t *testing.T) {
	f := newWindowFixture(t)
	f.postFunded(1, "b", "a", 7)
	f.runUntilIdle()
	f.postFunded(1, "a", "b", 100)
	f.runStep()
	f.expectQueued()
	f.postFunded(2, "b", "c", 100)
	f.postFunded(3, "c", "a", 100)
	f.runStep()
	f.expectQueued(100)
	f.expectCleared(300)
}

func TestIncompleteChainWaitsBeyondWindow(t *testing.T) {
	testCases := []struct {
		name             string
		heardLedgerCount uint32
		expectedWaitMS   int64
	}{
		{name: "every ledger is heard", heardLedgerCount: 3, expectedWaitMS: 1000},
		{name: "a ledger is silent", heardLedgerCount: 2, expectedWaitMS: 2000},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newWindowFixture(t)
			f.postFunded(1, "c", "a", 7)
			f.runUntilIdle()
			f.postFunded(1, "a", "b", 100)
			f.postFunded(2, "b", "c", 100)
			startMS := f.nowMS
			for len(f.queued) == 0 && f.nowMS-startMS <= testCase.expectedWaitMS {
				for ledger := range testCase.heardLedgerCount {
					f.deliverEvents(ledger + 1)
				}
				f.planCycles()
			}
			f.expectQueued(7)
			if f.nowMS-startMS != testCase.expectedWaitMS {
				t.Errorf("the chain was sliced after %d ms, expected %d", f.nowMS-startMS, testCase.expectedWaitMS)
			}
		})
	}
}

func TestBurstIsPlannedAsOneBatch(t *testing.T) {
	f := newWindowFixture(t)
	for ledger := uint32(1); ledger <= 3; ledger++ {
		f.postFunded(ledger, "a", "b", 100)
		f.postFunded(ledger, "b", "a", 90)
		f.postFunded(ledger, "b", "c", 110)
		f.postFunded(ledger, "c", "a", 120)
		f.runStep()
	}
	f.expectCleared(900)
}

func TestNewDebtsDoNotWaitForRunningJob(t *testing.T) {
	f := newFixture(t, newConfig())
	f.postObligation(1, "a", "b", 10)
	f.postObligation(1, "b", "c", 20)
	f.deliverEvents(1)
	f.finder.Plan(f.nowMS)
	job := f.finder.TakeJob()
	if job == nil {
		t.Fatal("TakeJob() = nil, expected a job for two new debts")
	}
	f.postObligation(1, "c", "a", 30)
	for range 500 / stepMS {
		f.runStep()
	}
	f.expectQueued(10)
	job.Run(f.finder.ApplyJobResult)
	f.expectCleared(30)
}

// Two hubs with 20,000 arcs each put the cycle beyond the first scan limit.
func TestCycleBehindHubsIsFoundByExhaustiveSearch(t *testing.T) {
	f := newFixture(t, newConfig())
	for index := range 20_000 {
		f.postObligation(1, "b", fmt.Sprint("lender", index), 1000)
		f.postObligation(1, fmt.Sprint("borrower", index), "a", 1000)
	}
	f.postObligation(1, "b", "c", 5)
	f.postObligation(1, "c", "a", 6)
	f.expectCleared(0)
	f.postObligation(1, "a", "b", 7)
	f.expectCleared(15)
}

func TestBatchClearsMoreThanShortestCycle(t *testing.T) {
	f := newWindowFixture(t)
	f.postFunded(1, "a", "b", 100)
	f.postFunded(2, "b", "a", 90)
	f.postFunded(2, "b", "c", 110)
	f.postFunded(3, "c", "d", 120)
	f.postFunded(1, "d", "a", 130)
	f.restartFinder()
	f.expectCleared(400)
}

func TestLegPaysOldestObligationsFirst(t *testing.T) {
	f := newFixture(t, newConfig())
	f.postFunded(1, "a", "b", 10)
	second, third := f.postFunded(1, "a", "b", 25), f.postFunded(1, "a", "b", 30)
	f.postFunded(2, "b", "a", 30)
	f.expectCleared(60)
	actual := map[string]int64{}
	for _, obligation := range f.getOpenState(1).Obligations {
		actual[obligation.Id] = obligation.Settled
	}
	if expected := map[string]int64{second: 20, third: 0}; !maps.Equal(actual, expected) {
		t.Errorf("the open obligations have the settled amounts %v, expected %v", actual, expected)
	}
}

func TestLegIsSplitAtAllocationLimit(t *testing.T) {
	f := newFixture(t, newConfig())
	for range 2*swap.MaxPairAllocations + 1 {
		f.postObligation(1, "a", "b", 1)
	}
	f.postObligation(1, "b", "a", 1000)
	f.expectCleared(2 * (2*swap.MaxPairAllocations + 1))
	if len(f.settled) != 3 {
		t.Errorf("%d cycles settled, expected 3", len(f.settled))
	}
}

func TestDebtsOfOnePairMayExceedInt64(t *testing.T) {
	f := newFixture(t, newConfig())
	for range 20 {
		f.postObligation(1, "a", "b", swap.MaxAmount)
		f.postObligation(1, "b", "a", swap.MaxAmount)
	}
	f.runUntilIdle()
	if open := f.getOpenState(1).Obligations; len(open) != 0 {
		t.Errorf("%d obligations are open, expected 0", len(open))
	}
}

func TestBlockedCycleIsRetriedWhenFundsArrive(t *testing.T) {
	f := newFixture(t, newConfig())
	f.postObligation(1, "a", "b", 50)
	f.postFunded(2, "b", "a", 50)
	f.expectCleared(0)
	f.depositFunds(1, "a", 20)
	f.expectCleared(40)
	// This cycle's receipt on ledger 1 funds the rest.
	f.postFunded(1, "c", "a", 30)
	f.postFunded(3, "a", "c", 30)
	f.expectCleared(160)
}

// Each of three cycles funds the next, so one minor unit could clear 10^12 one unit at a time.
func TestCirculatingDustStops(t *testing.T) {
	f := newFixture(t, newConfig())
	for _, pair := range [][2]string{{"a", "b"}, {"b", "c"}, {"c", "a"}} {
		f.postObligation(1, pair[0], pair[1], 1e12)
		f.postObligation(2, pair[1], pair[0], 1e12)
	}
	f.config.SetOff = false
	f.depositFunds(1, "a", 1)
	f.depositFunds(2, "b", 1)
	f.depositFunds(2, "c", 1)
	f.restartFinder()
	f.runUntilIdle()
	if len(f.settled) == 0 || len(f.settled) > 100 {
		t.Fatalf("%d cycles settled, expected 1 to 100", len(f.settled))
	}
	dustCount := len(f.settled)
	for _, participant := range []string{"a", "b", "c"} {
		f.depositFunds(1, participant, 1e12)
		f.depositFunds(2, participant, 1e12)
	}
	f.expectCleared(6e12)
	if len(f.settled) > dustCount+10 {
		t.Errorf("%d more cycles settled after funding, expected at most 10", len(f.settled)-dustCount)
	}
}

func TestLargeAmountsGoFirstAndSmallOnesDoNotStarve(t *testing.T) {
	config := newConfig()
	config.MaxInFlight = 1
	f := newFixture(t, config)
	postPair := func(amount int64) {
		first, second := f.newID(), f.newID()
		f.postObligation(1, first, second, amount)
		f.postObligation(1, second, first, amount)
	}
	postPair(1)
	for range 8 {
		postPair(1000)
		postPair(1000)
		f.runStep()
		f.settleQueued()
	}
	smallIndex := slices.IndexFunc(f.settled, func(submission *pb.CycleSubmission) bool {
		return submission.Amount == 1
	})
	if len(f.settled) != 8 || smallIndex < 1 {
		t.Errorf("the small cycle has index %d among %d, expected an index from 1 among 8", smallIndex, len(f.settled))
	}
}

func TestCycleWithoutOutcomeIsPlannedAgainAfterCycleTimeout(t *testing.T) {
	f := newFixture(t, newConfig())
	f.postObligation(1, "a", "b", 10)
	f.postObligation(1, "b", "a", 10)
	f.runStep()
	f.queued = nil
	f.nowMS += f.config.CycleTimeout.Milliseconds() - 2*stepMS
	f.runStep()
	f.expectQueued()
	f.expectCleared(20)
}

func TestStandbyPlansOnlyAfterTakeover(t *testing.T) {
	f := newFixture(t, newConfig())
	f.finder.SetActive(false)
	f.postObligation(1, "a", "b", 10)
	f.postObligation(1, "b", "a", 15)
	f.runStep()
	f.expectQueued()
	f.finder.SetActive(true)
	f.expectCleared(20)
}

func TestExplainNamesCause(t *testing.T) {
	configureB := func(command *pb.ConfigureAccountCommand) func(*fixture) {
		command.Participant = "b"
		return func(f *fixture) { f.postFunded(2, "b", "a", 10); f.configureAccount(2, command) }
	}
	testCases := []struct {
		prepare             func(*fixture)
		expectedCause       pb.OpenCause
		expectedParticipant string
		expectedLedger      uint32
	}{
		{prepare: func(f *fixture) { f.postFunded(3, "b", "a", 10) }, expectedCause: pb.OpenCause_OPEN_CAUSE_NO_CYCLE},
		{prepare: func(f *fixture) {
			for index, debtor := range "bcdefghi" {
				f.postObligation(1, string(debtor), string("cdefghia"[index]), 10)
			}
		}, expectedCause: pb.OpenCause_OPEN_CAUSE_TOO_MANY_HOPS},
		{prepare: func(f *fixture) { f.postObligation(2, "b", "a", 10) },
			expectedCause: pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS, expectedParticipant: "b", expectedLedger: 2},
		{prepare: configureB(&pb.ConfigureAccountCommand{Suspended: proto.Bool(true)}),
			expectedCause: pb.OpenCause_OPEN_CAUSE_PARTICIPANT_SUSPENDED, expectedParticipant: "b", expectedLedger: 2},
		{prepare: configureB(&pb.ConfigureAccountCommand{SelfLocking: proto.Bool(true)}),
			expectedCause:       pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING,
			expectedParticipant: "b", expectedLedger: 2},
		{prepare: func(f *fixture) { f.postFunded(2, "b", "a", 10); f.setPaused(2, true) },
			expectedCause: pb.OpenCause_OPEN_CAUSE_LEDGER_PAUSED, expectedLedger: 2},
		{prepare: func(f *fixture) { f.postFunded(2, "b", "a", 10); f.finder.SetLedgerReachable(2, false) },
			expectedCause: pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE, expectedLedger: 2},
	}
	for _, testCase := range testCases {
		t.Run(testCase.expectedCause.String(), func(t *testing.T) {
			config := newConfig()
			config.Ledgers[2].Currency = "EUR"
			f := newFixture(t, config)
			id := f.postFunded(1, "a", "b", 10)
			testCase.prepare(f)
			// A finder that does not hear a ledger never becomes idle.
			f.runFor(time.Second)
			if len(f.settled) > 0 {
				t.Fatalf("settled=%v, expected none", f.settled)
			}
			actual := f.explainObligation(1, id)
			if actual.Cause != testCase.expectedCause || actual.BlockingParticipant != testCase.expectedParticipant ||
				actual.BlockingLedger != testCase.expectedLedger {
				t.Errorf("Explain = %v, expected participant=%q ledger=%d", actual, testCase.expectedParticipant,
					testCase.expectedLedger)
			}
		})
	}
}

func TestExplainFollowsObligationThroughEscrowCap(t *testing.T) {
	f := newWindowFixture(t)
	id := f.postFunded(1, "a", "b", 10)
	f.postFunded(2, "b", "a", 11)
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "b", EscrowCap: proto.Int64(5)})
	expectCause := func(expected pb.OpenCause) {
		t.Helper()
		if actual := f.explainObligation(1, id); actual.GetCause() != expected {
			t.Fatalf("Explain = %v, expected %s", actual, expected)
		}
	}
	f.runStep()
	expectCause(pb.OpenCause_OPEN_CAUSE_SCHEDULED)
	f.nowMS += 1000
	f.runStep()
	expectCause(pb.OpenCause_OPEN_CAUSE_ESCROW_CAP)
	f.settleQueued()
	f.runStep()
	expectCause(pb.OpenCause_OPEN_CAUSE_SCHEDULED)
	locked := f.lockLegs(f.queued[0], 0)
	f.queued = nil
	expectCause(pb.OpenCause_OPEN_CAUSE_IN_FLIGHT)
	f.claimLegs(locked)
	f.expectCleared(20)
	expectCause(pb.OpenCause_OPEN_CAUSE_UNSPECIFIED)
}

func TestRestartedFinderLoadsEveryPage(t *testing.T) {
	t.Parallel()
	// The names alone fill more than two pages.
	const pairCount = 6_000
	f := newFixture(t, newConfig())
	for index := range pairCount {
		f.postObligation(1, fmt.Sprintf("debtor-%050d", index), fmt.Sprintf("creditor-%050d", index), 10)
	}
	var answer pb.LedgerQueryResult
	f.decodeMessage(f.queryLedger(1, finder.EncodeOpenStateQuery()), &answer)
	f.restartFinder()
	if len(answer.DebtGraphPages) < 2 || f.finder.GetPairCount() != pairCount {
		t.Errorf("page_count=%d and pair_count=%d, expected at least 2 and %d",
			len(answer.DebtGraphPages), f.finder.GetPairCount(), pairCount)
	}
}

func TestSlowPlanOfARestartedFinderDelaysNoFundedCycleForLong(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newConfig())
	f.postObligation(1, "a", "b", 10)
	f.postFunded(2, "b", "a", 10)
	f.replaceFinder()
	for index := range f.ledgers {
		f.loadOpenState(uint32(index + 1))
	}
	f.finder.SetActive(true)
	f.finder.Plan(f.nowMS)
	// The job never ends.
	if f.finder.TakeJob() == nil {
		t.Fatal("the loaded debts have no job")
	}
	f.finder.Plan(f.nowMS + 1000)
	f.nowMS += 1000
	f.depositFunds(1, "a", 10)
	for range 2000 / stepMS {
		f.runStep()
	}
	if len(f.queued) != 1 {
		t.Errorf("%d cycles have started, expected 1", len(f.queued))
	}
}

func TestRestartedFinderPlansALargeBacklogOnlyIfItIsNotNetted(t *testing.T) {
	t.Parallel()
	const debtCount = 54_000
	for ringLength, expectsCover := range map[int]bool{swap.MaxHops: false, swap.MaxHops + 1: true} {
		var encoder journal.Encoder
		encoder.BeginBatch(journal.Header{})
		for index := range debtCount {
			encoder.AddAccountOpened(uint32(index), fmt.Sprint("p", index))
		}
		for index := range debtCount {
			encoder.AddPair(uint32(index), uint32(index/ringLength*ringLength+(index+1)%ringLength), 10)
		}
		// One short cycle is left in either case.
		encoder.AddPair(1, 0, 10)
		core := finder.New(newConfig())
		if _, err := core.NewDecoder(1).DecodeOpenState(pb.Encode(&pb.LedgerQueryResult{DebtGraph: encoder.GetBatch()}), core.Apply); err != nil {
			t.Fatal(err)
		}
		core.SetActive(true)
		cycles, job := core.Plan(0), core.TakeJob()
		if job.IsCover() != expectsCover {
			t.Fatalf("is_cover=%t with ring_length=%d, expected %t", job.IsCover(), ringLength, expectsCover)
		}
		job.Run(core.ApplyJobResult)
		for step := range int64(10) {
			cycles = append(cycles, core.Plan(step*stepMS)...)
		}
		if expectsCover && len(cycles) != 1 {
			t.Errorf("%d cycles have started, expected 1", len(cycles))
		}
	}
}
