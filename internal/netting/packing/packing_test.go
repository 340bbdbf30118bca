package packing

import (
	"context"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

func drawProblem(random *rand.Rand, participantCount, edgeCount int, maxAmount int64) *graph.Problem {
	problem := &graph.Problem{ParticipantCount: participantCount}
	for range edgeCount {
		debtor := random.IntN(participantCount)
		problem.Edges = append(problem.Edges, graph.Edge{
			Debtor: int32(debtor), Creditor: int32((debtor + 1 + random.IntN(participantCount-1)) % participantCount),
			Capacity: 1 + random.Int64N(maxAmount),
		})
	}
	return problem
}

// visitCycles lists, by brute force, each rotation of each simple cycle of at most swap.MaxHops hops.
func visitCycles(problem *graph.Problem, visit func(edges []int32)) {
	outgoing := make([][]int32, problem.ParticipantCount)
	for index, edge := range problem.Edges {
		outgoing[edge.Debtor] = append(outgoing[edge.Debtor], int32(index))
	}
	var extendPath func(path []int32)
	extendPath = func(path []int32) {
		payee := problem.Edges[path[len(path)-1]].Creditor
		position := slices.IndexFunc(path, func(index int32) bool { return problem.Edges[index].Debtor == payee })
		if position == 0 {
			visit(path)
		} else if position < 0 && len(path) < swap.MaxHops {
			for _, index := range outgoing[payee] {
				extendPath(append(path, index))
			}
		}
	}
	for index := range problem.Edges {
		extendPath([]int32{int32(index)})
	}
}

func checkCycles(t *testing.T, problem *graph.Problem, cycles []graph.PlannedCycle) {
	t.Helper()
	edges := slices.Clone(problem.Edges)
	for _, planned := range cycles {
		hops, debtors := planned.GetEdges(), map[int32]bool{}
		for hopIndex, index := range hops {
			edge, next := &edges[index], edges[hops[(hopIndex+1)%len(hops)]]
			edge.Capacity -= planned.Amount
			if planned.Amount < 1 || edge.Capacity < 0 || edge.Creditor != next.Debtor || debtors[edge.Debtor] {
				t.Fatalf("cycle %v with amount=%d is invalid at hopIndex=%d", hops, planned.Amount, hopIndex)
			}
			debtors[edge.Debtor] = true
		}
	}
}

func TestSolveReturnsValidCyclesNearItsBound(t *testing.T) {
	var value, bound float64
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		participantCount := 2 + random.IntN(200)
		maxAmount := []int64{3, 1e6, 1e12, swap.MaxAmount}[seed%4]
		problem := drawProblem(random, participantCount, participantCount*(1+random.IntN(3)), maxAmount)
		solution := Solve(t.Context(), problem, nil, math.Inf(1), 1)
		checkCycles(t, problem, solution.Cycles)
		if !solution.HasBound || SumValue(solution.Cycles) > solution.Bound.ToFloat()*(1+1e-12) {
			t.Fatalf("seed=%d: value=%g exceeds bound=%g with HasBound=%t",
				seed, SumValue(solution.Cycles), solution.Bound.ToFloat(), solution.HasBound)
		}
		if maxAmount == 1e6 {
			value, bound = value+SumValue(solution.Cycles), bound+solution.Bound.ToFloat()
		}
	}
	if value < 0.98*bound || bound == 0 {
		t.Errorf("value=%g, expected at least 98%% of bound=%g", value, bound)
	}
}

// The bound is valid exactly if the prices cover every cycle, whatever multipliers they start from.
func TestComputeBoundPricesEveryCycle(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		participantCount := 2 + random.IntN(40)
		problem := drawProblem(random, participantCount, participantCount*(1+random.IntN(3)), 1000)
		s := &solver{
			ctx: t.Context(), problem: problem, program: newProgram(problem.Edges),
			searchers: []*searcher{newSearcher(participantCount)}, remainingWork: minWorkLimit,
		}
		for index := range s.program.multipliers {
			s.program.multipliers[index] = float64(seed%4) * random.Float64()
		}
		bound, isProved := s.computeBound(buildSubgraphs(problem))
		var scaledBound int64
		for index, edge := range problem.Edges {
			scaledBound += edge.Capacity * int64(s.program.costs[index]+priceUnit)
		}
		if !isProved || bound.GetCapped(swap.MaxAmount) != scaledBound/priceUnit {
			t.Fatalf("seed=%d: bound=%s isProved=%t, expected %d",
				seed, bound.Format(0), isProved, scaledBound/priceUnit)
		}
		visitCycles(problem, func(edges []int32) {
			var cost int32
			for _, index := range edges {
				cost += s.program.costs[index]
			}
			if cost < 0 {
				t.Fatalf("seed=%d: cycle %v has cost=%d, expected at least 0", seed, edges, cost)
			}
		})
	}
}

func TestSolveDoesNotDependOnWorkerCount(t *testing.T) {
	problem := drawProblem(rand.New(rand.NewPCG(1, 2)), 2000, 8000, 1e6)
	serial := Solve(t.Context(), problem, nil, math.Inf(1), 1)
	parallel := Solve(t.Context(), problem, nil, math.Inf(1), 4)
	if len(serial.Cycles) == 0 || !reflect.DeepEqual(serial, parallel) {
		t.Errorf("1 worker planned %d cycles and 4 workers %d, expected equal non-empty solutions",
			len(serial.Cycles), len(parallel.Cycles))
	}
}

func TestCanceledSolveHasNoBound(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	problem := drawProblem(rand.New(rand.NewPCG(1, 3)), 20, 80, 100)
	if solution := Solve(ctx, problem, nil, math.Inf(1), 1); solution.HasBound {
		t.Errorf("bound=%s, expected none", solution.Bound.Format(0))
	}
}
