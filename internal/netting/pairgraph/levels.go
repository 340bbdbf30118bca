package pairgraph

import (
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/netting/graph"
)

// testLevel looks for an arc from a frontier to the other tree that closes a cycle.
func (s *Searcher) testLevel(direction Direction) graph.Outcome {
	own, source := &s.trees[direction], &s.graph.arcs[direction]
	for len(own.arcEnds) < len(own.visits) {
		number := len(own.arcs)
		s.ScanCount += own.copyArcs(source, s.scanLimit-s.ScanCount)
		for ; ; number++ {
			number += findMember(own.arcs[number:], s.members, 1-direction)
			if number == len(own.arcs) {
				break
			}
			index, member := own.findOwner(number), own.arcs[number]
			owner, ledgers := own.visits[index].participant, own.getLimit(index, s.query.Ledgers)
			if s.graph.usedLedgers&^ledgers != 0 || s.graph.IsConstrained(member) {
				ledgers &= graph.LedgerSet(atomic.LoadUint64(&source.getLedgers(owner)[number-own.getArcStart(index)]))
				ledgers, _ = s.getOnwardLedgers(direction, member, ledgers)
			}
			if member != owner && ledgers != 0 && s.joinTrees(direction, index, member, ledgers) {
				s.meetingArcNumber = number
				return graph.OutcomeFound
			}
		}
		if s.ScanCount > s.scanLimit {
			return graph.OutcomeLimited
		}
	}
	return graph.OutcomeNone
}

// storeLevel makes the neighbors of a tested frontier the next frontier.
func (s *Searcher) storeLevel(direction Direction) {
	own := &s.trees[direction]
	index, end := own.frontierStart, len(own.visits)
	own.frontierStart, own.frontierCost, own.depth = end, 0, own.depth+1
	own.levelStarts[own.depth] = int32(end)
	limitPosition, _ := own.findLimit(index)
	for index < end {
		ledgers, runEnd := s.query.Ledgers, end
		if limitPosition < len(own.limits) {
			if limit := own.limits[limitPosition]; limit.visitIndex == index {
				ledgers, runEnd = limit.ledgers, index+1
				limitPosition++
			} else {
				runEnd = min(limit.visitIndex, end)
			}
		}
		s.storeRun(direction, index, runEnd, ledgers)
		index = runEnd
	}
}

// storeRun follows the arcs of the visits from index to end, which all continue on ledgers.
func (s *Searcher) storeRun(direction Direction, index, end int, ledgers graph.LedgerSet) {
	own, isFiltered := &s.trees[direction], s.graph.usedLedgers&^ledgers != 0
	var arcLedgers []uint64
	for number, arcEnd := own.getArcStart(index), own.getArcStart(end); number < arcEnd; number++ {
		if !isFiltered {
			number += s.addPlainVisits(direction, number, arcEnd)
			if number == arcEnd {
				return
			}
		}
		for ; int(own.arcEnds[index]) <= number; index++ {
			arcLedgers = nil
		}
		owner := own.visits[index].participant
		if arcLedgers == nil {
			arcLedgers = s.graph.arcs[direction].getLedgers(owner)
		}
		usable := ledgers & graph.LedgerSet(atomic.LoadUint64(&arcLedgers[number-own.getArcStart(index)]))
		if usable != 0 && own.arcs[number] != owner {
			s.followArc(direction, visit{participant: own.arcs[number], arcNumber: int32(number)}, usable)
		}
	}
}

// addPlainVisits follows the arcs from start to end that lead to a new participant with arcs to continue on. It
// stops at the first that leads to a constrained one with such arcs, and returns the number of arcs before it.
// Whether a participant is new is unpredictable, so that case has no branch.
func (s *Searcher) addPlainVisits(direction Direction, start, end int) int {
	own := &s.trees[direction]
	count, neighbors := len(own.visits), own.arcs[start:end]
	if cap(own.visits) <= count+len(neighbors) {
		own.visits = slices.Grow(own.visits, len(neighbors)+1)
	}
	visits, members, traits := own.visits[:cap(own.visits)], s.members, s.graph.arcs[direction].traits[:len(s.members)]
	position := 0
	for ; position < len(neighbors); position++ {
		wordIndex, shift := getBitPosition(neighbors[position])
		trait := atomic.LoadUint64(&traits[wordIndex]) >> (shift & 63) & (traitHasArcs | traitIsConstrained)
		if trait == traitHasArcs|traitIsConstrained {
			break
		}
		word, ownShift := members[wordIndex], (shift+uint(direction))&63
		isAdded := trait &^ (word >> ownShift) & traitHasArcs
		members[wordIndex] = word | isAdded<<ownShift
		visits[count] = visit{participant: neighbors[position], arcNumber: int32(start + position)}
		count += int(isAdded)
	}
	own.visits = visits[:count]
	return position
}

// followArc extends a tree by next, whose arc is on ledgers.
func (s *Searcher) followArc(direction Direction, next visit, ledgers graph.LedgerSet) {
	trait := s.graph.getTraits(direction, next.participant)
	if trait&traitHasArcs == 0 || next.participant == s.query.First.Debtor {
		return
	}
	onward := s.query.Ledgers
	if trait&traitIsConstrained != 0 {
		s.ScanCount += visitCost
		ledgers, onward = s.getOnwardLedgers(direction, next.participant, ledgers)
	}
	if ledgers != 0 {
		s.addVisit(direction, next, onward)
	}
}

// getOnwardLedgers returns those of ledgers on which a tree can reach participant, and those on which it can continue.
func (s *Searcher) getOnwardLedgers(
	direction Direction, participant int32, ledgers graph.LedgerSet,
) (reached, onward graph.LedgerSet) {
	constraints := s.graph.GetConstraints(participant)
	usable := s.query.Ledgers &^ constraints.Blocked
	reached = ledgers & usable
	if s.graph.setOff {
		onward = reached
	}
	if direction == Forward {
		onward |= usable &^ constraints.Unfunded
	} else if reached&^constraints.Unfunded != 0 {
		onward = usable
	}
	return reached, onward
}

// addVisit adds a visit that continues on those of ledgers that earlier visits of its participant do not cover.
func (s *Searcher) addVisit(direction Direction, added visit, ledgers graph.LedgerSet) {
	own, denied := &s.trees[direction], s.query.Ledgers
	wordIndex, shift := getBitPosition(added.participant)
	if s.members[wordIndex]>>shift>>direction&1 != 0 {
		denied = own.getDenied(added.participant)
	}
	ledgers &= denied
	if ledgers == 0 {
		return
	}
	if ledgers != s.query.Ledgers {
		if missing := s.graph.GetParticipantCount() - len(own.denied); missing > 0 {
			own.denied = append(own.denied, make([]graph.LedgerSet, missing)...)
		}
		own.denied[added.participant] = denied &^ ledgers
		own.limits = append(own.limits, visitLimit{visitIndex: len(own.visits), ledgers: ledgers})
	}
	s.members[wordIndex] |= 1 << direction << shift
	own.visits = append(own.visits, added)
}
