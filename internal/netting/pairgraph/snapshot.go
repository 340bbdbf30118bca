package pairgraph

import (
	"iter"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// SnapshotPartCount ranges of debtors can be copied concurrently.
const SnapshotPartCount = 16

// Snapshot is a copy of the usable arcs between participants that both owe and are owed.
type Snapshot struct {
	// Constraints has one element for each participant.
	Constraints []Constraints
	parts       [SnapshotPartCount]snapshotPart
}

type snapshotPart struct {
	// creditors and ledgers hold the arcs of one debtor after another.
	creditors []int32
	ledgers   []graph.LedgerSet
	debtors   []snapshotDebtor
	_         compact.CacheLinePad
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
		for index := range s.parts {
			part, start := &s.parts[index], int32(0)
			for _, debtor := range part.debtors {
				if !yield(debtor.participant, Arcs{part.creditors[start:debtor.arcEnd], part.ledgers[start:debtor.arcEnd]}) {
					return
				}
				start = debtor.arcEnd
			}
		}
	}
}

// GetPairCount returns about the number of arcs.
func (g *Graph) GetPairCount() int { return g.pairs.GetCount() }

// StartSnapshot prepares target for CopySnapshotPart. The graph must not change until every part is copied.
func (g *Graph) StartSnapshot(target *Snapshot) {
	target.Constraints = slices.Grow(target.Constraints[:0], len(g.constraints))[:len(g.constraints)]
}

// CopySnapshotPart overwrites the part of target at partIndex with the arcs on ledgers.
func (g *Graph) CopySnapshotPart(target *Snapshot, partIndex int, ledgers graph.LedgerSet, prefetcher *compact.Prefetcher) {
	part, count := &target.parts[partIndex], len(g.constraints)
	part.debtors, part.creditors, part.ledgers = part.debtors[:0], part.creditors[:0], part.ledgers[:0]
	for participant := count * partIndex / SnapshotPartCount; participant < count*(partIndex+1)/SnapshotPartCount; participant++ {
		record := &g.constraints[participant]
		target.Constraints[participant] = Constraints{graph.LedgerSet(record[0]), graph.LedgerSet(record[1])}
		if g.getTraits(Forward, int32(participant))&g.getTraits(Backward, int32(participant))&traitHasArcs != 0 {
			part.debtors = append(part.debtors, snapshotDebtor{participant: int32(participant)})
		}
	}
	arcs := &g.arcs[Forward]
	for index := range part.debtors {
		if index%prefetchCount == 0 {
			for _, next := range part.debtors[index:min(index+prefetchCount, len(part.debtors))] {
				compact.Prefetch(prefetcher, &arcs.lines[next.participant])
				compact.PrefetchEnds(prefetcher, arcs.getLedgers(next.participant))
			}
			prefetcher.Flush()
		}
		debtor := &part.debtors[index]
		arcLedgers := arcs.getLedgers(debtor.participant)
		usable := ledgers &^ target.Constraints[debtor.participant].Blocked
		for position, creditor := range arcs.getNeighbors(debtor.participant) {
			traits, copied := g.getTraits(Forward, creditor), usable&graph.LedgerSet(arcLedgers[position])
			if g.blockedCount.Load() > 0 {
				copied &^= graph.LedgerSet(g.constraints[creditor][1])
			}
			if traits&traitHasArcs != 0 && copied != 0 && creditor != debtor.participant {
				part.creditors, part.ledgers = append(part.creditors, creditor), append(part.ledgers, copied)
			}
		}
		debtor.arcEnd = int32(len(part.creditors))
	}
}
