package sweep

import (
	"sync"

	"github.com/cervane/cervane/internal/netting/pairgraph"
)

const (
	// distanceHubCount hubs fit the bits of a word.
	distanceHubCount = 64
	// A forward tree that distances prune scans prunedScanDivisor arcs in the time of an ordinary one.
	prunedScanDivisor = 4
)

// hubDistances bounds the distances from every node to the largest hubs, for the passes of one hopRange. One
// breadth-first search serves all of those hubs, with a bit for each. It ignores ledgers and funds, and so only
// understates a distance. See journal/decisions/hub-distances.md.
type hubDistances struct {
	// The first pass of the range fills reached, so that it omits the arcs that shorter cycles have emptied.
	once sync.Once
	// reached[hopCount][node] has bit h set if node is hub h, or leads to it within hopCount hops without a larger hub.
	reached [maxHopCount][]uint64
}

type arcEnds struct{ debtor, creditor int32 }

// computeDistances fills target for the cycles of up to w.hopLimit hops.
func (w *Worker) computeDistances(target *hubDistances) {
	nodeCount := len(w.network.participants)
	w.liveArcs = w.liveArcs[:0]
	for node := range int32(nodeCount) {
		arcs := w.network.getArcs(pairgraph.Forward, node)
		for index := range arcs {
			if arcs[index].getLedgers() != 0 {
				w.liveArcs = append(w.liveArcs, arcEnds{node, arcs[index].neighbor})
			}
		}
	}
	for hopCount := range w.hopLimit {
		reached := resize(target.reached[hopCount], nodeCount)
		if hopCount > 0 {
			previous := target.reached[hopCount-1]
			for _, live := range w.liveArcs {
				reached[live.debtor] |= previous[live.creditor]
			}
		}
		for hub := range min(nodeCount, distanceHubCount) {
			reached[hub] = reached[hub]&(1<<hub-1) | 1<<hub
		}
		target.reached[hopCount] = reached
	}
	w.ScanCount += nodeCount + w.hopLimit*len(w.liveArcs)/prunedScanDivisor
}

// expandPruned is expandFrontier for the forward tree, without the nodes that are too far from the pivot.
func (w *Worker) expandPruned() {
	forward := &w.trees[pairgraph.Forward]
	w.ScanCount += forward.frontierCost / prunedScanDivisor
	frontier := forward.takeFrontier()
	reached, pivotBit := w.distances.reached[w.hopLimit-forward.depth], uint64(1)<<w.pivot
	for _, from := range frontier {
		arcs := w.network.getArcs(pairgraph.Forward, from.node)
		for index := range arcs {
			if next := &arcs[index]; reached[next.neighbor]&pivotBit != 0 && next.neighbor != w.pivot {
				if ledgers := next.getLedgers() & from.ledgers; ledgers != 0 {
					w.addVisit(pairgraph.Forward, next.neighbor, ledgers)
				}
			}
		}
	}
}

// mayStartCycle reports false if no cycle of the pass has a first hop to node.
func (w *Worker) mayStartCycle(node int32) bool {
	return w.distances == nil || w.distances.reached[w.hopLimit-1][node]>>w.pivot&1 != 0
}
