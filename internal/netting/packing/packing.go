// Package packing solves netting with the hop limit as a linear program: choose
// an amount for each cycle of at most swap.MaxHops hops, so that no edge carries
// more than its capacity and the total over all edges is greatest.
//
// The dual gives each edge a price, such that the prices on every cycle sum to at
// least its hop count. The capacities times any such prices bound every plan.
//
// The solver generates columns. It adjusts the amounts of the known cycles by
// the augmented Lagrangian method, and searches for cycles whose prices sum to
// less than their hop count. It ignores cash, performs no I/O, and its result
// does not depend on the number of workers. See journal/decisions/hop-limit.md.
package packing

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
)

const (
	// A round searches each subgraph once. Rounds end when one adds at most 1/convergedRatio to the columns.
	maxRoundCount  = 8
	convergedRatio = 100
	// The amounts are adjusted after each search of a subgraph, and for longer at the end.
	roundSweepCount = 4
	finalSweepCount = 30
	// generatedWalksPerArc limits the new columns of one root, which compete for the same edges.
	generatedWalksPerArc = 2
	// The plan and the bound may each scan this many arcs, which only dense graphs reach.
	minWorkLimit     = 3_000_000_000
	workLimitPerEdge = 1000
)

// Solution is a plan and a bound on all plans.
type Solution struct {
	// Cycles fit the capacities together.
	Cycles []graph.PlannedCycle
	// Bound is at least the total of any set of cycles within the hop limit, if HasBound is true.
	Bound    money.Total
	HasBound bool
}

type solver struct {
	ctx       context.Context
	problem   *graph.Problem
	program   *program
	searchers []*searcher
	// remainingWork is the budget of the current phase, in scanned arcs.
	remainingWork int
}

// Solve improves on the cycles of initial, with up to workerCount goroutines.
// The result is valid even if ctx ends, but it may then be empty.
// It computes no bound if the cycles clear more than sufficientValue.
func Solve(
	ctx context.Context, problem *graph.Problem, initial []graph.PlannedCycle, sufficientValue float64, workerCount int,
) Solution {
	s := &solver{ctx: ctx, problem: problem, program: newProgram(problem.Edges)}
	for range max(workerCount, 1) {
		s.searchers = append(s.searchers, newSearcher(problem.ParticipantCount))
	}
	for _, planned := range initial {
		s.program.addColumn(planned.Cycle, float64(planned.Amount))
	}
	subgraphs, workLimit := buildSubgraphs(problem), max(minWorkLimit, workLimitPerEdge*len(problem.Edges))
	s.remainingWork = workLimit
	for range maxRoundCount {
		columnCount := len(s.program.columns)
		for _, g := range subgraphs {
			s.generateColumns(g)
			s.program.optimizeAmounts(roundSweepCount)
		}
		if s.isStopped() || (len(s.program.columns)-columnCount)*convergedRatio <= columnCount {
			break
		}
		s.program.removeColumns()
	}
	if ctx.Err() != nil {
		return Solution{}
	}
	s.program.optimizeAmounts(finalSweepCount)
	solution := Solution{Cycles: s.program.roundAmounts()}
	if SumValue(solution.Cycles) <= sufficientValue {
		s.remainingWork = workLimit
		solution.Bound, solution.HasBound = s.computeBound(subgraphs)
	}
	return solution
}

func (s *solver) isStopped() bool {
	return s.remainingWork < 0 || s.ctx.Err() != nil
}

// SumValue returns the total that cycles clear.
func SumValue(cycles []graph.PlannedCycle) (value float64) {
	for index := range cycles {
		value += float64(cycles[index].Amount) * float64(len(cycles[index].GetEdges()))
	}
	return value
}

// buildSubgraphs returns the widest 1/8, 1/4 and 1/2 of the edges, and then all of them.
// The cheapest cycle of the whole graph tends to pass through a narrow edge, and so to carry little.
func buildSubgraphs(problem *graph.Problem) (subgraphs []*subgraph) {
	capacities := make([]int64, len(problem.Edges))
	for index, edge := range problem.Edges {
		capacities[index] = edge.Capacity
	}
	slices.Sort(capacities)
	var thresholds []int64
	for divisor := 8; divisor >= 1 && len(capacities) > 0; divisor /= 2 {
		thresholds = append(thresholds, capacities[(len(capacities)-1)*(divisor-1)/divisor])
	}
	for _, threshold := range slices.Compact(thresholds) {
		subgraphs = append(subgraphs, newSubgraph(problem, threshold))
	}
	return subgraphs
}

// generateColumns adds the cycles of g that would raise the total at the current prices.
func (s *solver) generateColumns(g *subgraph) {
	pass := &searchPass{subgraph: g, costs: s.program.costs, walksPerArc: generatedWalksPerArc}
	s.program.updateCosts()
	s.searchRoots(pass, listRoots(g), func(_ int32, result *searchResult) {
		for _, walk := range result.walks {
			splitWalk(s.problem.Edges, walk, s.program.offerColumn)
		}
	})
}

// splitWalk passes the simple cycles that make up a closed walk to visit.
func splitWalk(edges []graph.Edge, walk graph.Cycle, visit func(graph.Cycle)) {
	// The open path is compacted into the part of walk that has been read.
	path := walk.GetEdges()[:0]
	for _, index := range walk.GetEdges() {
		path = append(path, index)
		start := slices.IndexFunc(path, func(earlier int32) bool {
			return edges[earlier].Debtor == edges[index].Creditor
		})
		if start >= 0 {
			var cycle graph.Cycle
			for _, member := range path[start:] {
				cycle.Append(member)
			}
			visit(cycle)
			path = path[:start]
		}
	}
}
