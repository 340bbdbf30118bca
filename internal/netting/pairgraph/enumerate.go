package pairgraph

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// firstEnumerationLimit is enough where one end of the cycle has few simple paths, which is the usual case.
const firstEnumerationLimit = 1_000

// enumeration is the exact search for the case that breadth-first search cannot
// decide. With set-off, a closed walk can pass through one participant on two
// ledgers and yet not split into fundable cycles, and it can hide a longer cycle.
// It tries every simple path from the query's debtor, depth first, in one direction.
type enumeration struct {
	*Searcher
	direction Direction
	scanLimit int
}

// enumeratePaths tries each direction for up to scanCount scans.
func (s *Searcher) enumeratePaths(scanCount int) (outcome graph.Outcome) {
	startCount := s.ScanCount
	for direction := range Backward + 1 {
		s.Path = Path{}
		e := enumeration{Searcher: s, direction: direction, scanLimit: min(s.ScanCount+scanCount, s.scanLimit)}
		outcome = e.extendPath(s.query.First.Debtor, s.endLedgers[direction])
		if outcome == graph.OutcomeLimited {
			continue
		}
		if outcome == graph.OutcomeFound && direction == Backward {
			slices.Reverse(s.Path.GetPayers()[1:])
		}
		break
	}
	s.trees[Forward].hubScanCount += s.ScanCount - startCount
	return outcome
}

// extendPath appends participant, from which the path continues on one of ledgers, and tries to close the path.
func (e enumeration) extendPath(participant int32, ledgers graph.LedgerSet) graph.Outcome {
	e.Path.AddPayer(participant)
	first, hopCount := e.query.First, int(e.Path.HopCount)
	e.ScanCount += visitCost
	for next, arcLedgers := range e.graph.ListArcs(participant, e.direction) {
		e.ScanCount++
		if e.ScanCount > e.scanLimit {
			return graph.OutcomeLimited
		}
		debtor, creditor := Pair{Debtor: participant, Creditor: next}.getEnds(e.direction)
		arcLedgers &= ledgers
		if arcLedgers == 0 ||
			debtor == first.Debtor && first.Creditor != compact.None && creditor != first.Creditor {
			continue
		}
		if next == first.Debtor && arcLedgers&e.endLedgers[1-e.direction] != 0 {
			return graph.OutcomeFound
		}
		if !e.mayClosePath(next, arcLedgers, swap.MaxHops-hopCount) || slices.Contains(e.Path.GetPayers(), next) {
			continue
		}
		if reached, onward := e.getOnwardLedgers(e.direction, next, arcLedgers); reached != 0 && onward != 0 {
			if outcome := e.extendPath(next, onward); outcome != graph.OutcomeNone {
				return outcome
			}
		}
	}
	e.Path.HopCount--
	return graph.OutcomeNone
}

// mayClosePath reports false if the other tree proves that no walk of at most
// hopCount hops leads from participant, which is reached on ledgers, to the debtor.
func (e enumeration) mayClosePath(participant int32, ledgers graph.LedgerSet, hopCount int) bool {
	other := &e.trees[1-e.direction]
	wordIndex, shift := getBitPosition(participant)
	if hopCount > other.depth && len(other.getFrontier()) > 0 {
		return e.graph.getTraits(e.direction, participant)&traitHasArcs != 0
	}
	return hopCount > 0 && e.members[wordIndex]>>shift>>(1-e.direction)&1 != 0 &&
		ledgers&^other.getDenied(participant) != 0
}
