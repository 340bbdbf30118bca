package graph_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

func buildQuery(network *graph.Network, edge int32) graph.Query {
	return graph.Query{
		Payer: network.GetEdge(edge).GetPayerAccount(), Edge: edge,
		Ledgers: graph.AllLedgers, MinAmount: 1, ScanLimit: math.MaxInt,
	}
}

// listMatches returns, by brute force, the cycles that query accepts.
func listMatches(problem *graph.Problem, query graph.Query) (matches [][]int32) {
	for first, edge := range problem.Edges {
		if int32(first) != query.Edge && (query.Edge != compact.None || edge.GetPayerAccount() != query.Payer) {
			continue
		}
		for _, cycle := range listCycles(problem, int32(first)) {
			if canCarry(problem, cycle, query.MinAmount) && !slices.ContainsFunc(cycle, func(index int32) bool {
				return !query.Ledgers.Contains(problem.Edges[index].Ledger)
			}) {
				matches = append(matches, cycle)
			}
		}
	}
	return matches
}

func TestFindCycleAgreesWithBruteForce(t *testing.T) {
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		participantCount := 3 + random.IntN(14)
		problem := drawProblem(random, participantCount, participantCount+random.IntN(22), 5)
		network := buildNetwork(problem)
		searcher := graph.NewSearcher(network)
		for index, edge := range problem.Edges {
			query := buildQuery(network, int32(index))
			query.MinAmount = min(1+random.Int64N(2), edge.Capacity)
			if random.IntN(4) == 0 {
				query.Edge = compact.None
			}
			if random.IntN(8) == 0 {
				query.Ledgers &^= graph.Ledger(random.IntN(3)).AsSet()
			}
			expected := listMatches(problem, query)
			result := searcher.FindCycle(query)
			cycle, outcome := result.Cycle, result.Outcome
			if outcome == graph.OutcomeFound && !containsCycle(expected, cycle.GetEdges()) ||
				outcome != graph.OutcomeFound && len(expected) > 0 {
				t.Fatalf("seed=%d: FindCycle(%+v) = %v with outcome=%d, expected one of %v",
					seed, query, cycle.GetEdges(), outcome, expected)
			}
		}
	}
}

// Participant 1 has no cash. The shortest closed walk passes through it twice,
// once on each ledger, and neither half of that walk is fundable.
func TestFindCycleLooksPastWalkThatRepeatsParticipant(t *testing.T) {
	problem := &graph.Problem{ParticipantCount: 6, LedgerCount: 2, SetOff: true, Cash: slices.Repeat([]int64{1}, 12)}
	problem.Cash[2], problem.Cash[3] = 0, 0
	for _, hop := range [][3]int32{
		{0, 1, 0}, {1, 2, 0}, {2, 1, 1}, {1, 0, 1}, {2, 3, 0}, {3, 4, 0}, {4, 5, 0}, {5, 0, 0},
	} {
		problem.Edges = append(
			problem.Edges,
			graph.Edge{Debtor: hop[0], Creditor: hop[1], Ledger: graph.Ledger(hop[2]), Capacity: 1},
		)
	}
	network := buildNetwork(problem)
	cycle := graph.NewSearcher(network).FindCycle(buildQuery(network, 0)).Cycle
	if expected := []int32{0, 1, 4, 5, 6, 7}; !slices.Equal(cycle.GetEdges(), expected) {
		t.Errorf("FindCycle = %v, expected %v", cycle.GetEdges(), expected)
	}
}

func buildRing(hopCount int, amount int64) *graph.Problem {
	problem := &graph.Problem{ParticipantCount: hopCount, LedgerCount: 1, SetOff: true, Cash: make([]int64, hopCount)}
	for debtor := range int32(hopCount) {
		problem.Edges = append(
			problem.Edges,
			graph.Edge{Debtor: debtor, Creditor: (debtor + 1) % int32(hopCount), Capacity: amount},
		)
	}
	return problem
}

func TestSearchesRespectHopLimitAndScanLimit(t *testing.T) {
	testCases := []struct {
		hopCount, scanLimit int
		expectedOutcome     graph.Outcome
		expectedMatch       int64
	}{
		{hopCount: 2, scanLimit: 1000, expectedOutcome: graph.OutcomeFound, expectedMatch: 7},
		{hopCount: 8, scanLimit: 1000, expectedOutcome: graph.OutcomeFound, expectedMatch: 7},
		{hopCount: 8, scanLimit: 20, expectedOutcome: graph.OutcomeLimited, expectedMatch: 7},
		{hopCount: 9, scanLimit: 1000, expectedOutcome: graph.OutcomeNone, expectedMatch: 0},
	}
	for _, testCase := range testCases {
		network := buildNetwork(buildRing(testCase.hopCount, 7))
		query := buildQuery(network, 0)
		query.ScanLimit = testCase.scanLimit
		outcome := graph.NewSearcher(network).FindCycle(query).Outcome
		if _, amount := network.FindMatchingCycle(0); outcome != testCase.expectedOutcome ||
			amount != testCase.expectedMatch {
			t.Errorf("%+v: outcome=%d, matching amount=%d", testCase, outcome, amount)
		}
	}
}
