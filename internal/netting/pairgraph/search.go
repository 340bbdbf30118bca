package pairgraph

import (
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// visitCost is the cost of loading a participant's arcs, in units of one scanned arc.
	visitCost = 8
	// prefetchCount is the number of elements whose memory is loaded together.
	prefetchCount = 32
)

// Query describes the cycles that a search accepts.
type Query struct {
	// First is the first hop. If its creditor is compact.None, any creditor will do.
	First Pair
	// FirstLedgers holds the ledgers that the first hop may use, and Ledgers those of all hops.
	FirstLedgers, Ledgers graph.LedgerSet
	// ScanLimit bounds the work, in scanned arcs.
	ScanLimit int
}

// Path lists the payers of a cycle in payment order.
type Path struct {
	Payers   [swap.MaxHops]int32
	HopCount uint8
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

// visit is a participant that a tree has reached from the visit at index parent.
type visit struct {
	participant, parent int32
}

// tree is the breadth-first tree of one direction. An unconstrained participant has
// one visit. A constrained one has another whenever set-off lets it use more ledgers.
type tree struct {
	// visits[0] is the query's debtor. The frontier starts at frontierStart.
	visits        []visit
	frontierStart int
	// frontierCost is the cost of expanding the frontier, or 0 if that is not yet known.
	frontierCost int
	// limits holds the ledgers on which each constrained visit continues, in the order of visits.
	limits []visitLimit
	// limitIndex is the first element of limits whose visit has not been expanded.
	limitIndex int
	// denied holds, for each participant with a limit, the ledgers on which none of its visits continues.
	denied []graph.LedgerSet
}

type visitLimit struct {
	visitIndex int32
	ledgers    graph.LedgerSet
}

// Searcher finds cycles by bidirectional breadth-first search. It holds the
// scratch memory of one search at a time.
type Searcher struct {
	// Path is the cycle that the last search has found. Its first hop is the query's.
	Path Path
	// ScanCount accumulates the work of all searches, in the unit of Query.ScanLimit.
	ScanCount int

	graph     *Graph
	query     Query
	scanLimit int
	trees     [2]tree
	// members is a bit table in which bit d tells that the tree of Direction d has a visit.
	members []uint64
	// hasWalk is set when the trees met in a closed walk that repeats a participant.
	hasWalk    bool
	prefetcher compact.Prefetcher
}

// NewSearcher returns a searcher of g.
func NewSearcher(g *Graph) *Searcher {
	return &Searcher{graph: g}
}

// FindCycle looks for a fundable cycle that matches query. The cycle has the fewest
// hops among those whose first hop is paid in cash or, failing that, by set-off on one ledger.
func (s *Searcher) FindCycle(query Query) graph.Outcome {
	if missing := len(s.graph.traits[Forward]) - len(s.members); missing > 0 {
		s.members = append(s.members, make([]uint64, missing)...)
	}
	s.query, s.scanLimit = query, s.ScanCount+query.ScanLimit
	var constraints Constraints
	if s.graph.IsConstrained(query.First.Debtor) {
		constraints = s.graph.GetConstraints(query.First.Debtor)
	}
	ledgers := query.FirstLedgers & query.Ledgers &^ constraints.Blocked
	outcome := s.searchFrom(ledgers&^constraints.Unfunded, query.Ledgers&^constraints.Blocked)
	for rest := ledgers & constraints.Unfunded; rest != 0 && s.graph.setOff; rest &= rest - 1 {
		if outcome != graph.OutcomeNone {
			break
		}
		ledger := rest.GetFirst()
		outcome = s.searchFrom(ledger.AsSet(), ledger.AsSet())
	}
	return outcome
}

// searchFrom looks for a cycle whose first hop is on one of firstLedgers, and its last on one of lastLedgers.
func (s *Searcher) searchFrom(firstLedgers, lastLedgers graph.LedgerSet) graph.Outcome {
	if firstLedgers == 0 {
		return graph.OutcomeNone
	}
	first := s.query.First
	s.hasWalk = false
	s.trees[Forward].visits = append(s.trees[Forward].visits, visit{participant: first.Debtor, parent: compact.None})
	s.addVisit(Backward, first.Debtor, compact.None, lastLedgers)
	if first.Creditor != compact.None {
		s.followArc(Forward, 0, first.Creditor, firstLedgers)
	} else {
		for creditor, ledgers := range s.graph.ListArcs(first.Debtor, Forward) {
			s.ScanCount++
			s.followArc(Forward, 0, creditor, ledgers&firstLedgers)
		}
	}
	s.trees[Forward].frontierStart = 1
	outcome := s.growTrees()
	if outcome == graph.OutcomeNone && s.hasWalk {
		outcome = s.enumeratePaths(firstLedgers, lastLedgers)
	}
	s.clearTrees()
	return outcome
}

// growTrees extends the cheaper tree by one level at a time until the trees meet.
func (s *Searcher) growTrees() graph.Outcome {
	for hopCount := swap.MinHops; hopCount <= swap.MaxHops; hopCount++ {
		if len(s.trees[Forward].getFrontier()) == 0 || len(s.trees[Backward].getFrontier()) == 0 {
			break
		}
		if outcome := s.expandLevel(s.chooseDirection(), hopCount == swap.MaxHops); outcome != graph.OutcomeNone {
			return outcome
		}
	}
	return graph.OutcomeNone
}

func (t *tree) getFrontier() []visit {
	return t.visits[t.frontierStart:]
}

// chooseDirection returns the direction whose frontier has fewer arcs, so that a hub
// is expanded only if the other side is as large. It counts arcs only as far as needed.
func (s *Searcher) chooseDirection() Direction {
	for {
		var costs [2]int
		for direction := range costs {
			costs[direction] = max(s.trees[direction].frontierCost, visitCost*len(s.trees[direction].getFrontier()))
		}
		direction := Forward
		if costs[Backward] < costs[Forward] {
			direction = Backward
		}
		chosen := &s.trees[direction]
		if chosen.frontierCost > 0 {
			return direction
		}
		lists, cost := s.graph.lists[direction], costs[direction]
		for _, next := range chosen.getFrontier() {
			cost += lists[next.participant].GetLength()
		}
		chosen.frontierCost = cost
	}
}

// expandLevel scans the arcs of a frontier. The last level is only tested against the other tree.
func (s *Searcher) expandLevel(direction Direction, isLast bool) graph.Outcome {
	own, lists := &s.trees[direction], s.graph.lists[direction]
	start, end := own.frontierStart, len(own.visits)
	own.frontierStart, own.frontierCost = end, 0
	for ; start < end; start += prefetchCount {
		var blocks [prefetchCount][]int32
		batchSize := min(prefetchCount, end-start)
		for offset, next := range own.visits[start:][:batchSize] {
			blocks[offset] = s.graph.neighbors.Get(lists[next.participant])
			compact.PrefetchEnds(&s.prefetcher, blocks[offset])
		}
		s.prefetcher.Flush()
		for offset, neighbors := range blocks[:batchSize] {
			if s.ScanCount += visitCost + len(neighbors); s.ScanCount > s.scanLimit {
				return graph.OutcomeLimited
			}
			if s.expandVisit(direction, int32(start+offset), neighbors, isLast) {
				return graph.OutcomeFound
			}
		}
	}
	return graph.OutcomeNone
}

// expandVisit scans the arcs of one visit, and reports whether one of them closes a cycle.
func (s *Searcher) expandVisit(direction Direction, index int32, neighbors []int32, isLast bool) bool {
	own, ledgers := &s.trees[direction], s.query.Ledgers
	if own.limitIndex < len(own.limits) && own.limits[own.limitIndex].visitIndex == index {
		ledgers = own.limits[own.limitIndex].ledgers
		own.limitIndex++
	}
	isFiltered := s.graph.usedLedgers&^ledgers != 0
	var arcLedgers []uint64
	for position := 0; ; position++ {
		switch {
		case isLast:
			position += findMember(neighbors[position:], s.members, 1-direction)
		case !isFiltered:
			position += s.addPlainVisits(direction, index, neighbors[position:])
		}
		if position == len(neighbors) {
			return false
		}
		if arcLedgers == nil {
			arcLedgers = s.graph.arcLedgers.Get(s.graph.lists[direction][own.visits[index].participant])
		}
		neighbor := atomic.LoadInt32(&neighbors[position])
		usable := ledgers & graph.LedgerSet(atomic.LoadUint64(&arcLedgers[position]))
		if usable != 0 && s.followArc(direction, index, neighbor, usable) {
			return true
		}
	}
}

// findMember returns the position of the first of neighbors that is in the tree of direction, or their count.
func findMember(neighbors []int32, members []uint64, direction Direction) int {
	for position := range neighbors {
		wordIndex, shift := getBitPosition(atomic.LoadInt32(&neighbors[position]))
		if members[wordIndex]>>((shift+uint(direction))&63)&1 != 0 {
			return position
		}
	}
	return len(neighbors)
}

// addPlainVisits visits the new ones of neighbors that have arcs to continue on. It stops at the first one
// that is constrained or in the other tree, and returns its position, or else the count of neighbors.
// Whether a neighbor is new is unpredictable, so that case has no branch.
func (s *Searcher) addPlainVisits(direction Direction, parent int32, neighbors []int32) int {
	own := &s.trees[direction]
	count := len(own.visits)
	visits := slices.Grow(own.visits, len(neighbors)+1)[:count+len(neighbors)+1]
	members, traits := s.members, s.graph.traits[direction][:len(s.members)]
	ownShift, otherBit := uint(direction)&1, uint64(2)>>(direction&1)
	position := 0
	for ; position < len(neighbors); position++ {
		neighbor := atomic.LoadInt32(&neighbors[position])
		wordIndex, shift := getBitPosition(neighbor)
		word, trait := members[wordIndex], atomic.LoadUint64(&traits[wordIndex])>>shift
		if word>>shift&otherBit|trait&traitIsConstrained != 0 {
			break
		}
		isAdded := trait &^ (word >> shift >> ownShift) & traitHasArcs
		members[wordIndex] = word | isAdded<<ownShift<<shift
		visits[count] = visit{participant: neighbor, parent: parent}
		count += int(isAdded)
	}
	own.visits = visits[:count]
	return position
}

func (s *Searcher) isMember(direction Direction, participant int32) bool {
	wordIndex, shift := getBitPosition(participant)
	return s.members[wordIndex]>>shift>>direction&1 != 0
}

// followArc extends a tree from the visit at parent to neighbor, on one of ledgers.
// It reports whether that closes a cycle, which it then stores in s.Path.
func (s *Searcher) followArc(direction Direction, parent, neighbor int32, ledgers graph.LedgerSet) bool {
	onward := s.query.Ledgers
	if s.graph.IsConstrained(neighbor) {
		s.ScanCount += visitCost
		ledgers, onward = s.getOnwardLedgers(direction, neighbor, ledgers)
	}
	if ledgers == 0 {
		return false
	}
	if s.isMember(1-direction, neighbor) && s.joinTrees(direction, parent, neighbor, ledgers) {
		return true
	}
	wordIndex, shift := getBitPosition(neighbor)
	if neighbor != s.query.First.Debtor && atomic.LoadUint64(&s.graph.traits[direction][wordIndex])>>shift&traitHasArcs != 0 {
		s.addVisit(direction, neighbor, parent, onward)
	}
	return false
}

// getOnwardLedgers returns those of ledgers on which a tree can reach participant, and those on which it can continue.
func (s *Searcher) getOnwardLedgers(
	direction Direction, participant int32, ledgers graph.LedgerSet,
) (reached, onward graph.LedgerSet) {
	constraints := s.graph.GetConstraints(participant)
	usable := s.query.Ledgers &^ constraints.Blocked
	if reached = ledgers & usable; s.graph.setOff {
		onward = reached
	}
	if direction == Forward {
		onward |= usable &^ constraints.Unfunded
	} else if reached&^constraints.Unfunded != 0 {
		onward = usable
	}
	return reached, onward
}

func (t *tree) getDenied(participant int32) graph.LedgerSet {
	if int(participant) < len(t.denied) {
		return t.denied[participant]
	}
	return 0
}

// addVisit adds a visit that continues on those of ledgers that earlier visits of participant do not cover.
func (s *Searcher) addVisit(direction Direction, participant, parent int32, ledgers graph.LedgerSet) {
	own, denied := &s.trees[direction], s.query.Ledgers
	if s.isMember(direction, participant) {
		denied = own.getDenied(participant)
	}
	if ledgers &= denied; ledgers == 0 {
		return
	}
	if ledgers != s.query.Ledgers {
		if missing := s.graph.GetParticipantCount() - len(own.denied); missing > 0 {
			own.denied = append(own.denied, make([]graph.LedgerSet, missing)...)
		}
		own.denied[participant] = denied &^ ledgers
		own.limits = append(own.limits, visitLimit{visitIndex: int32(len(own.visits)), ledgers: ledgers})
	}
	wordIndex, shift := getBitPosition(participant)
	s.members[wordIndex] |= 1 << direction << shift
	own.visits = append(own.visits, visit{participant: participant, parent: parent})
}

// joinTrees tries to close a cycle with an arc on ledgers from the visit at parent to a member of the other tree.
func (s *Searcher) joinTrees(direction Direction, parent, member int32, ledgers graph.LedgerSet) bool {
	other := &s.trees[1-direction]
	if len(other.limits) > 0 && ledgers&^other.getDenied(member) == 0 {
		return false
	}
	for index := range other.visits {
		// The root of the forward tree is not a member of it.
		if other.visits[index].participant != member || direction == Backward && index == 0 {
			continue
		}
		limitIndex, isLimited := slices.BinarySearchFunc(other.limits, int32(index), func(limit visitLimit, index int32) int {
			return int(limit.visitIndex - index)
		})
		if isLimited && other.limits[limitIndex].ledgers&ledgers == 0 {
			continue
		}
		var ends [2]int32
		ends[direction], ends[1-direction] = parent, int32(index)
		if s.tracePath(ends) {
			return true
		}
		s.hasWalk = true
	}
	s.ScanCount += len(other.visits) / visitCost
	return false
}

// tracePath sets s.Path to the closed walk through one visit of each tree, and reports whether it is a cycle.
func (s *Searcher) tracePath(ends [2]int32) bool {
	s.Path = Path{}
	for index := ends[Forward]; index != compact.None; index = s.trees[Forward].visits[index].parent {
		s.Path.AddPayer(s.trees[Forward].visits[index].participant)
	}
	slices.Reverse(s.Path.GetPayers())
	for index := ends[Backward]; index > 0; index = s.trees[Backward].visits[index].parent {
		s.Path.AddPayer(s.trees[Backward].visits[index].participant)
	}
	for hopIndex, payer := range s.Path.GetPayers() {
		if slices.Contains(s.Path.Payers[:hopIndex], payer) {
			return false
		}
	}
	return true
}

func (s *Searcher) clearTrees() {
	for direction := range s.trees {
		own := &s.trees[direction]
		for _, limit := range own.limits {
			own.denied[own.visits[limit.visitIndex].participant] = 0
		}
		for _, reached := range own.visits {
			wordIndex, _ := getBitPosition(reached.participant)
			s.members[wordIndex] = 0
		}
		*own = tree{visits: own.visits[:0], limits: own.limits[:0], denied: own.denied}
	}
}
