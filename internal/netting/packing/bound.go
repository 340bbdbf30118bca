package packing

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// After maxRepairCount searches from one root, its remaining violation is added to all of its outgoing edges.
	maxRepairCount    = 16
	repairWalksPerArc = 64
)

// computeBound raises the program's multipliers until they are feasible for the
// dual, and returns the dual's value. The last of subgraphs must have all edges.
// It reports false if it ran out of budget.
func (s *solver) computeBound(subgraphs []*subgraph) (bound money.Total, isProved bool) {
	costs := s.program.costs
	for index, multiplier := range s.program.multipliers {
		costs[index] = convertToCost(multiplier)
	}
	// Wide cycles go first, because raising their prices also covers many narrow ones.
	for _, g := range subgraphs {
		if !s.repairCosts(&searchPass{subgraph: g, costs: costs, walksPerArc: repairWalksPerArc}) {
			return money.Total{}, false
		}
	}
	var fractions uint64
	for index, edge := range s.problem.Edges {
		// A price is at most swap.MaxHops, so the product is at most 8 * swap.MaxAmount.
		high, low := bits.Mul64(uint64(edge.Capacity), uint64(costs[index]+priceUnit))
		quotient, remainder := bits.Div64(high, low, priceUnit)
		bound.Add(int64(quotient))
		fractions += remainder
	}
	bound.Add(int64(fractions / priceUnit))
	return bound, true
}

// repairCosts raises costs until no cycle of the pass's subgraph is negative.
// Costs only rise, so a root without a negative walk needs no further search.
func (s *solver) repairCosts(pass *searchPass) bool {
	roots := listRoots(pass.subgraph)
	for repairCount := 1; len(roots) > 0; repairCount++ {
		var openRoots []int32
		isComplete := s.searchRoots(pass, roots, func(root int32, result *searchResult) {
			switch {
			case result.minCost == 0:
			case repairCount == maxRepairCount:
				for _, first := range pass.subgraph.getArcs(forward, root) {
					raiseCost(&pass.costs[first.edge], -result.minCost)
				}
			default:
				openRoots = append(openRoots, root)
				for _, walk := range result.walks {
					splitWalk(s.problem.Edges, walk, func(cycle graph.Cycle) {
						s.repairCycle(pass.costs, cycle.GetEdges())
					})
				}
			}
		})
		if !isComplete {
			return false
		}
		roots = openRoots
	}
	return true
}

// repairCycle makes the cost of a cycle at least 0 on its narrowest edge, which raises the bound the least.
func (s *solver) repairCycle(costs []int32, edges []int32) {
	var cost int32
	for _, index := range edges {
		cost += costs[index]
	}
	if cost < 0 {
		narrowest := slices.MinFunc(edges, func(left, right int32) int {
			return cmp.Compare(s.problem.Edges[left].Capacity, s.problem.Edges[right].Capacity)
		})
		raiseCost(&costs[narrowest], -cost)
	}
}

func raiseCost(cost *int32, increase int32) {
	*cost = min(*cost+increase, (swap.MaxHops-1)*priceUnit)
}
