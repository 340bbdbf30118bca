package pairgraph

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// visit is a participant that a tree has reached.
type visit struct {
	participant int32
	// arcNumber is that of the arc that has led here, or compact.None.
	arcNumber int32
}

type visitLimit struct {
	visitIndex int
	ledgers    graph.LedgerSet
}

// tree is the breadth-first tree of one direction. An unconstrained participant has
// one visit. A constrained one has another whenever set-off lets it use more ledgers.
//
// The arcs of a level are copied to one array and scanned from there. Most lists are
// short, and a loop for each would mispredict its end.
type tree struct {
	// visits[0] is the query's debtor. The frontier starts at frontierStart, and is depth hops from there.
	visits               []visit
	frontierStart, depth int
	// levelStarts holds the index of the first visit of each depth that storeLevel has added.
	levelStarts [swap.MaxHops + 1]int32
	// frontierCost is the cost of expanding the frontier, or 0 if that is not yet known.
	frontierCost int
	// arcs holds the neighbors of the expanded visits, and arcEnds the end of each visit's part.
	arcs, arcEnds []int32
	// limits holds the ledgers on which each constrained visit continues, in the order of visits.
	limits []visitLimit
	// denied holds, for each participant with a limit, the ledgers on which none of its visits continues.
	denied []graph.LedgerSet

	hubScanCount int
	prefetcher   compact.Prefetcher
}

func (t *tree) getFrontier() []visit {
	return t.visits[t.frontierStart:]
}

func (t *tree) estimateCost() int {
	return max(t.frontierCost, visitCost*len(t.getFrontier()))
}

// measureFrontier sets frontierCost. Its loads are independent, so it also prefetches the frontier's lines.
func (t *tree) measureFrontier(lines []neighborLine) {
	if t.frontierCost > 0 {
		return
	}
	cost := t.estimateCost()
	for _, next := range t.getFrontier() {
		cost += int(lines[next.participant].length)
	}
	t.frontierCost = cost
}

// copyArcs expands up to gatherCount more visits, and returns their cost. It stops once that exceeds maxCost.
func (t *tree) copyArcs(source *adjacency, maxCost int) (cost int) {
	index, end := len(t.arcEnds), min(len(t.arcEnds)+gatherCount, len(t.visits))
	arcs, arcEnds := t.arcs, slices.Grow(t.arcEnds, gatherCount)[:end]
	for index < end {
		arcs = slices.Grow(arcs, gatherCount*inlineArcCount)
		copiedCount := copyLines(source.lines, t.visits[index:], arcs[:cap(arcs)], arcEnds[index:], len(arcs))
		if index += copiedCount; copiedCount > 0 {
			cost += visitCost*copiedCount + int(arcEnds[index-1]) - len(arcs)
			arcs = arcs[:arcEnds[index-1]]
		}
		if index == end {
			break
		}
		neighbors := source.getNeighbors(t.visits[index].participant)
		if cost += visitCost + len(neighbors); cost > maxCost {
			break
		}
		if len(neighbors) >= HubDegree {
			t.hubScanCount += len(neighbors)
		}
		copied := compact.ExtendListBy(&arcs, len(neighbors))
		for position := range copied {
			copied[position] = atomic.LoadInt32(&neighbors[position])
		}
		arcEnds[index] = int32(len(arcs))
		index++
	}
	t.arcs, t.arcEnds = arcs, arcEnds[:index]
	return cost
}

// prefetchLines loads the lines of up to count visits from start on.
func (t *tree) prefetchLines(source *adjacency, start, count int) {
	for _, next := range t.visits[min(start, len(t.visits)):min(start+count, len(t.visits))] {
		compact.Prefetch(&t.prefetcher, &source.lines[next.participant])
	}
	t.prefetcher.Flush()
}

// getArcStart returns the number of the first arc of the visit at index, which may be one past the expanded ones.
func (t *tree) getArcStart(index int) int {
	if index == 0 {
		return 0
	}
	return int(t.arcEnds[index-1])
}

// findOwner returns the index of the visit that has the arc with number.
func (t *tree) findOwner(arcNumber int) int {
	index, _ := slices.BinarySearch(t.arcEnds, int32(arcNumber+1))
	return index
}

// getParent returns the index of the visit before the one at index, which is not the root.
func (t *tree) getParent(index int) int {
	if t.visits[index].arcNumber == compact.None {
		return 0
	}
	return t.findOwner(int(t.visits[index].arcNumber))
}

// listParents yields the index of each visit of the previous level that has an arc to the visit at index.
func (t *tree) listParents(index int) iter.Seq[int] {
	return func(yield func(int) bool) {
		child, depth := t.visits[index], t.depth
		if child.arcNumber == compact.None {
			yield(0)
			return
		}
		for int(t.levelStarts[depth]) > index {
			depth--
		}
		arcs := t.arcs[:t.getArcStart(int(t.levelStarts[depth]))]
		for number := int(child.arcNumber); number < len(arcs); number++ {
			if arcs[number] == child.participant && !yield(t.findOwner(number)) {
				return
			}
		}
	}
}

// findLastVisit returns the index of the last visit of participant, which is a member of the tree.
func (t *tree) findLastVisit(participant int32) int {
	index := len(t.visits) - 1
	for t.visits[index].participant != participant {
		index--
	}
	return index
}

// findLimit returns the position in limits of the first visit from index on.
func (t *tree) findLimit(index int) (position int, isLimited bool) {
	return slices.BinarySearchFunc(t.limits, index,
		func(limit visitLimit, index int) int { return limit.visitIndex - index })
}

// getLimit returns those of ledgers on which the visit at index continues.
func (t *tree) getLimit(index int, ledgers graph.LedgerSet) graph.LedgerSet {
	if position, isLimited := t.findLimit(index); isLimited {
		return t.limits[position].ledgers
	}
	return ledgers
}

func (t *tree) getDenied(participant int32) graph.LedgerSet {
	if int(participant) < len(t.denied) {
		return t.denied[participant]
	}
	return 0
}

// clearVisits empties the tree, and removes its visits from members.
func (t *tree) clearVisits(members []uint64) {
	for _, limit := range t.limits {
		t.denied[t.visits[limit.visitIndex].participant] = 0
	}
	if len(t.visits) > len(members)/4 {
		clear(members)
	} else {
		for _, reached := range t.visits {
			wordIndex, _ := getBitPosition(reached.participant)
			members[wordIndex] = 0
		}
	}
	t.visits, t.arcs, t.arcEnds, t.limits = t.visits[:0], t.arcs[:0], t.arcEnds[:0], t.limits[:0]
	t.frontierStart, t.depth, t.frontierCost = 0, 0, 0
}
