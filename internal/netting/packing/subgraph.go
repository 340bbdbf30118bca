package packing

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
)

const (
	forward = iota
	backward
)

// arc is an edge as seen from one endpoint.
type arc struct {
	neighbor, edge int32
}

// subgraph holds the edges of at least some capacity in compressed sparse row
// form. Its nodes are the participants in descending order of degree. A cycle is
// searched only from its lowest node, so that few searches pass through a hub.
type subgraph struct {
	nodeCount int
	// The arcs of a node are arcs[side][starts[side][node]:starts[side][node+1]], highest neighbor first.
	starts [2][]int32
	arcs   [2][]arc
}

func newSubgraph(problem *graph.Problem, minCapacity int64) *subgraph {
	degrees := make([][2]int, problem.ParticipantCount)
	for _, edge := range problem.Edges {
		if edge.Capacity >= minCapacity {
			degrees[edge.Debtor][forward]++
			degrees[edge.Creditor][backward]++
		}
	}
	countPaths := func(participant int32) int { return degrees[participant][forward] * degrees[participant][backward] }
	var participants []int32
	for participant := range int32(problem.ParticipantCount) {
		if countPaths(participant) > 0 {
			participants = append(participants, participant)
		}
	}
	slices.SortFunc(participants, func(left, right int32) int {
		return cmp.Or(cmp.Compare(countPaths(right), countPaths(left)), cmp.Compare(left, right))
	})
	nodes := make([]int32, problem.ParticipantCount)
	for node, participant := range participants {
		nodes[participant] = int32(node)
	}
	g := &subgraph{nodeCount: len(participants)}
	for side := range g.arcs {
		g.storeArcs(side, func(addArc func(node int32, added arc)) {
			for index, edge := range problem.Edges {
				if edge.Capacity >= minCapacity && countPaths(edge.Debtor) > 0 && countPaths(edge.Creditor) > 0 {
					ends := [2]int32{nodes[edge.Debtor], nodes[edge.Creditor]}
					addArc(ends[side], arc{neighbor: ends[1-side], edge: int32(index)})
				}
			}
		})
	}
	return g
}

// storeArcs calls listArcs twice, which must list the same arcs each time.
func (g *subgraph) storeArcs(side int, listArcs func(addArc func(node int32, added arc))) {
	starts := make([]int32, g.nodeCount+1)
	listArcs(func(node int32, _ arc) { starts[node]++ })
	for node := range g.nodeCount {
		starts[node+1] += starts[node]
	}
	g.starts[side], g.arcs[side] = starts, make([]arc, starts[g.nodeCount])
	listArcs(func(node int32, added arc) {
		starts[node]--
		g.arcs[side][starts[node]] = added
	})
	for node := range int32(g.nodeCount) {
		slices.SortFunc(g.getArcs(side, node), func(left, right arc) int {
			return cmp.Or(cmp.Compare(right.neighbor, left.neighbor), cmp.Compare(left.edge, right.edge))
		})
	}
}

func (g *subgraph) getArcs(side int, node int32) []arc {
	return g.arcs[side][g.starts[side][node]:g.starts[side][node+1]]
}
