package graph

import (
	"math"

	"github.com/cervane/cervane/internal/base/compact"
)

// Work is counted in arcs read. Real graphs need under 200 passes over their
// arcs; the limit stops a graph of very long chains from stalling the finder.
const (
	maxFlowPassCount = 2000
	minFlowWorkLimit = 100_000_000
)

const unreached = math.MaxInt32

// flowArcSpec describes one arc of a minimum-cost flow problem.
type flowArcSpec struct {
	// id is the arc's index in the result of copyResiduals, or compact.None.
	id         int32
	tail, head int32
	capacity   int64
	cost       int8
	// supply is added to the excess of tail and subtracted from that of head.
	supply int64
}

// flowArc is a residual arc.
type flowArc struct {
	residual      int64
	head, reverse int32
	// id is flowArcSpec.id, or compact.None for a reverse arc.
	id   int32
	cost int8
	// hasReverseResidual spares a backward search the cache miss of reading the reverse arc.
	hasReverseResidual bool
}

// flowGraph solves a minimum-cost flow problem with small non-negative costs by
// the primal-dual method. Each phase raises the potentials so that every
// deficit is reachable over arcs of zero reduced cost, then pushes excess over
// those arcs. The number of phases is about the length of the longest route.
type flowGraph struct {
	// The arcs that leave node are arcs[starts[node]:starts[node+1]].
	starts     []int32
	arcs       []flowArc
	excess     []int64
	potentials []int32
	work       int
	prefetcher compact.Prefetcher
}

// newFlowGraph calls listArcs twice, which must list the same arcs each time.
func newFlowGraph(nodeCount int, listArcs func(addArc func(flowArcSpec))) *flowGraph {
	g := &flowGraph{
		starts:     make([]int32, nodeCount+1),
		excess:     make([]int64, nodeCount),
		potentials: make([]int32, nodeCount),
	}
	listArcs(func(spec flowArcSpec) {
		g.starts[spec.tail]++
		g.starts[spec.head]++
	})
	for node := range nodeCount {
		g.starts[node+1] += g.starts[node]
	}
	g.arcs = make([]flowArc, g.starts[nodeCount])
	listArcs(func(spec flowArcSpec) {
		g.starts[spec.tail]--
		g.starts[spec.head]--
		position, reverse := g.starts[spec.tail], g.starts[spec.head]
		g.arcs[position] = flowArc{
			residual: spec.capacity,
			head:     spec.head,
			reverse:  reverse,
			id:       spec.id,
			cost:     spec.cost,
		}
		g.arcs[reverse] = flowArc{
			head:               spec.tail,
			reverse:            position,
			id:                 compact.None,
			cost:               -spec.cost,
			hasReverseResidual: spec.capacity > 0,
		}
		g.excess[spec.tail] += spec.supply
		g.excess[spec.head] -= spec.supply
	})
	return g
}

// copyResiduals stores the unused capacity of each specified arc that has an id in residuals[id].
func (g *flowGraph) copyResiduals(residuals []int64) {
	for position := range g.arcs {
		if next := &g.arcs[position]; next.id != compact.None {
			residuals[next.id] = next.residual
		}
	}
}

// swapArcs exchanges two arcs that leave the same node.
func (g *flowGraph) swapArcs(first, second int32) {
	g.arcs[first], g.arcs[second] = g.arcs[second], g.arcs[first]
	g.arcs[g.arcs[first].reverse].reverse = first
	g.arcs[g.arcs[second].reverse].reverse = second
}

// routeExcess moves all but maxExcess of the excess to the deficits at minimum
// cost. It reports false if it reached the work limit first.
func (g *flowGraph) routeExcess(maxExcess int64) bool {
	workLimit := max(maxFlowPassCount*len(g.arcs), minFlowWorkLimit)
	pusher := newPreflowPusher(g)
	for g.sumExcess() > maxExcess {
		g.raisePotentials(pusher.heights)
		if !pusher.pushExcess(workLimit) {
			return false
		}
	}
	return true
}

func (g *flowGraph) sumExcess() (total int64) {
	for _, excess := range g.excess {
		total += max(excess, 0)
	}
	return total
}

func (g *flowGraph) getReducedCost(tail, position int32) int32 {
	return int32(g.arcs[position].cost) + g.potentials[tail] - g.potentials[g.arcs[position].head]
}

// raisePotentials adds to each potential the node's distance, in reduced costs,
// from the nearest excess (Dial's algorithm). distances is scratch memory.
func (g *flowGraph) raisePotentials(distances []int32) {
	buckets := make([][]int32, 1)
	for node, excess := range g.excess {
		distances[node] = unreached
		if excess > 0 {
			distances[node] = 0
			buckets[0] = append(buckets[0], int32(node))
		}
	}
	var farthest int32
	for distance := int32(0); int(distance) < len(buckets); distance++ {
		for index := 0; index < len(buckets[distance]); index++ {
			if index%prefetchVisitCount == 0 {
				g.prefetchArcs(buckets[distance][index:min(index+prefetchVisitCount, len(buckets[distance]))])
			}
			node := buckets[distance][index]
			if distances[node] != distance {
				continue
			}
			farthest = distance
			for position := g.starts[node]; position < g.starts[node+1]; position++ {
				next := &g.arcs[position]
				if next.residual == 0 {
					continue
				}
				if reached := distance + g.getReducedCost(node, position); reached < distances[next.head] {
					distances[next.head] = reached
					buckets = append(buckets, make([][]int32, max(int(reached)+1-len(buckets), 0))...)
					buckets[reached] = append(buckets[reached], next.head)
				}
			}
		}
	}
	for node, distance := range distances {
		g.potentials[node] += min(distance, farthest)
	}
	g.work += len(g.arcs)
}
