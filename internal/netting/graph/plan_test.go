package graph_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/test/longtest"
)

func TestComputeCirculationAgreesWithBruteForce(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 2))
		problem := drawProblem(random, 2+random.IntN(4), 8, 3)
		if seed%3 == 0 {
			problem.Cash = nil
		}
		amounts, isExact := graph.ComputeCirculation(problem)
		expected := findBestTotal(problem, make([]int64, 0, len(problem.Edges)))
		if !isExact || !isFeasible(problem, amounts) || sumAmounts(amounts) != expected {
			t.Fatalf("seed=%d: amounts=%v isExact=%t, expected a feasible total of %d",
				seed, amounts, isExact, expected)
		}
	}
}

// A circulation is maximal exactly if no cycle of increases and decreases
// raises its total. Bellman-Ford looks for one.
func TestComputeCirculationLeavesNoImprovingCycle(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 3))
		problem := drawProblem(random, 200, 250+random.IntN(1500), 1<<40)
		problem.Cash = nil
		amounts, _ := graph.ComputeCirculation(problem)
		gains, hasChanged := make([]int, problem.ParticipantCount), true
		raiseGain := func(participant int32, gain int) {
			if gain > gains[participant] {
				gains[participant], hasChanged = gain, true
			}
		}
		for pass := 0; pass <= problem.ParticipantCount && hasChanged; pass++ {
			hasChanged = false
			for index, edge := range problem.Edges {
				if amounts[index] < edge.Capacity {
					raiseGain(edge.Creditor, gains[edge.Debtor]+1)
				}
				if amounts[index] > 0 {
					raiseGain(edge.Debtor, gains[edge.Creditor]-1)
				}
			}
		}
		if hasChanged || !isFeasible(problem, amounts) {
			t.Fatalf("seed=%d: improvable=%t feasible=%t", seed, hasChanged, isFeasible(problem, amounts))
		}
	}
}

func TestComputeBoundSurvivesOverflow(t *testing.T) {
	total, isExact := graph.ComputeBound(buildRing(20, swap.MaxAmount))
	if actual := total.Format(0); isExact || actual != "20000000000000000000" {
		t.Errorf("ComputeBound = %s with isExact=%t, expected the sum of the debts and false", actual, isExact)
	}
}

func collectPlan(problem *graph.Problem) (cycles []graph.PlannedCycle, unchecked []int32) {
	unchecked = graph.ComputePlan(problem, 1, func(part []graph.PlannedCycle) { cycles = append(cycles, part...) })
	return cycles, unchecked
}

// applyPlan subtracts the plan from problem. A round's receipts arrive only when the next round starts.
func applyPlan(t *testing.T, seed uint64, problem *graph.Problem, cycles []graph.PlannedCycle) {
	t.Helper()
	receipts := map[graph.Account]int64{}
	for _, planned := range cycles {
		if planned.NeedsReceipts {
			for account, amount := range receipts {
				*getCash(problem, account) += amount
			}
			clear(receipts)
		}
		cycle := planned.GetEdges()
		if planned.Amount < 1 || !containsCycle(listCycles(problem, cycle[0]), cycle) ||
			!canCarry(problem, cycle, planned.Amount) {
			t.Fatalf("seed=%d: cycle %v cannot carry amount=%d", seed, cycle, planned.Amount)
		}
		for hopIndex, index := range cycle {
			edge := &problem.Edges[index]
			edge.Capacity -= planned.Amount
			if !isSetOff(problem, cycle, hopIndex) {
				*getCash(problem, edge.GetPayerAccount()) -= planned.Amount
			}
			if !isSetOff(problem, cycle, hopIndex+1) {
				receipts[edge.GetPayeeAccount()] += planned.Amount
			}
		}
	}
}

func TestComputePlanIsFundableAndNamesEdgeOfEveryRemainingCycle(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 4))
		problem := drawProblem(random, 3+random.IntN(12), 24, 1<<(1+random.IntN(20)))
		cycles, unchecked := collectPlan(cloneProblem(problem))
		applyPlan(t, seed, problem, cycles)
		for _, index := range unchecked {
			problem.Edges[index].Capacity = 0
		}
		for index := range int32(len(problem.Edges)) {
			if cycles := listCycles(problem, index); len(cycles) > 0 {
				t.Fatalf("seed=%d: cycle %v has no edge in unchecked=%v", seed, cycles[0], unchecked)
			}
		}
	}
}

// With ample cash and at most 8 participants, every circulation can be cut completely.
func TestComputePlanReachesBoundOnSmallGraphs(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 5))
		problem := drawProblem(random, 2+random.IntN(7), 30, 1_000_000)
		problem.Cash = slices.Repeat([]int64{1 << 40}, len(problem.Cash))
		amounts, _ := graph.ComputeCirculation(problem)
		var cleared int64
		cycles, _ := collectPlan(problem)
		for _, planned := range cycles {
			cleared += planned.Amount * int64(len(planned.GetEdges()))
		}
		if cleared != sumAmounts(amounts) {
			t.Fatalf("seed=%d: cleared=%d, expected %d", seed, cleared, sumAmounts(amounts))
		}
	}
}

func TestFindFeedbackEdgesIsEmptyForLongAcyclicChain(t *testing.T) {
	problem := buildRing(200_000, 1)
	if feedback := graph.FindFeedbackEdges(problem); len(feedback) != 1 {
		t.Errorf("the ring has %d feedback edges, expected 1", len(feedback))
	}
	problem.Edges = problem.Edges[1:]
	if feedback := graph.FindFeedbackEdges(problem); len(feedback) != 0 {
		t.Errorf("the chain has %d feedback edges, expected 0", len(feedback))
	}
}

// The problem is large enough for the solver's tolerance and the cutter's largest batches.
func TestComputePlanOfLargeProblemIsFundableForAnyWorkerCount(t *testing.T) {
	longtest.SkipIfShort(t)
	const participantCount = 20_000
	random := rand.New(rand.NewPCG(1, 6))
	problem := &graph.Problem{
		ParticipantCount: participantCount,
		LedgerCount:      1,
		Cash:             slices.Repeat([]int64{4_000}, participantCount),
	}
	for range 150_000 {
		debtor := random.Int32N(participantCount)
		creditor := (debtor + 1 + random.Int32N(participantCount-1)) % participantCount
		problem.Edges = append(problem.Edges, graph.Edge{Debtor: debtor, Creditor: creditor, Capacity: 256},
			graph.Edge{Debtor: creditor, Creditor: debtor, Capacity: 256})
	}
	for index := 0; index < len(problem.Edges); index += 20 {
		problem.Edges[index].Capacity += random.Int64N(256)
	}
	cycles, _ := collectPlan(cloneProblem(problem))
	var parallelCycles []graph.PlannedCycle
	graph.ComputePlan(cloneProblem(problem), 4, func(part []graph.PlannedCycle) {
		parallelCycles = append(parallelCycles, part...)
	})
	if len(cycles) == 0 || !slices.Equal(cycles, parallelCycles) {
		t.Fatalf("1 worker planned %d cycles and 4 workers %d, expected equal non-empty plans",
			len(cycles), len(parallelCycles))
	}
	for _, planned := range cycles {
		if !canCarry(problem, planned.GetEdges(), planned.Amount) {
			t.Fatalf("cycle %v cannot carry amount=%d", planned.GetEdges(), planned.Amount)
		}
		for _, index := range planned.GetEdges() {
			problem.Edges[index].Capacity -= planned.Amount
		}
	}
}
