package graph

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// enumeratePaths is the exact search for the case that breadth-first search
// cannot decide. With set-off, a closed walk can pass through one participant
// on two ledgers and yet not split into fundable cycles, and it can hide a
// longer simple cycle. This search tries every simple path, depth first, and
// prunes with the distances in the backward tree.
func (s *Searcher) enumeratePaths() Outcome {
	path := make([]int32, 1, swap.MaxHops)
	path[0] = s.query.Payer.Participant
	for _, root := range s.trees[forward].visits {
		if root.parent != compact.None {
			break
		}
		s.cycle = Cycle{}
		first := arc{neighbor: root.participant, edge: root.edge, ledger: root.ledger}
		if outcome := s.extendPath(path, first); outcome != OutcomeNone {
			return outcome
		}
	}
	return OutcomeNone
}

// extendPath appends the hop via to s.cycle, whose payers are in path, and tries to close it.
func (s *Searcher) extendPath(path []int32, via arc) Outcome {
	ledgers := s.getAdjacentLedgers(forward, via.neighbor, via.ledger)
	s.cycle.hopCount = uint8(len(path) - 1)
	s.cycle.Append(via.edge)
	if via.neighbor == path[0] && ledgers.Contains(s.query.Payer.Ledger) {
		return OutcomeFound
	}
	if slices.Contains(path, via.neighbor) || !s.mayReachPayer(via.neighbor, ledgers, swap.MaxHops-len(path)) {
		return OutcomeNone
	}
	arcs := s.network.getArcs(via.neighbor, forward)
	s.scanCount += visitCost + len(arcs)
	if s.scanCount > s.query.ScanLimit {
		return OutcomeLimited
	}
	path = append(path, via.neighbor)
	for _, next := range arcs {
		if next.magnitude < s.minimum || !ledgers.Contains(next.ledger) {
			continue
		}
		s.scanCount += visitCost
		if outcome := s.extendPath(path, next); outcome != OutcomeNone {
			return outcome
		}
	}
	return OutcomeNone
}

// mayReachPayer reports false if the backward tree proves that no walk of at
// most hopCount hops leads from participant, paying on one of ledgers, to the payer.
func (s *Searcher) mayReachPayer(participant int32, ledgers LedgerSet, hopCount int) bool {
	known := &s.trees[backward]
	if isComplete := known.frontierStart == len(known.visits); hopCount > known.depth && !isComplete {
		return true
	}
	if !known.hasMember(participant) {
		return false
	}
	for index := known.firstVisits[participant]; index != compact.None; index = known.visits[index].sibling {
		if reached := &known.visits[index]; int(reached.depth) <= hopCount && ledgers.Contains(reached.ledger) {
			return true
		}
	}
	return false
}
