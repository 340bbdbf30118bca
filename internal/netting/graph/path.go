package graph

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
)

// FindShortestCycle returns the edges of a cycle with the fewest hops that
// starts with the given edge and stays on ledgers, or nil. It ignores cash,
// blocked accounts, layers and the hop limit, to tell why a debt is open.
func (n *Network) FindShortestCycle(index int32, ledgers LedgerSet) []int32 {
	first := n.edges.Get(index)
	// reachedBy maps a participant to the edge that leads toward the root of its side.
	var reachedBy [2]map[int32]int32
	var frontiers [2][]int32
	for side := range backward + 1 {
		root := first.getEndpoint(1 - side)
		reachedBy[side], frontiers[side] = map[int32]int32{root: compact.None}, []int32{root}
	}
	for len(frontiers[forward]) > 0 && len(frontiers[backward]) > 0 {
		side := forward
		if len(frontiers[backward]) < len(frontiers[forward]) {
			side = backward
		}
		var nextFrontier []int32
		for _, participant := range frontiers[side] {
			for _, next := range slices.Concat(n.getArcs(participant, LayerMature, side), n.getArcs(participant, LayerRecent, side)) {
				if _, isReached := reachedBy[side][next.neighbor]; isReached || !ledgers.Contains(next.ledger) {
					continue
				}
				reachedBy[side][next.neighbor] = next.edge
				if _, hasMet := reachedBy[1-side][next.neighbor]; hasMet {
					cycle := append(n.tracePath(reachedBy[forward], forward, next.neighbor), index)
					slices.Reverse(cycle)
					return append(cycle, n.tracePath(reachedBy[backward], backward, next.neighbor)...)
				}
				nextFrontier = append(nextFrontier, next.neighbor)
			}
		}
		frontiers[side] = nextFrontier
	}
	return nil
}

// tracePath returns the edges from participant to the root of side.
func (n *Network) tracePath(reachedBy map[int32]int32, side direction, participant int32) []int32 {
	var path []int32
	for edge := reachedBy[participant]; edge != compact.None; edge = reachedBy[n.edges.Get(edge).getEndpoint(side)] {
		path = append(path, edge)
	}
	return path
}
