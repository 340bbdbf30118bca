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
	if missing := len(s.graph.arcs[Forward].traits) - len(s.members); missing > 0 {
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
		// Testing a level costs a fraction of storing it, which only the next level needs.
		direction := s.chooseDirection()
		if outcome := s.testLevel(direction); outcome != graph.OutcomeNone {
			return outcome
		}
		if hopCount < swap.MaxHops {
			s.storeLevel(direction)
		}
	}
	return graph.OutcomeNone
}

func (t *tree) getFrontier() []visit {
	return t.visits[t.frontierStart:]
}

// chooseDirection returns the direction whose frontier has fewer arcs, so that a hub is expanded only if
// the other side is as large. It loads a large frontier only if that can change the choice much.
func (s *Searcher) chooseDirection() Direction {
	direction := Forward
	if s.trees[Backward].estimateCost() < s.trees[Forward].estimateCost() {
		direction = Backward
	}
	chosen, other := &s.trees[direction], &s.trees[1-direction]
	if s.measureFrontier(direction); len(other.getFrontier()) <= prefetchCount || chosen.frontierCost > 3*other.estimateCost() {
		s.measureFrontier(1 - direction)
	}
	if other.frontierCost > 0 && other.frontierCost < chosen.frontierCost {
		return 1 - direction
	}
	return direction
}

func (t *tree) estimateCost() int {
	return max(t.frontierCost, visitCost*len(t.getFrontier()))
}

// measureFrontier sets frontierCost. Its loads are independent, so it also prefetches the frontier's lines.
func (s *Searcher) measureFrontier(direction Direction) {
	measured, lines := &s.trees[direction], s.graph.arcs[direction].lines
	if measured.frontierCost > 0 {
		return
	}
	cost := measured.estimateCost()
	for _, next := range measured.getFrontier() {
		cost += int(lines[next.participant].length)
	}
	measured.frontierCost = cost
}

// getLimit returns the ledgers on which the visit at index continues.
func (s *Searcher) getLimit(direction Direction, index int) graph.LedgerSet {
	limits := s.trees[direction].limits
	position, isLimited := slices.BinarySearchFunc(limits, index, func(limit visitLimit, index int) int {
		return int(limit.visitIndex) - index
	})
	if isLimited {
		return limits[position].ledgers
	}
	return s.query.Ledgers
}

// testLevel looks for an arc from a frontier to the other tree that closes a cycle.
func (s *Searcher) testLevel(direction Direction) graph.Outcome {
	own, arcs := &s.trees[direction], &s.graph.arcs[direction]
	if own.frontierCost > (visitCost+inlineArcCount/2)*len(own.getFrontier()) {
		s.prefetchLongLists(arcs, own.getFrontier())
	}
	for index := own.frontierStart; index < len(own.visits); index++ {
		owner := own.visits[index].participant
		neighbors := arcs.getNeighbors(owner)
		if s.ScanCount += visitCost + len(neighbors); s.ScanCount > s.scanLimit {
			return graph.OutcomeLimited
		}
		for position := 0; ; position++ {
			if position += findMember(neighbors[position:], s.members, 1-direction); position == len(neighbors) {
				break
			}
			member, ledgers := atomic.LoadInt32(&neighbors[position]), s.getLimit(direction, index)
			if member == owner {
				continue
			}
			if s.graph.usedLedgers&^ledgers != 0 || s.graph.IsConstrained(member) {
				ledgers &= graph.LedgerSet(atomic.LoadUint64(&arcs.getLedgers(owner)[position]))
				ledgers, _ = s.getOnwardLedgers(direction, member, ledgers)
			}
			if ledgers != 0 && s.joinTrees(direction, int32(index), member, ledgers) {
				return graph.OutcomeFound
			}
		}
	}
	return graph.OutcomeNone
}

func (s *Searcher) prefetchLongLists(arcs *adjacency, frontier []visit) {
	for _, next := range frontier[:min(len(frontier), 8*prefetchCount)] {
		if arcs.lines[next.participant].length > inlineArcCount {
			compact.PrefetchEnds(&s.prefetcher, arcs.getNeighbors(next.participant))
		}
	}
	s.prefetcher.Flush()
}

// findMember returns the position of the first of neighbors that is in the tree of direction, or their count.
func findMember(neighbors []int32, members []uint64, direction Direction) int {
	bit := uint64(1) << (direction & 1)
	for position := range neighbors {
		wordIndex, shift := getBitPosition(atomic.LoadInt32(&neighbors[position]))
		if members[wordIndex]>>(shift&63)&bit != 0 {
			return position
		}
	}
	return len(neighbors)
}

// storeLevel makes the neighbors of a frontier the next frontier.
func (s *Searcher) storeLevel(direction Direction) {
	own, arcs := &s.trees[direction], &s.graph.arcs[direction]
	start, end := own.frontierStart, len(own.visits)
	own.frontierStart, own.frontierCost = end, 0
	for index := int32(start); index < int32(end); index++ {
		owner, ledgers := own.visits[index].participant, s.query.Ledgers
		if own.limitIndex < len(own.limits) && own.limits[own.limitIndex].visitIndex == index {
			ledgers = own.limits[own.limitIndex].ledgers
			own.limitIndex++
		}
		neighbors, isFiltered := arcs.getNeighbors(owner), s.graph.usedLedgers&^ledgers != 0
		for position := 0; position < len(neighbors); position++ {
			if !isFiltered {
				if position += s.addPlainVisits(direction, index, neighbors[position:]); position == len(neighbors) {
					break
				}
			}
			usable := ledgers & graph.LedgerSet(atomic.LoadUint64(&arcs.getLedgers(owner)[position]))
			if neighbor := atomic.LoadInt32(&neighbors[position]); usable != 0 && neighbor != owner {
				s.followArc(direction, index, neighbor, usable)
			}
		}
	}
}

// addPlainVisits visits the new ones of neighbors that have arcs to continue on. It stops at the
// first such one that is constrained, and returns its position, or else the count of neighbors.
// Whether a neighbor is new is unpredictable, so that case has no branch.
func (s *Searcher) addPlainVisits(direction Direction, parent int32, neighbors []int32) int {
	own := &s.trees[direction]
	count := len(own.visits)
	if cap(own.visits) <= count+len(neighbors) {
		own.visits = slices.Grow(own.visits, len(neighbors)+1)
	}
	visits, members, traits := own.visits[:cap(own.visits)], s.members, s.graph.arcs[direction].traits[:len(s.members)]
	position := 0
	for ; position < len(neighbors); position++ {
		neighbor := atomic.LoadInt32(&neighbors[position])
		wordIndex, shift := getBitPosition(neighbor)
		trait := atomic.LoadUint64(&traits[wordIndex]) >> (shift & 63) & (traitHasArcs | traitIsConstrained)
		if trait == traitHasArcs|traitIsConstrained {
			break
		}
		word, ownShift := members[wordIndex], (shift+uint(direction))&63
		isAdded := trait &^ (word >> ownShift) & traitHasArcs
		members[wordIndex] = word | isAdded<<ownShift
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
func (s *Searcher) followArc(direction Direction, parent, neighbor int32, ledgers graph.LedgerSet) {
	wordIndex, shift := getBitPosition(neighbor)
	trait := atomic.LoadUint64(&s.graph.arcs[direction].traits[wordIndex]) >> shift
	if trait&traitHasArcs == 0 || neighbor == s.query.First.Debtor {
		return
	}
	onward := s.query.Ledgers
	if trait&traitIsConstrained != 0 {
		s.ScanCount += visitCost
		ledgers, onward = s.getOnwardLedgers(direction, neighbor, ledgers)
	}
	if ledgers != 0 {
		s.addVisit(direction, neighbor, parent, onward)
	}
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
		if s.getLimit(1-direction, index)&ledgers == 0 {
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
		if len(own.visits) > len(s.members)/4 {
			clear(s.members)
		} else {
			for _, reached := range own.visits {
				wordIndex, _ := getBitPosition(reached.participant)
				s.members[wordIndex] = 0
			}
		}
		*own = tree{visits: own.visits[:0], limits: own.limits[:0], denied: own.denied}
	}
}
