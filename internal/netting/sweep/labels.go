package sweep

import (
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// visitCost is the cost of starting a node's list, in scanned arcs.
const visitCost = 8

// label tells what the two breadth-first trees of a pass know of one node. Commits only remove
// arcs, so a label never understates where a path can lead.
type label struct {
	// ledgers holds, for Forward, the ledgers on which a path from the pivot can leave the
	// node, and for Backward those on which a path to the pivot can enter it.
	ledgers [2]graph.LedgerSet
	// depths holds the least number of hops, or 0 if the tree does not have the node.
	depths [2]uint8
	// isOnPath and memoIndex belong to the depth-first search. memoIndex is one more than an index, or 0.
	isOnPath  bool
	memoIndex int32
}

// visit continues a tree from node on ledgers, which no earlier visit of the node has.
type visit struct {
	ledgers graph.LedgerSet
	node    int32
}

type tree struct {
	// The frontier is the visits from frontierStart on. It is depth hops from the pivot, and has frontierCost arcs.
	visits                             []visit
	frontierStart, frontierCost, depth int
}

// startTrees puts the pivot in the backward tree, and the first hops in the forward one.
func (w *Worker) startTrees() {
	w.trees[pairgraph.Forward].depth = 1
	for _, first := range w.firstArcs {
		next := &w.network.arcs[pairgraph.Forward][first.index]
		if ledgers := next.getLedgers() & first.ledgers & w.endLedgers[pairgraph.Forward]; ledgers != 0 {
			w.addVisit(pairgraph.Forward, next.neighbor, ledgers)
		}
	}
	w.ScanCount += len(w.firstArcs)
	backward := &w.trees[pairgraph.Backward]
	backward.visits = append(backward.visits, visit{w.endLedgers[pairgraph.Backward], w.pivot})
	backward.frontierCost = len(w.network.getArcs(pairgraph.Backward, w.pivot))
}

func (w *Worker) clearTrees() {
	for direction := range w.trees {
		for _, reached := range w.trees[direction].visits {
			w.labels[reached.node] = label{}
		}
		w.trees[direction] = tree{visits: w.trees[direction].visits[:0]}
	}
	w.memos, w.candidates, w.haveTreesMet = w.memos[:0], w.candidates[:0], false
}

// addVisit follows an arc on ledgers to node, which is as deep as the tree of direction.
func (w *Worker) addVisit(direction pairgraph.Direction, node int32, ledgers graph.LedgerSet) {
	own, state, funded := &w.trees[direction], &w.labels[node], w.network.getFunded(node)
	if direction == pairgraph.Forward {
		ledgers = getPayable(ledgers, funded, w.setOffLedgers)
	} else {
		ledgers = getReceivable(ledgers, funded, w.setOffLedgers)
	}
	ledgers &= w.ledgers &^ state.ledgers[direction]
	if ledgers == 0 {
		return
	}
	state.ledgers[direction] |= ledgers
	if state.depths[direction] == 0 {
		state.depths[direction] = uint8(own.depth)
	}
	starts := w.network.starts[direction]
	own.visits = append(own.visits, visit{ledgers, node})
	own.frontierCost += visitCost + int(starts[node+1]-starts[node])
	w.haveTreesMet = w.haveTreesMet || state.depths[1-direction] != 0
}

// growTrees extends the cheaper tree until the depths sum to hopLimit, or one is complete.
func (w *Worker) growTrees() {
	forward, backward := &w.trees[pairgraph.Forward], &w.trees[pairgraph.Backward]
	w.expandFrontier(pairgraph.Backward)
	for min(forward.frontierCost, backward.frontierCost) > 0 {
		direction, forwardCost := pairgraph.Forward, forward.frontierCost
		if w.distances != nil {
			forwardCost /= prunedScanDivisor
		}
		if backward.frontierCost <= forwardCost {
			direction = pairgraph.Backward
		}
		switch {
		case forward.depth+backward.depth == w.hopLimit-1:
			w.expandWithin(direction)
			return
		case direction == pairgraph.Forward && w.distances != nil:
			w.expandPruned()
		default:
			w.expandFrontier(direction)
		}
	}
}

// takeFrontier starts the next level of a tree.
func (t *tree) takeFrontier() []visit {
	frontier := t.visits[t.frontierStart:]
	t.frontierStart, t.frontierCost, t.depth = len(t.visits), 0, t.depth+1
	return frontier
}

func (w *Worker) expandFrontier(direction pairgraph.Direction) {
	w.ScanCount += w.trees[direction].frontierCost
	for _, from := range w.trees[direction].takeFrontier() {
		arcs := w.network.getArcs(direction, from.node)
		for index := range arcs {
			next := &arcs[index]
			ledgers := next.getLedgers() & from.ledgers
			if ledgers != 0 && w.isInterior(next.neighbor) && w.labels[next.neighbor].ledgers[direction] != w.ledgers {
				w.addVisit(direction, next.neighbor, ledgers)
			}
		}
	}
}

// isInterior reports whether a cycle of the pass may lead through node between two visits of the pivot.
func (w *Worker) isInterior(node int32) bool {
	return node >= w.firstNode && node != w.pivot
}

// expandWithin is expandFrontier for the nodes that the other tree shows to be on a walk within hopLimit.
func (w *Worker) expandWithin(direction pairgraph.Direction) {
	frontier := w.trees[direction].takeFrontier()
	maxDepth, other := uint8(w.hopLimit-w.trees[direction].depth), 1-direction
	for _, from := range frontier {
		// The other tree is too shallow to judge a frontier that is nearer than this.
		if int(maxDepth) < w.trees[other].depth && w.labels[from.node].depths[other]-1 > maxDepth {
			continue
		}
		arcs := w.network.getArcs(direction, from.node)
		w.ScanCount += visitCost + len(arcs)
		for index := range arcs {
			next := &arcs[index]
			state := &w.labels[next.neighbor]
			ledgers := next.getLedgers() & from.ledgers & state.ledgers[other]
			if ledgers != 0 && state.depths[other] <= maxDepth {
				w.addVisit(direction, next.neighbor, ledgers)
			}
		}
	}
}
