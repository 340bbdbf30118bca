package pairgraph

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// Snapshot is a copy of the usable arcs between participants that both owe and are owed.
type Snapshot struct {
	// Constraints has one element for each participant.
	Constraints []Constraints
	// Creditors and Ledgers hold the arcs of one debtor after another.
	Creditors []int32
	Ledgers   []graph.LedgerSet
	debtors   []snapshotDebtor
}

type snapshotDebtor struct{ participant, arcEnd int32 }

// Arcs holds the creditors of one debtor, and the ledgers of each.
type Arcs struct {
	Participants []int32
	Ledgers      []graph.LedgerSet
}

// ListDebtors yields the debtors in ascending order.
func (s *Snapshot) ListDebtors() iter.Seq2[int32, Arcs] {
	return func(yield func(int32, Arcs) bool) {
		var start int32
		for _, debtor := range s.debtors {
			if !yield(debtor.participant, Arcs{s.Creditors[start:debtor.arcEnd], s.Ledgers[start:debtor.arcEnd]}) {
				return
			}
			start = debtor.arcEnd
		}
	}
}

// GetPairCount returns about the number of arcs.
func (g *Graph) GetPairCount() int { return g.pairs.GetCount() }

// TakeSnapshot overwrites target with the arcs on ledgers.
func (g *Graph) TakeSnapshot(target *Snapshot, ledgers graph.LedgerSet) {
	target.Constraints, target.debtors = target.Constraints[:0], target.debtors[:0]
	target.Creditors, target.Ledgers = target.Creditors[:0], target.Ledgers[:0]
	var anyBlocked uint64
	for participant, record := range g.constraints {
		anyBlocked |= record[1]
		target.Constraints = append(target.Constraints,
			Constraints{graph.LedgerSet(record[0]), graph.LedgerSet(record[1])})
		if g.getTraits(Forward, int32(participant))&g.getTraits(Backward, int32(participant))&traitHasArcs != 0 {
			target.debtors = append(target.debtors, snapshotDebtor{participant: int32(participant)})
		}
	}
	arcs := &g.arcs[Forward]
	for index := range target.debtors {
		if index%prefetchCount == 0 {
			for _, next := range target.debtors[index:min(index+prefetchCount, len(target.debtors))] {
				compact.Prefetch(&g.prefetcher, &arcs.lines[next.participant])
				compact.PrefetchEnds(&g.prefetcher, arcs.getLedgers(next.participant))
			}
			g.prefetcher.Flush()
		}
		debtor := &target.debtors[index]
		arcLedgers := arcs.getLedgers(debtor.participant)
		usable := ledgers &^ target.Constraints[debtor.participant].Blocked
		for position, creditor := range arcs.getNeighbors(debtor.participant) {
			traits, copied := g.getTraits(Forward, creditor), usable&graph.LedgerSet(arcLedgers[position])
			if anyBlocked != 0 {
				copied &^= target.Constraints[creditor].Blocked
			}
			if traits&traitHasArcs != 0 && copied != 0 && creditor != debtor.participant {
				target.Creditors, target.Ledgers = append(target.Creditors, creditor), append(target.Ledgers, copied)
			}
		}
		debtor.arcEnd = int32(len(target.Creditors))
	}
}
