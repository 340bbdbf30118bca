package pairgraph

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// visitCost is the cost of loading a participant's arcs, in units of one scanned arc.
	visitCost = 8
	// prefetchCount is the number of elements whose memory is loaded together.
	prefetchCount = 32
	// gatherCount is the number of visits whose arcs are tested together. Meanwhile the lines of
	// those that follow lookAheadCount visits later are loaded.
	gatherCount, lookAheadCount = 24, 32
	// From the level of minUnmeasuredHopCount on, a frontier of over prefetchCount visits is chosen by its length.
	minUnmeasuredHopCount = swap.MaxHops - 1
	// HubDegree is the number of neighbors from which a participant is a hub.
	HubDegree = 64
)

// Query describes the cycles that a search accepts.
type Query struct {
	// First is the first hop. If its creditor is compact.None, any creditor will do.
	First Pair
	// FirstLedgers holds the ledgers that the first hop may use, and Ledgers those of all hops.
	FirstLedgers, Ledgers graph.LedgerSet
	// ScanLimit bounds the work, in scanned arcs.
	ScanLimit int
	// IsMutualOnly ends the search after the cycles of two hops, as if it had reached ScanLimit.
	IsMutualOnly bool
	// ListsOtherPaths allows Searcher.OtherPaths.
	ListsOtherPaths bool
}

// Path lists the payers of a cycle in payment order.
type Path struct {
	Payers   [swap.MaxHops]int32
	HopCount uint8
}

// GetMutualPath returns the cycle of p and its reverse.
func (p Pair) GetMutualPath() Path {
	return Path{Payers: [swap.MaxHops]int32{p.Debtor, p.Creditor}, HopCount: 2}
}

// GetPayers returns the payers. The result aliases p.
func (p *Path) GetPayers() []int32 {
	return p.Payers[:p.HopCount]
}

// GetPair returns the payer and the payee of the hop at hopIndex.
func (p *Path) GetPair(hopIndex int) Pair {
	if hopIndex+1 == int(p.HopCount) {
		return Pair{Debtor: p.Payers[hopIndex], Creditor: p.Payers[0]}
	}
	return Pair{Debtor: p.Payers[hopIndex], Creditor: p.Payers[hopIndex+1]}
}

// AddPayer appends payer to a path of fewer than swap.MaxHops hops.
func (p *Path) AddPayer(payer int32) {
	p.Payers[p.HopCount] = payer
	p.HopCount++
}

// Searcher finds cycles by bidirectional breadth-first search. It holds the
// scratch memory of one search at a time.
type Searcher struct {
	// Path is the cycle that the last search has found. Its first hop is the query's.
	Path Path
	// OtherPaths holds further cycles of that search, which need not be fundable. If IsExhaustive,
	// the query has no fundable cycle but those and Path.
	OtherPaths   []Path
	IsExhaustive bool
	// ScanCount accumulates the work of all searches, in the unit of Query.ScanLimit.
	ScanCount int

	graph     *Graph
	query     Query
	scanLimit int
	trees     [2]tree
	// members is a bit table in which bit d tells that the tree of Direction d has a visit.
	members []uint64
	// endLedgers holds the ledgers of the first hop for Forward, and those of the last hop for Backward.
	endLedgers [2]graph.LedgerSet
	// hasWalk is set when the trees have met in a closed walk that repeats a participant.
	hasWalk             bool
	isDebtorConstrained bool
	// meetingArcNumber is that of the arc at which testLevel has found a cycle.
	meetingArcNumber int
}

// NewSearcher returns a searcher of g.
func NewSearcher(g *Graph) *Searcher {
	return &Searcher{graph: g}
}

// TakeHubScanCount returns the part of ScanCount that has gone to hubs and enumerations since the previous call.
func (s *Searcher) TakeHubScanCount() int {
	count := s.trees[Forward].hubScanCount + s.trees[Backward].hubScanCount
	s.trees[Forward].hubScanCount, s.trees[Backward].hubScanCount = 0, 0
	return count
}

// FindCycle looks for a fundable cycle that matches query. Among unconstrained participants it has the fewest hops.
func (s *Searcher) FindCycle(query Query) graph.Outcome {
	if missing := len(s.graph.arcs[Forward].traits) - len(s.members); missing > 0 {
		s.members = append(s.members, make([]uint64, missing)...)
	}
	s.query, s.scanLimit = query, s.ScanCount+query.ScanLimit
	s.OtherPaths, s.IsExhaustive = s.OtherPaths[:0], false
	isAccount := query.First.Creditor == compact.None
	if isAccount && int(s.graph.arcs[Forward].lines[query.First.Debtor].length) > query.ScanLimit {
		return graph.OutcomeLimited
	}
	var constraints Constraints
	if s.graph.IsConstrained(query.First.Debtor) {
		constraints = s.graph.GetConstraints(query.First.Debtor)
	}
	s.isDebtorConstrained = constraints != Constraints{}
	ledgers := query.FirstLedgers & query.Ledgers &^ constraints.Blocked
	outcome := s.searchFrom(ledgers&^constraints.Unfunded, query.Ledgers&^constraints.Blocked)
	for ledger := range (ledgers & constraints.Unfunded).ListLedgers() {
		if outcome == graph.OutcomeNone && s.graph.setOff {
			outcome = s.searchFrom(ledger.AsSet(), ledger.AsSet())
		}
	}
	return outcome
}

// searchFrom looks for a cycle whose first hop is on one of firstLedgers, and its last on one of lastLedgers.
func (s *Searcher) searchFrom(firstLedgers, lastLedgers graph.LedgerSet) graph.Outcome {
	if firstLedgers == 0 {
		return graph.OutcomeNone
	}
	s.endLedgers, s.hasWalk = [2]graph.LedgerSet{firstLedgers, lastLedgers}, false
	s.addRoots(firstLedgers, lastLedgers)
	outcome := s.growTrees()
	s.trees[Forward].clearVisits(s.members)
	s.trees[Backward].clearVisits(s.members)
	return outcome
}

// addRoots starts both trees at the query's debtor, and expands the forward one by the first hops.
func (s *Searcher) addRoots(firstLedgers, lastLedgers graph.LedgerSet) {
	first, forward := s.query.First, &s.trees[Forward]
	root := visit{participant: first.Debtor, arcNumber: compact.None}
	s.addVisit(Backward, root, lastLedgers)
	forward.visits, forward.arcEnds, forward.frontierStart = append(forward.visits, root), append(forward.arcEnds, 0), 1
	forward.depth = 1
	if first.Creditor != compact.None {
		s.followArc(Forward, visit{participant: first.Creditor, arcNumber: compact.None}, firstLedgers)
		return
	}
	for creditor, ledgers := range s.graph.ListArcs(first.Debtor, Forward) {
		s.ScanCount++
		if ledgers&firstLedgers != 0 {
			s.followArc(Forward, visit{participant: creditor, arcNumber: compact.None}, ledgers&firstLedgers)
		}
	}
}

// growTrees extends the cheaper tree by one level at a time until the trees meet in a cycle.
func (s *Searcher) growTrees() graph.Outcome {
	for hopCount := swap.MinHops; hopCount <= swap.MaxHops; hopCount++ {
		if len(s.trees[Forward].getFrontier()) == 0 || len(s.trees[Backward].getFrontier()) == 0 {
			break
		}
		// Testing a level costs a fraction of storing it, which only the next level needs.
		direction, hadWalk := s.chooseDirection(hopCount), s.hasWalk
		outcome := s.testLevel(direction)
		if outcome != graph.OutcomeFound && s.hasWalk && !hadWalk {
			if quick := s.enumeratePaths(firstEnumerationLimit); quick != graph.OutcomeLimited {
				return quick
			}
		}
		if outcome == graph.OutcomeFound && hopCount == swap.MaxHops && s.query.ListsOtherPaths && s.canListPaths() {
			s.listOtherPaths(direction)
		}
		if outcome != graph.OutcomeNone {
			return outcome
		}
		if s.query.IsMutualOnly {
			return graph.OutcomeLimited
		}
		if hopCount < swap.MaxHops {
			s.storeLevel(direction)
		}
	}
	for scanCount := 4 * firstEnumerationLimit; s.hasWalk; scanCount *= 4 {
		if outcome := s.enumeratePaths(scanCount); outcome != graph.OutcomeLimited || s.ScanCount > s.scanLimit {
			return outcome
		}
	}
	return graph.OutcomeNone
}

// chooseDirection returns the direction whose frontier has fewer arcs, so that a hub is expanded only if
// the other side is as large. It measures the other frontier only if that can change the choice much.
func (s *Searcher) chooseDirection(hopCount int) Direction {
	direction := Forward
	if s.trees[Backward].estimateCost() < s.trees[Forward].estimateCost() {
		direction = Backward
	}
	chosen, other := &s.trees[direction], &s.trees[1-direction]
	if hopCount >= minUnmeasuredHopCount && len(chosen.getFrontier()) > prefetchCount {
		// Measuring would wait for the cache misses, which the expansion overlaps with its tests.
		chosen.prefetchLines(&s.graph.arcs[direction], len(chosen.arcEnds), lookAheadCount)
		return direction
	}
	if other.frontierCost == 0 {
		other.prefetchLines(&s.graph.arcs[1-direction], other.frontierStart, prefetchCount)
	}
	chosen.measureFrontier(s.graph.arcs[direction].lines)
	if chosen.frontierCost > 3*other.estimateCost() {
		other.measureFrontier(s.graph.arcs[1-direction].lines)
	}
	if other.frontierCost > 0 && other.frontierCost < chosen.frontierCost {
		return 1 - direction
	}
	return direction
}

// joinTrees tries to close a cycle with an arc on ledgers from the visit at index to a member of the other tree.
func (s *Searcher) joinTrees(direction Direction, index int, member int32, ledgers graph.LedgerSet) bool {
	other := &s.trees[1-direction]
	if len(other.limits) > 0 && ledgers&^other.getDenied(member) == 0 {
		return false
	}
	for otherIndex, reached := range other.visits {
		// The root of the forward tree is not a member of it.
		if reached.participant == member && (direction == Forward || otherIndex > 0) &&
			other.getLimit(otherIndex, s.query.Ledgers)&ledgers != 0 {
			var ends [2]int
			ends[direction], ends[1-direction] = index, otherIndex
			if s.tracePath(ends) {
				return true
			}
			s.hasWalk = true
		}
	}
	s.ScanCount += len(other.visits) / visitCost
	return false
}

// tracePath sets s.Path to the closed walk through one visit of each tree, and reports whether it is a cycle.
func (s *Searcher) tracePath(ends [2]int) bool {
	s.Path = Path{}
	s.Path.AddPayer(s.query.First.Debtor)
	for direction := range Backward + 1 {
		for own, index := &s.trees[direction], ends[direction]; index > 0; index = own.getParent(index) {
			if slices.Contains(s.Path.GetPayers(), own.visits[index].participant) {
				return false
			}
			s.Path.AddPayer(own.visits[index].participant)
		}
		if direction == Forward {
			slices.Reverse(s.Path.GetPayers()[1:])
		}
	}
	return true
}
