package sweep

import (
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// Trimming stops once a round removes less than 1/minTrimShare of the edges. Where passes cost
// far more than trimming, further rounds save a fifth of their work.
const minTrimShare, minCoarseTrimShare = 8, 64

// summary describes the arcs of one participant in each direction.
type summary struct {
	// once holds the ledgers that an arc has, and twice those that several have.
	once, twice [2]graph.LedgerSet
	funded      graph.LedgerSet
}

func (s *summary) addArc(direction pairgraph.Direction, ledgers graph.LedgerSet) {
	s.twice[direction] |= s.once[direction] & ledgers
	s.once[direction] |= ledgers
}

// getOthers returns the ledgers of all arcs in direction but one, which has ledgers.
func (s *summary) getOthers(direction pairgraph.Direction, ledgers graph.LedgerSet) graph.LedgerSet {
	return s.twice[direction] | s.once[direction]&^ledgers
}

// getPayable returns the ledgers on which a participant can pay after a receipt on one of received.
func getPayable(received, funded, setOffLedgers graph.LedgerSet) graph.LedgerSet {
	if received == 0 {
		return 0
	}
	return funded | received&setOffLedgers
}

// getReceivable returns the ledgers on which a receipt lets a participant pay on one of paid.
func getReceivable(paid, funded, setOffLedgers graph.LedgerSet) graph.LedgerSet {
	if paid&funded != 0 {
		return graph.AllLedgers
	}
	return paid & setOffLedgers
}

func (s *Sweep) getSetOffLedgers() graph.LedgerSet {
	if s.setOff {
		return graph.AllLedgers
	}
	return 0
}

// trimEdges removes each ledger of an arc that has no payable predecessor or successor, other than its reverse.
func (s *Sweep) trimEdges(minShare int) {
	if len(s.summaries) < len(s.Snapshot.Constraints) {
		s.summaries = resize(s.summaries, len(s.Snapshot.Constraints))
	}
	for previousCount := 2 * len(s.edges); minShare*(previousCount-len(s.edges)) > previousCount; {
		previousCount = len(s.edges)
		s.summarizeEdges()
		s.filterEdges()
	}
}

func (s *Sweep) summarizeEdges() {
	summaries := s.summaries
	for index := range s.edges {
		for _, end := range s.edges[index].ends {
			summaries[end] = summary{funded: s.getFunded(end)}
		}
	}
	for index := range s.edges {
		e := &s.edges[index]
		for side, end := range e.ends {
			summaries[end].addArc(pairgraph.Forward, e.ledgers[side])
			summaries[end].addArc(pairgraph.Backward, e.ledgers[1-side])
		}
	}
}

func (s *Sweep) filterEdges() {
	setOffLedgers, keptCount := s.getSetOffLedgers(), 0
	for _, e := range s.edges {
		kept := e
		for side := range e.ends {
			debtor, creditor, reverse := &s.summaries[e.ends[side]], &s.summaries[e.ends[1-side]], e.ledgers[1-side]
			otherReceipts := debtor.getOthers(pairgraph.Backward, reverse)
			kept.ledgers[side] &= getPayable(otherReceipts, debtor.funded, setOffLedgers) &
				getReceivable(creditor.getOthers(pairgraph.Forward, reverse), creditor.funded, setOffLedgers)
		}
		s.edges[keptCount] = kept
		if kept.ledgers[0]|kept.ledgers[1] != 0 {
			keptCount++
		}
	}
	s.edges = s.edges[:keptCount]
}

// removeHubs removes the edges of the first hubCount nodes of the core.
func (s *Sweep) removeHubs(hubCount int32) {
	keptCount := 0
	for _, e := range s.edges {
		s.edges[keptCount] = e
		if min(s.core.nodes[e.ends[0]], s.core.nodes[e.ends[1]]) >= hubCount {
			keptCount++
		}
	}
	s.edges = s.edges[:keptCount]
}
