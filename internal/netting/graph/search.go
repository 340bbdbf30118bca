package graph

import (
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// MaxScanLimit exceeds the breadth-first search of any graph that fits in
// memory. It only stops the enumeration of paths in a graph built to defeat it.
const MaxScanLimit = 200_000_000

// Query describes the cycles that a search accepts.
type Query struct {
	// Payer pays the cycle's first hop.
	Payer Account
	// Edge is the first hop, or compact.None for any edge that Payer pays.
	Edge int32
	// Ledgers holds the ledgers that the cycle may use.
	Ledgers LedgerSet
	// MinAmount is the amount, at least 1, that the cycle must be able to
	// carry. Capacities are compared to 8 significant bits.
	MinAmount int64
	// ScanLimit bounds the number of arcs that the search reads.
	ScanLimit int
}

// Outcome tells how a search ended.
type Outcome uint8

const (
	// OutcomeNone proves that no fundable cycle matches the query.
	OutcomeNone Outcome = iota
	// OutcomeFound comes with a fundable cycle.
	OutcomeFound
	// OutcomeLimited means that the search reached its scan limit.
	OutcomeLimited
)

// Result is the answer to a Query.
type Result struct {
	// Cycle is empty unless Outcome is OutcomeFound.
	Cycle   Cycle
	Outcome Outcome
	// Amount is what the cycle could carry when it was found.
	Amount int64
	// ScanCount is the work done, in the unit of Query.ScanLimit.
	ScanCount int
}

const (
	// visitCost is the cost of loading a participant, in units of one scanned arc.
	visitCost = 8
	// prefetchVisitCount is the number of visits whose memory is loaded together.
	prefetchVisitCount = 32
)

// visit is a search state: a participant, with the ledger of the arc that
// reached it. The ledger is part of the state because it decides on which
// ledger the participant can pay, or be paid, by set-off.
type visit struct {
	participant int32
	// edge leads to the visit at index parent, which is compact.None for a root.
	edge, parent int32
	// sibling is the index of another visit of the participant, or compact.None.
	sibling int32
	// In a participant's first visit: the ledgers of all its visits, and those
	// on which its arcs have been scanned.
	reached, scanned LedgerSet
	ledger           Ledger
	depth            uint8
}

// step is an arc that continues the path to the visit at index parent.
type step struct {
	arc    *arc
	parent int32
}

// tree is the breadth-first tree of one direction.
type tree struct {
	visits []visit
	// members has one bit for each participant that has a visit. Most look-ups
	// fail, and unlike firstVisits it stays in the level-1 cache.
	members []uint64
	// firstVisits maps a member to the index of its first visit.
	firstVisits []int32
	// The frontier is visits[frontierStart:]; its visits are depth hops from the roots.
	frontierStart int
	depth         int
}

// Searcher finds cycles by bidirectional breadth-first search. It holds the
// scratch memory of one search at a time.
type Searcher struct {
	network *Network
	query   Query
	minimum magnitude
	trees   [2]tree
	// steps holds the usable arcs of the level being expanded. They become visits only if the trees do not meet.
	steps []step
	cycle Cycle
	// foundWalk is set when the trees met in a closed walk that repeats a participant.
	foundWalk  bool
	scanCount  int
	prefetcher compact.Prefetcher
	// The padding keeps the searchers of a pool from writing to a common cache line.
	_ [128]byte
}

// NewSearcher returns a searcher of network.
func NewSearcher(network *Network) *Searcher {
	return &Searcher{network: network}
}

// FindCycle looks for a fundable cycle that matches query. The cycle has the
// fewest hops, unless a shorter closed walk relies on visiting a participant twice.
func (s *Searcher) FindCycle(query Query) Result {
	s.query, s.minimum, s.foundWalk, s.scanCount = query, getMagnitude(query.MinAmount), false, 0
	if !query.Ledgers.Contains(query.Payer.Ledger) {
		return Result{}
	}
	s.addRoots()
	outcome := s.growTrees()
	if outcome == OutcomeNone && s.foundWalk {
		outcome = s.enumeratePaths()
	}
	for side := range s.trees {
		s.trees[side].clearVisits()
	}
	if outcome != OutcomeFound {
		return Result{Outcome: outcome, ScanCount: s.scanCount}
	}
	return Result{Cycle: s.cycle, Outcome: outcome, Amount: min(s.network.GetLimits(&s.cycle)), ScanCount: s.scanCount}
}

// addRoots starts the forward tree at the payee of each first hop and the backward tree at the payer.
func (s *Searcher) addRoots() {
	for side := range s.trees {
		s.trees[side].reserveCapacity(len(s.network.participants))
	}
	payer := s.query.Payer
	backwardRoot := arc{neighbor: payer.Participant, edge: compact.None, ledger: payer.Ledger}
	s.trees[backward].addVisit(backwardRoot, compact.None, 0)
	if s.query.Edge != compact.None {
		edge := s.network.GetEdge(s.query.Edge)
		forwardRoot := arc{neighbor: edge.Creditor, edge: s.query.Edge, ledger: edge.Ledger}
		s.trees[forward].addVisit(forwardRoot, compact.None, 0)
		return
	}
	arcs := s.network.getArcs(payer.Participant, forward)
	s.scanCount += len(arcs)
	for _, first := range arcs {
		if first.ledger == payer.Ledger && first.magnitude >= s.minimum {
			s.trees[forward].addVisit(first, compact.None, 0)
		}
	}
}

// growTrees extends the cheaper tree by one level at a time until the trees meet.
func (s *Searcher) growTrees() Outcome {
	for hopCount := swap.MinHops; hopCount <= swap.MaxHops; hopCount++ {
		side := s.chooseSide()
		grown := &s.trees[side]
		frontierEnd := len(grown.visits)
		if grown.frontierStart == frontierEnd {
			return OutcomeNone
		}
		s.steps = s.steps[:0]
		for index := grown.frontierStart; index < frontierEnd; index++ {
			if (index-grown.frontierStart)%prefetchVisitCount == 0 {
				s.prefetchArcs(side, grown.visits[index:min(index+prefetchVisitCount, frontierEnd)])
			}
			if outcome := s.expandVisit(side, int32(index)); outcome != OutcomeNone {
				return outcome
			}
		}
		// The last level is only tested against the other tree, and not stored.
		if hopCount < swap.MaxHops {
			grown.addLevel(s.steps, s.query.Payer.Participant)
		}
	}
	return OutcomeNone
}

// chooseSide returns the direction whose frontier has fewer arcs, so that a
// hub is expanded only if the other side is as large. It reads no more of the
// costlier frontier than of the cheaper one.
func (s *Searcher) chooseSide() direction {
	var costs [2]int
	var frontiers [2][]visit
	var readCounts [2]int
	for side := range frontiers {
		frontiers[side] = s.trees[side].visits[s.trees[side].frontierStart:]
		costs[side] = visitCost * len(frontiers[side])
	}
	for {
		side := forward
		if costs[backward] < costs[forward] {
			side = backward
		}
		if len(frontiers[side]) == 0 {
			return side
		}
		readCounts[side]++
		if readCounts[side]%prefetchVisitCount == 1 {
			s.prefetchRecords(frontiers[side][:min(prefetchVisitCount, len(frontiers[side]))])
		}
		costs[side] += s.network.participants[frontiers[side][0].participant].arcs[side].GetLength()
		frontiers[side] = frontiers[side][1:]
	}
}

// expandVisit scans the arcs that may continue the path to a visit.
func (s *Searcher) expandVisit(side direction, index int32) Outcome {
	own, other := &s.trees[side], &s.trees[1-side]
	from := &own.visits[index]
	arcs := s.network.getArcs(from.participant, side)
	s.scanCount += visitCost
	if len(arcs) == 0 {
		return OutcomeNone
	}
	first := &own.visits[own.firstVisits[from.participant]]
	ledgers := s.getAdjacentLedgers(side, from.participant, from.ledger) &^ first.scanned
	if ledgers == 0 {
		return OutcomeNone
	}
	first.scanned |= ledgers
	s.scanCount += len(arcs)
	if s.scanCount > s.query.ScanLimit {
		return OutcomeLimited
	}
	for start := 0; start < len(arcs); start += 64 {
		block := arcs[start:min(start+64, len(arcs))]
		for rest := selectArcs(block, ledgers, s.minimum); rest != 0; rest &= rest - 1 {
			next := &block[bits.TrailingZeros64(rest)]
			if other.hasMember(next.neighbor) && s.joinTrees(side, index, *next, other.firstVisits[next.neighbor]) {
				return OutcomeFound
			}
			s.steps = append(s.steps, step{arc: next, parent: index})
		}
	}
	return OutcomeNone
}

// selectArcs returns a bit mask of those of at most 64 arcs that are on ledgers
// and at least as wide as minimum. The filter is unpredictable, so it has no branch.
func selectArcs(arcs []arc, ledgers LedgerSet, minimum magnitude) (mask uint64) {
	for index := len(arcs) - 1; index >= 0; index-- {
		isNarrow := (uint64(arcs[index].magnitude) - uint64(minimum)) >> 63
		mask = mask<<1 | uint64(ledgers)>>(arcs[index].ledger&63)&^isNarrow&1
	}
	return mask
}

// getAdjacentLedgers returns the ledgers on which participant can pay after
// being paid on ledger (forward), or can be paid before paying on ledger (backward).
func (s *Searcher) getAdjacentLedgers(side direction, participant int32, ledger Ledger) LedgerSet {
	record := &s.network.participants[participant]
	usable, funded := s.query.Ledgers, record.funded
	if !usable.Contains(ledger) {
		return 0
	}
	if side == backward {
		funded &= ledger.AsSet()
	}
	for rest := funded; rest != 0 && s.readsCash(); rest &= rest - 1 {
		candidate := Ledger(bits.TrailingZeros64(uint64(rest)))
		if s.network.getCashRow(participant)[candidate] < s.query.MinAmount {
			funded &^= candidate.AsSet()
		}
	}
	if side == backward && funded != 0 {
		return usable
	}
	if s.network.setOff {
		funded |= ledger.AsSet()
	}
	return funded & usable
}

// readsCash reports whether participantRecord.funded is too coarse for the query.
func (s *Searcher) readsCash() bool {
	return s.query.MinAmount > s.network.fundedAmount
}

// joinTrees tries to close a cycle with an arc from the visit at index to a
// participant whose first visit in the other tree is at otherIndex.
func (s *Searcher) joinTrees(side direction, index int32, bridge arc, otherIndex int32) bool {
	ledgers := s.getAdjacentLedgers(side, bridge.neighbor, bridge.ledger)
	others := s.trees[1-side].visits
	for ; otherIndex != compact.None; otherIndex = others[otherIndex].sibling {
		if !ledgers.Contains(others[otherIndex].ledger) {
			continue
		}
		var ends [2]int32
		ends[side], ends[1-side] = index, otherIndex
		s.cycle = Cycle{}
		s.appendForwardPath(ends[forward])
		s.cycle.Append(bridge.edge)
		for current := s.trees[backward].visits[ends[backward]]; current.parent != compact.None; {
			s.cycle.Append(current.edge)
			current = s.trees[backward].visits[current.parent]
		}
		if s.network.isSimpleCycle(&s.cycle) {
			return true
		}
		s.foundWalk = true
	}
	return false
}

func (s *Searcher) appendForwardPath(index int32) {
	current := s.trees[forward].visits[index]
	if current.parent != compact.None {
		s.appendForwardPath(current.parent)
	}
	s.cycle.Append(current.edge)
}

func (t *tree) reserveCapacity(participantCount int) {
	if missing := participantCount - len(t.firstVisits); missing > 0 {
		t.firstVisits = append(t.firstVisits, make([]int32, missing)...)
		t.members = append(t.members, make([]uint64, participantCount/64+1-len(t.members))...)
	}
}

func (t *tree) hasMember(participant int32) bool {
	return t.members[participant>>6]>>(participant&63)&1 != 0
}

// addLevel makes the ends of steps, other than payer, the new frontier.
func (t *tree) addLevel(steps []step, payer int32) {
	t.frontierStart = len(t.visits)
	t.depth++
	for index := range steps {
		if next := &steps[index]; next.arc.neighbor != payer {
			t.addVisit(*next.arc, next.parent, uint8(t.depth))
		}
	}
}

// addVisit records a visit of the arc's neighbor, unless the tree has reached it on that ledger.
func (t *tree) addVisit(via arc, parent int32, depth uint8) {
	index, sibling := int32(len(t.visits)), compact.None
	if !t.hasMember(via.neighbor) {
		t.members[via.neighbor>>6] |= 1 << (via.neighbor & 63)
		t.firstVisits[via.neighbor] = index
	} else {
		first := &t.visits[t.firstVisits[via.neighbor]]
		if first.reached.Contains(via.ledger) {
			return
		}
		first.reached |= via.ledger.AsSet()
		sibling, first.sibling = first.sibling, index
	}
	// Appending a literal would copy it from narrow stores, which stalls store forwarding.
	t.visits = slices.Grow(t.visits, 1)[:index+1]
	added := &t.visits[index]
	added.participant, added.edge, added.parent, added.sibling = via.neighbor, via.edge, parent, sibling
	added.reached, added.scanned, added.ledger, added.depth = via.ledger.AsSet(), 0, via.ledger, depth
}

func (t *tree) clearVisits() {
	for index := range t.visits {
		t.members[t.visits[index].participant>>6] = 0
	}
	t.visits, t.frontierStart, t.depth = t.visits[:0], 0, 0
}
