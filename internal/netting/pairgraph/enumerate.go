package pairgraph

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// enumeration is the exact search for the case that breadth-first search cannot
// decide. With set-off, a closed walk can pass through one participant on two
// ledgers and yet not split into fundable cycles, and it can hide a longer cycle.
type enumeration struct {
	*Searcher
	lastLedgers graph.LedgerSet
	// distances holds the fewest hops from a participant to the query's debtor.
	distances map[int32]int
}

// enumeratePaths tries every simple path that can still reach the query's debtor, depth first.
func (s *Searcher) enumeratePaths(firstLedgers, lastLedgers graph.LedgerSet) graph.Outcome {
	s.clearTrees()
	s.addVisit(Backward, s.query.First.Debtor, compact.None, lastLedgers)
	e := enumeration{Searcher: s, lastLedgers: lastLedgers, distances: map[int32]int{}}
	for distance := 1; distance < swap.MaxHops; distance++ {
		s.measureFrontier(Backward)
		if s.ScanCount += s.trees[Backward].frontierCost; s.ScanCount > s.scanLimit {
			return graph.OutcomeLimited
		}
		s.storeLevel(Backward)
		for _, reached := range s.trees[Backward].getFrontier() {
			if e.distances[reached.participant] == 0 {
				e.distances[reached.participant] = distance
			}
		}
	}
	s.Path = Path{}
	return e.extendPath(s.query.First.Debtor, firstLedgers)
}

// extendPath appends payer, which pays on one of ledgers, to the path, and tries to close the path.
func (e enumeration) extendPath(payer int32, ledgers graph.LedgerSet) graph.Outcome {
	e.Path.AddPayer(payer)
	first, hopCount := e.query.First, int(e.Path.HopCount)
	for payee, arcLedgers := range e.graph.ListArcs(payer, Forward) {
		if e.ScanCount += visitCost; e.ScanCount > e.scanLimit {
			return graph.OutcomeLimited
		}
		if payee == first.Debtor && hopCount > 1 && arcLedgers&ledgers&e.lastLedgers != 0 {
			return graph.OutcomeFound
		}
		if distance := e.distances[payee]; distance == 0 || hopCount+distance > swap.MaxHops ||
			slices.Contains(e.Path.GetPayers(), payee) || hopCount == 1 && first.Creditor != compact.None && payee != first.Creditor {
			continue
		}
		if reached, onward := e.getOnwardLedgers(Forward, payee, arcLedgers&ledgers); reached != 0 && onward != 0 {
			if outcome := e.extendPath(payee, onward); outcome != graph.OutcomeNone {
				return outcome
			}
		}
	}
	e.Path.HopCount--
	return graph.OutcomeNone
}
