package sweep

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const maxHopCount = swap.MaxHops

// Hop is what the live graph has left of one hop of a path.
type Hop struct {
	// Ledgers holds those of the debt, and Funded those on which its debtor can pay cash.
	Ledgers, Funded graph.LedgerSet
}

// Committer starts cycles. Workers call it concurrently.
type Committer interface {
	// CommitPath starts cycles along path, on ledgers, until none is fundable. hops has the sweep's
	// view of the path, from which it removes what is gone. It returns false to interrupt the pass.
	CommitPath(path *pairgraph.Path, ledgers graph.LedgerSet, hops []Hop) bool
}

// Worker holds the memory of one pass at a time. Several workers can run the passes of one sweep concurrently.
type Worker struct {
	// ScanCount accumulates the work of all passes, in scanned arcs.
	ScanCount int

	network   *network
	committer Committer
	// The nodes below firstNode are deleted.
	pivot, firstNode       int32
	ledgers, setOffLedgers graph.LedgerSet
	// endLedgers holds the ledgers of the first hop for Forward, and those of the last hop for Backward.
	endLedgers [2]graph.LedgerSet
	firstArcs  []firstArc
	hopRange
	// distances is nil unless the pivot is one of their hubs. liveArcs is scratch memory.
	distances *hubDistances
	liveArcs  []arcEnds

	labels       []label
	trees        [2]tree
	haveTreesMet bool

	// path holds the nodes of the depth-first search, and pathArcs the index of the arc that leaves each.
	path, pathArcs [maxHopCount]int32
	memos          []memo
	candidates     []int32
	// commitCount changes whenever the path may have lost a ledger.
	commitCount, scanLimit int
	isInterrupted          bool
}

// firstArc is an arc of the pivot, with the ledgers on which it may have new cycles.
type firstArc struct {
	index   int32
	ledgers graph.LedgerSet
}

// memo is what the depth-first search has learned of one node, for each number of hops that is left.
type memo [maxHopCount]struct {
	// failed holds the ledgers on which no path leaves the node.
	failed graph.LedgerSet
	// Worker.candidates holds the arcs that may start one from start to end, if isListed.
	start, end int32
	isListed   bool
}

// RunPass commits the cycles of pass whose hops are all on ledgers. It returns false if committer has
// interrupted it, and must then be repeated.
func (w *Worker) RunPass(s *Sweep, pass *Pass, ledgers graph.LedgerSet, committer Committer) (isFinished bool) {
	w.network, w.pivot, w.firstNode, w.committer = pass.network, pass.pivot, 0, committer
	w.ledgers, w.setOffLedgers, w.hopRange, w.isInterrupted = ledgers, s.getSetOffLedgers(), pass.hopRange, false
	w.scanLimit = w.ScanCount + graph.MaxScanLimit
	if pass.changes == nil {
		w.firstNode = pass.pivot
	}
	if len(w.labels) < len(w.network.participants) {
		w.labels = resize(w.labels, len(w.network.participants))
	}
	if w.distances = pass.distances; w.distances != nil {
		w.distances.once.Do(func() { w.computeDistances(w.distances) })
	}
	rest := w.listFirstArcs(pass.changes)
	if funded := rest & w.network.getFunded(w.pivot); funded != 0 {
		w.clearCycles(funded, ledgers)
		// The cycles of a ledger whose cash has run out meanwhile may remain, by set-off.
		rest &^= w.network.getFunded(w.pivot)
	}
	for ledger := range (rest & w.setOffLedgers).ListLedgers() {
		w.clearCycles(ledger.AsSet(), ledger.AsSet())
	}
	return !w.isInterrupted
}

// listFirstArcs sets firstArcs, and returns their ledgers.
func (w *Worker) listFirstArcs(changes []Change) (firstLedgers graph.LedgerSet) {
	accountLedgers := w.ledgers
	if changes != nil {
		accountLedgers = 0
	}
	for ; len(changes) > 0 && changes[0].Creditor == compact.None; changes = changes[1:] {
		accountLedgers |= changes[0].Ledger.AsSet()
	}
	w.firstArcs = w.firstArcs[:0]
	start, arcs := w.network.starts[pairgraph.Forward][w.pivot], w.network.getArcs(pairgraph.Forward, w.pivot)
	for index := range arcs {
		if !w.mayStartCycle(arcs[index].neighbor) {
			continue
		}
		ledgers, creditor := accountLedgers, w.network.participants[arcs[index].neighbor]
		_, isChanged := slices.BinarySearchFunc(changes, creditor,
			func(change Change, creditor int32) int { return cmp.Compare(change.Creditor, creditor) })
		if isChanged {
			ledgers = graph.AllLedgers
		}
		ledgers &= w.ledgers & arcs[index].getLedgers()
		if ledgers != 0 && w.isInterior(arcs[index].neighbor) {
			w.firstArcs = append(w.firstArcs, firstArc{start + int32(index), ledgers})
			firstLedgers |= ledgers
		}
	}
	w.ScanCount += visitCost + len(arcs)
	return firstLedgers
}

// clearCycles commits the cycles whose first hop is on one of firstLedgers, and whose last is on one of lastLedgers.
func (w *Worker) clearCycles(firstLedgers, lastLedgers graph.LedgerSet) {
	w.endLedgers = [2]graph.LedgerSet{firstLedgers, lastLedgers}
	w.startTrees()
	w.growTrees()
	if w.haveTreesMet && !w.isInterrupted {
		// The backward labels now get every node of every cycle, so that they can guide the search.
		for backward := &w.trees[pairgraph.Backward]; backward.depth < w.hopLimit-1 && backward.frontierCost > 0; {
			w.expandWithin(pairgraph.Backward)
		}
		w.path[0] = w.pivot
		for hopLimit := w.firstHopLimit; hopLimit <= w.hopLimit; hopLimit++ {
			for _, first := range w.firstArcs {
				w.followArc(0, first.index, hopLimit-1, w.getPayable(0))
			}
		}
	}
	w.clearTrees()
}

// getPayable returns the ledgers on which the path can leave its node at depth.
func (w *Worker) getPayable(depth int) graph.LedgerSet {
	payable := w.endLedgers[pairgraph.Forward]
	if payable != w.endLedgers[pairgraph.Backward] || payable.GetCount() > 1 || w.setOffLedgers == 0 {
		payable &= w.network.getFunded(w.pivot)
	}
	for index := range depth {
		received := payable & w.network.arcs[pairgraph.Forward][w.pathArcs[index]].getLedgers()
		payable = w.ledgers & getPayable(received, w.network.getFunded(w.path[index+1]), w.setOffLedgers)
	}
	return payable
}

// unblocked is the blocking depth of a search that no node of the path has hindered.
const unblocked = maxHopCount

// followArc commits the cycles that leave the path's node at depth by one arc, on one of payable, and then have
// at most leftCount more hops. It returns the least depth of a node of the path that has blocked the search.
func (w *Worker) followArc(depth int, arcIndex int32, leftCount int, payable graph.LedgerSet) (blockingDepth int) {
	next := &w.network.arcs[pairgraph.Forward][arcIndex]
	received := payable & next.getLedgers()
	w.pathArcs[depth] = arcIndex
	if next.neighbor == w.pivot {
		switch {
		case received&w.endLedgers[pairgraph.Backward] == 0:
		case depth == 1:
			// A pass has no cycle of two hops, but a longer path may end with this arc.
			return 0
		default:
			w.commitPath(depth + 1)
		}
		return unblocked
	}
	state := &w.labels[next.neighbor]
	if received&state.ledgers[pairgraph.Backward] == 0 || int(state.depths[pairgraph.Backward]) > leftCount {
		return unblocked
	}
	if state.isOnPath {
		return slices.Index(w.path[:depth+1], next.neighbor)
	}
	w.path[depth+1], state.isOnPath = next.neighbor, true
	payable = w.ledgers & getPayable(received, w.network.getFunded(next.neighbor), w.setOffLedgers)
	blockingDepth = w.extendPath(depth+1, leftCount, payable)
	state.isOnPath = false
	return blockingDepth
}

// extendPath is followArc for every arc of the node at depth. leftCount includes that arc.
func (w *Worker) extendPath(depth, leftCount int, payable graph.LedgerSet) (blockingDepth int) {
	memoIndex := w.prepareMemo(w.path[depth], leftCount)
	entry := w.memos[memoIndex][leftCount]
	blockingDepth = unblocked
	for position := entry.start; position < entry.end && payable&^entry.failed != 0; position++ {
		w.ScanCount++
		if w.isInterrupted || w.ScanCount > w.scanLimit {
			return 0
		}
		commitCount := w.commitCount
		blockingDepth = min(blockingDepth,
			w.followArc(depth, w.candidates[position], leftCount-1, payable&^entry.failed))
		if w.commitCount != commitCount {
			payable = w.getPayable(depth)
		}
	}
	if blockingDepth >= depth {
		w.memos[memoIndex][leftCount].failed |= payable
	}
	return blockingDepth
}

// prepareMemo returns the index of the memo of node, which lists its candidates for leftCount.
func (w *Worker) prepareMemo(node int32, leftCount int) int32 {
	state := &w.labels[node]
	if state.memoIndex == 0 {
		w.memos = append(w.memos, memo{})
		state.memoIndex = int32(len(w.memos))
	}
	entry := &w.memos[state.memoIndex-1][leftCount]
	if entry.isListed {
		return state.memoIndex - 1
	}
	start, arcs := w.network.starts[pairgraph.Forward][node], w.network.getArcs(pairgraph.Forward, node)
	entry.start, entry.isListed = int32(len(w.candidates)), true
	for index := range arcs {
		next, nextState := &arcs[index], &w.labels[arcs[index].neighbor]
		if next.neighbor == w.pivot || next.getLedgers()&nextState.ledgers[pairgraph.Backward] != 0 &&
			int(nextState.depths[pairgraph.Backward]) < leftCount {
			w.candidates = append(w.candidates, start+int32(index))
		}
	}
	entry.end = int32(len(w.candidates))
	w.ScanCount += visitCost + len(arcs)
	return state.memoIndex - 1
}

// commitPath commits the cycle of the path's first hopCount nodes, and removes what the live graph no longer has.
func (w *Worker) commitPath(hopCount int) {
	var path pairgraph.Path
	var hops [maxHopCount]Hop
	forward, backward := w.network.arcs[pairgraph.Forward], w.network.arcs[pairgraph.Backward]
	for index, node := range w.path[:hopCount] {
		path.AddPayer(w.network.participants[node])
		hops[index] = Hop{Ledgers: forward[w.pathArcs[index]].getLedgers(), Funded: w.network.getFunded(node)}
	}
	w.isInterrupted = w.isInterrupted || !w.committer.CommitPath(&path, w.ledgers, hops[:hopCount])
	for index, node := range w.path[:hopCount] {
		paid := &forward[w.pathArcs[index]]
		atomic.AndUint64(&paid.ledgers, uint64(hops[index].Ledgers))
		atomic.AndUint64(&backward[paid.twin].ledgers, uint64(hops[index].Ledgers))
		atomic.AndUint64(&w.network.funded[node], uint64(hops[index].Funded))
	}
	w.commitCount++
}
