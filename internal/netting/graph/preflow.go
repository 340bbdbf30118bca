package graph

import "github.com/cervane/cervane/internal/base/compact"

// globalRelabelRatio recomputes the heights once local relabels have read 1/globalRelabelRatio of the arcs.
const globalRelabelRatio = 4

// preflowNode holds the arc positions of one node in a phase.
type preflowNode struct {
	// The node's arcs of zero reduced cost are arcs[start:tightEnd].
	start, tightEnd, currentArc int32
}

// preflowPusher runs the FIFO push-relabel algorithm on the arcs of zero
// reduced cost. Excess that reaches no deficit stays where it is, because any
// pseudoflow on those arcs is a valid start for the next phase.
type preflowPusher struct {
	*flowGraph
	nodes      []preflowNode
	tightCount int
	heights    []int32
	active     compact.Queue[int32]
	// order is the queue of computeHeights.
	order []int32
}

func newPreflowPusher(g *flowGraph) *preflowPusher {
	nodeCount := len(g.excess)
	return &preflowPusher{
		flowGraph: g,
		nodes:     make([]preflowNode, nodeCount),
		heights:   make([]int32, nodeCount),
		order:     make([]int32, 0, nodeCount),
	}
}

// partitionArcs moves each node's arcs of zero reduced cost to the front of its
// range, so that the phase reads them as one contiguous block.
func (p *preflowPusher) partitionArcs() {
	p.tightCount = 0
	for node := range int32(len(p.nodes)) {
		start := p.starts[node]
		tightEnd, end := start, p.starts[node+1]
		for tightEnd < end {
			if p.getReducedCost(node, tightEnd) == 0 {
				tightEnd++
			} else if end--; p.getReducedCost(node, end) == 0 {
				p.swapArcs(tightEnd, end)
				tightEnd++
			}
		}
		p.nodes[node] = preflowNode{start: start, tightEnd: tightEnd}
		p.tightCount += int(tightEnd - start)
	}
}

func (p *preflowPusher) getTightArcs(node int32) []flowArc {
	return p.arcs[p.nodes[node].start:p.nodes[node].tightEnd]
}

// pushExcess runs one phase. It reports false if work passed workLimit.
func (p *preflowPusher) pushExcess(workLimit int) bool {
	p.partitionArcs()
	for p.work <= workLimit {
		p.computeHeights()
		if p.active.GetLength() == 0 {
			return true
		}
		// Local relabels drift from the true distances, so recompute those at intervals.
		recomputeAt := p.work + p.tightCount/globalRelabelRatio
		for p.active.GetLength() > 0 && p.work <= recomputeAt {
			var buffer [prefetchVisitCount]int32
			nodes := buffer[:min(len(buffer), p.active.GetLength())]
			for index := range nodes {
				nodes[index] = p.active.Pop()
			}
			p.prefetchNodes(nodes)
			for _, node := range nodes {
				p.dischargeNode(node)
			}
		}
	}
	return false
}

// computeHeights sets each height to the hop count to the nearest deficit, and
// queues the nodes whose excess can reach one, farthest first.
func (p *preflowPusher) computeHeights() {
	order := p.order[:0]
	for node, excess := range p.excess {
		p.heights[node], p.nodes[node].currentArc = unreached, p.nodes[node].start
		if excess < 0 {
			p.heights[node] = 0
			order = append(order, int32(node))
		}
	}
	for index, prefetchedCount := 0, 0; index < len(order); index++ {
		if index == prefetchedCount {
			prefetchedCount = min(index+prefetchVisitCount, len(order))
			p.prefetchNodes(order[index:prefetchedCount])
		}
		arcs, height := p.getTightArcs(order[index]), p.heights[order[index]]+1
		for position := range arcs {
			if next := &arcs[position]; next.hasReverseResidual && p.heights[next.head] == unreached {
				p.heights[next.head] = height
				order = append(order, next.head)
			}
		}
		p.work += len(arcs)
	}
	p.active = compact.Queue[int32]{}
	for index := len(order) - 1; index >= 0; index-- {
		if p.excess[order[index]] > 0 {
			p.active.Push(order[index])
		}
	}
}

// dischargeNode pushes the excess of node to lower neighbors, and relabels it if some is left.
func (p *preflowPusher) dischargeNode(node int32) {
	state, lowerHeight := &p.nodes[node], p.heights[node]-1
	for ; state.currentArc < state.tightEnd; state.currentArc++ {
		next := &p.arcs[state.currentArc]
		if next.residual == 0 || p.heights[next.head] != lowerHeight {
			continue
		}
		amount, reverse := min(p.excess[node], next.residual), &p.arcs[next.reverse]
		next.residual -= amount
		reverse.residual += amount
		next.hasReverseResidual, reverse.hasReverseResidual = true, next.residual > 0
		if before := p.excess[next.head]; before <= 0 && before+amount > 0 {
			p.active.Push(next.head)
		}
		p.excess[next.head] += amount
		p.excess[node] -= amount
		if p.excess[node] == 0 {
			return
		}
	}
	arcs, lowest := p.getTightArcs(node), int32(unreached)
	for position := range arcs {
		if next := &arcs[position]; next.residual > 0 {
			lowest = min(lowest, p.heights[next.head])
		}
	}
	p.work += 1 + len(arcs)
	p.heights[node], state.currentArc = unreached, state.start
	if int(lowest) < len(p.heights) {
		p.heights[node] = lowest + 1
		p.active.Push(node)
	}
}
