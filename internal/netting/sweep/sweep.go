// Package sweep finds the cycles of many deferred searches together. Around hubs, each search alone would
// expand the same arcs again. A sweep takes a snapshot of the graph, removes the arcs that lie on no fundable
// cycle, and makes one pass for each hub, which it then deletes. What is left is cheap to search.
//
// A sweep has no amounts. It proposes paths to a Committer, which settles them against the live graph. Once every
// pass has ended, no cycle is left that contains a changed arc and has been fundable since the snapshot.
package sweep

import (
	"sync"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// Change is a pair that may close new cycles or, if the creditor is compact.None, an account.
type Change struct {
	pairgraph.Pair
	Ledger graph.Ledger
}

// Sweep holds one sweep at a time, and keeps its memory for the next. The zero value is ready.
type Sweep struct {
	// Snapshot, Changes and IsCoarse are the input of Prepare. IsCoarse suits a graph whose passes are costly.
	Snapshot pairgraph.Snapshot
	Changes  []Change
	IsCoarse bool
	// MutualPairs holds one pair of each fundable cycle of two hops, which no pass finds.
	MutualPairs []pairgraph.Pair
	// Passes are in the order that finds short cycles first, but may run in any.
	Passes []Pass

	setOff bool
	// core holds the arcs that may lie on a fundable cycle of three or more hops. periphery is the same without hubs.
	core, periphery network
	// distances has an element for each hopRange of the core.
	distances [maxHopCount]hubDistances

	// Scratch memory.
	edges, reversed             []edge
	summaries                   []summary
	reversedEnds, edgePositions []int32
}

// Pass is the search for the cycles through one participant.
type Pass struct {
	network *network
	pivot   int32
	hopRange
	// changes is nil for a hub, all of whose cycles are searched.
	changes   []Change
	distances *hubDistances
}

// hopRange makes a pass clear its cycles of up to firstHopLimit hops, then those of one more, and so on to hopLimit.
type hopRange struct{ firstHopLimit, hopLimit int }

// Every hub clears one range before any clears the next, which saves a sixth of the legs. The lengths
// of one range share their breadth-first trees, so coarseRanges take a third less work and 5% more legs.
var (
	fineRanges   = []hopRange{{3, 3}, {4, 4}, {5, 5}, {6, 6}, {7, 7}, {maxHopCount, maxHopCount}}
	coarseRanges = []hopRange{{3, 3}, {4, 4}, {5, 5}, {6, maxHopCount}}
)

// edge holds both arcs between two participants. ledgers[i] belongs to the arc whose debtor is ends[i].
type edge struct {
	ends    [2]int32
	ledgers [2]graph.LedgerSet
}

// resize returns length zero elements, in the memory of elements if that suffices.
func resize[T any](elements []T, length int) []T {
	if cap(elements) < length {
		return make([]T, length, length+length/4)
	}
	elements = elements[:length]
	clear(elements)
	return elements
}

// Prepare computes MutualPairs and Passes.
// It reads only s, so it may run beside changes of the live graph.
func (s *Sweep) Prepare(setOff bool, minHubDegree int32) {
	s.setOff, s.MutualPairs, s.Passes = setOff, s.MutualPairs[:0], s.Passes[:0]
	s.joinArcs()
	s.listMutualPairs()
	hubRanges, trimShare := fineRanges, minTrimShare
	if s.IsCoarse {
		hubRanges, trimShare = coarseRanges, minCoarseTrimShare
	}
	s.trimEdges(trimShare)
	hubCount := s.buildNetwork(&s.core, minHubDegree)
	s.removeHubs(hubCount)
	s.trimEdges(minTrimShare)
	s.buildNetwork(&s.periphery, neverHub)
	changePasses := s.listChangePasses()
	for index, hops := range hubRanges {
		s.distances[index].once = sync.Once{}
		for pivot := range hubCount {
			pass := Pass{network: &s.core, pivot: pivot, hopRange: hops}
			if pivot < distanceHubCount {
				pass.distances = &s.distances[index]
			}
			s.Passes = append(s.Passes, pass)
		}
	}
	for _, hopLimit := range [...]int{5, maxHopCount} {
		for _, pass := range changePasses {
			pass.hopRange = hopRange{hopLimit, hopLimit}
			s.Passes = append(s.Passes, pass)
		}
	}
}

// EstimatePreparation returns the work of copying and preparing a graph, in scanned arcs.
func EstimatePreparation(arcCount, participantCount int) int {
	return 16*arcCount + 4*participantCount
}

// joinArcs turns the snapshot's arcs into edges.
func (s *Sweep) joinArcs() {
	source := &s.Snapshot
	// ends holds the end of each participant's part of s.reversed: the arcs to it from
	// participants with higher numbers.
	ends := resize(s.reversedEnds, len(source.Constraints)+1)
	for debtor, creditors := range source.ListDebtors() {
		for _, creditor := range creditors.Participants {
			if creditor < debtor {
				ends[creditor+1]++
			}
		}
	}
	for index := range ends[1:] {
		ends[index+1] += ends[index]
	}
	s.reversed = resize(s.reversed, int(ends[len(ends)-1]))
	s.edges = s.edges[:0]
	for debtor, creditors := range source.ListDebtors() {
		for index, creditor := range creditors.Participants {
			ledgers := creditors.Ledgers[index]
			if creditor > debtor {
				s.edges = append(s.edges, edge{[2]int32{debtor, creditor}, [2]graph.LedgerSet{ledgers, 0}})
			} else {
				s.reversed[ends[creditor]] = edge{[2]int32{creditor, debtor}, [2]graph.LedgerSet{0, ledgers}}
				ends[creditor]++
			}
		}
	}
	s.reversedEnds = ends
	s.mergeReversed()
}

// mergeReversed adds s.reversed to s.edges. Both are in the order of their first ends.
func (s *Sweep) mergeReversed() {
	// positions holds, for each second end, the index of its last edge so far.
	positions, forwardCount, next := resize(s.edgePositions, len(s.Snapshot.Constraints)), len(s.edges), 0
	for _, added := range s.reversed {
		for ; next < forwardCount && s.edges[next].ends[0] <= added.ends[0]; next++ {
			positions[s.edges[next].ends[1]] = int32(next)
		}
		if position := positions[added.ends[1]]; next > 0 && s.edges[position].ends == added.ends {
			s.edges[position].ledgers[1] = added.ledgers[1]
		} else {
			s.edges = append(s.edges, added)
		}
	}
	s.edgePositions = positions
}

func (s *Sweep) getFunded(participant int32) graph.LedgerSet {
	return ^s.Snapshot.Constraints[participant].Unfunded
}

func (s *Sweep) listMutualPairs() {
	for index := range s.edges {
		e := &s.edges[index]
		if e.ledgers[0] == 0 || e.ledgers[1] == 0 {
			continue
		}
		if s.setOff && e.ledgers[0]&e.ledgers[1] != 0 ||
			e.ledgers[0]&s.getFunded(e.ends[0]) != 0 && e.ledgers[1]&s.getFunded(e.ends[1]) != 0 {
			s.MutualPairs = append(s.MutualPairs, pairgraph.Pair{Debtor: e.ends[0], Creditor: e.ends[1]})
		}
	}
}
