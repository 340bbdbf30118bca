// Package pairgraph holds the graph that the online finder searches. It has one
// arc for each debtor and creditor, labelled with the ledgers on which that debt
// can be netted, and no amounts. Fundable has the meaning given in package graph.
//
// Searches run concurrently with each other, with calls of ClearLedger for different pairs, and with
// one goroutine at a time that calls RemoveLedger and SetConstraints. Those calls may only remove
// cycles meanwhile, so a search that finds none is right. Without searches, goroutines
// may call RemoveLedger and AddLedgerInPlace for pairs of different partitions. Every
// other change needs exclusive access.
package pairgraph

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// Direction selects a participant's creditors or its debtors.
type Direction uint8

// Forward leads from a debtor to its creditors, and Backward from a creditor to its debtors.
const (
	Forward Direction = iota
	Backward
)

// scannedArcCount is the length of the start of a list in which an arc is found
// by scanning, so that moving it there needs no look-up of its pair.
const scannedArcCount = 16

// Pair is a debtor and one of its creditors.
type Pair struct {
	Debtor, Creditor int32
}

// Reverse returns the pair with its roles exchanged.
func (p Pair) Reverse() Pair {
	return Pair{Debtor: p.Creditor, Creditor: p.Debtor}
}

// GetKey returns a number that identifies the pair. It is 0 only if both participants are number 0.
func (p Pair) GetKey() uint64 {
	return uint64(p.Debtor)<<32 | uint64(p.Creditor)
}

// GetPartition returns the partition of the pair, which is also that of its reverse.
func (p Pair) GetPartition() compact.Partition {
	return compact.SelectPartition(uint64(p.Debtor+p.Creditor) * 0x9e3779b97f4a7c15)
}

// getEnds returns the participant whose list in direction holds the pair's arc, and the other one.
func (p Pair) getEnds(direction Direction) (owner, neighbor int32) {
	if direction == Forward {
		return p.Debtor, p.Creditor
	}
	return p.Creditor, p.Debtor
}

// Marks is a set of flags that the graph stores for its user. A pair with a mark is kept without ledgers.
type Marks uint8

type pairRecord struct {
	ledgers uint64
	// positions holds the index of the arc in each direction's list, if it is at least scannedArcCount.
	positions [2]int32
	marks     Marks
	isListed  bool
}

// Constraints limits the cycles through one participant.
type Constraints struct {
	// Unfunded holds the ledgers on which it can pay only by set-off.
	Unfunded graph.LedgerSet
	// Blocked holds the ledgers on which it may neither pay nor be paid.
	Blocked graph.LedgerSet
}

// A bit table has two bits for each participant, so that it stays in the level-2 cache.
const (
	participantsPerWord = 32
	traitHasArcs        = 1
	traitIsConstrained  = 2
)

func getBitPosition(participant int32) (wordIndex int, shift uint) {
	return int(uint32(participant) / participantsPerWord), uint(participant) % participantsPerWord * 2
}

// Graph is a debt graph of participants that are numbered from 0.
type Graph struct {
	setOff bool
	pairs  compact.Map[pairRecord]
	arcs   [2]adjacency
	// constraints holds Unfunded and Blocked for each participant.
	constraints [][2]uint64
	// blockedCount counts the participants with a blocked ledger.
	blockedCount atomic.Int32
	// usedLedgers holds every ledger that an arc has had.
	usedLedgers graph.LedgerSet
	// emptied holds the pairs of each partition that wait for RemoveEmptyPairs, which joins them in removed.
	emptied    [compact.PartitionCount][]Pair
	removed    []Pair
	prefetcher compact.Prefetcher
}

// New returns a graph without participants.
func New(setOff bool) *Graph {
	return &Graph{setOff: setOff}
}

// GetParticipantCount returns the number of participants.
func (g *Graph) GetParticipantCount() int {
	return len(g.constraints)
}

// AddParticipant adds a participant without debts or constraints.
func (g *Graph) AddParticipant() {
	g.arcs[Forward].addParticipant()
	g.arcs[Backward].addParticipant()
	g.constraints = append(g.constraints, [2]uint64{})
}

// GetConstraints returns the constraints of participant.
func (g *Graph) GetConstraints(participant int32) Constraints {
	record := &g.constraints[participant]
	return Constraints{
		Unfunded: graph.LedgerSet(atomic.LoadUint64(&record[0])),
		Blocked:  graph.LedgerSet(atomic.LoadUint64(&record[1])),
	}
}

// GetBlocked returns the ledgers on which participant may neither pay nor be paid.
func (g *Graph) GetBlocked(participant int32) graph.LedgerSet {
	if g.blockedCount.Load() == 0 || !g.IsConstrained(participant) {
		return 0
	}
	return g.GetConstraints(participant).Blocked
}

// IsConstrained reports whether participant has an unfunded or a blocked ledger.
func (g *Graph) IsConstrained(participant int32) bool {
	return g.getTraits(Forward, participant)&traitIsConstrained != 0
}

// getTraits returns a word whose low bits are the traits of participant.
func (g *Graph) getTraits(direction Direction, participant int32) uint64 {
	wordIndex, shift := getBitPosition(participant)
	return atomic.LoadUint64(&g.arcs[direction].traits[wordIndex]) >> shift
}

// SetConstraints replaces the constraints of participant.
func (g *Graph) SetConstraints(participant int32, constraints Constraints) {
	if wasBlocked := g.GetConstraints(participant).Blocked != 0; wasBlocked && constraints.Blocked == 0 {
		g.blockedCount.Add(-1)
	} else if !wasBlocked && constraints.Blocked != 0 {
		g.blockedCount.Add(1)
	}
	atomic.StoreUint64(&g.constraints[participant][0], uint64(constraints.Unfunded))
	atomic.StoreUint64(&g.constraints[participant][1], uint64(constraints.Blocked))
	if isConstrained := constraints != (Constraints{}); isConstrained != g.IsConstrained(participant) {
		wordIndex, shift := getBitPosition(participant)
		for _, traits := range [2][]uint64{g.arcs[Forward].traits, g.arcs[Backward].traits} {
			atomic.StoreUint64(&traits[wordIndex], traits[wordIndex]^traitIsConstrained<<shift)
		}
	}
}

// GetLedgers returns the ledgers of pair.
func (g *Graph) GetLedgers(pair Pair) graph.LedgerSet {
	if record := g.pairs.Find(pair.GetKey()); record != nil {
		return graph.LedgerSet(atomic.LoadUint64(&record.ledgers))
	}
	return 0
}

// GetDegree returns the number of the debtor's creditors or of the creditor's debtors, whichever is larger.
func (g *Graph) GetDegree(pair Pair) int32 {
	return max(g.arcs[Forward].lines[pair.Debtor].length, g.arcs[Backward].lines[pair.Creditor].length)
}

// AddLedger adds ledger to pair, and returns the pair's previous ledgers.
func (g *Graph) AddLedger(pair Pair, ledger graph.Ledger) (previous graph.LedgerSet) {
	record := g.pairs.Insert(pair.GetKey())
	g.usedLedgers |= ledger.AsSet()
	if record.isListed {
		return g.addToListedPair(pair, record, ledger)
	}
	record.ledgers, record.isListed = uint64(ledger.AsSet()), true
	for direction := range Backward + 1 {
		owner, neighbor := pair.getEnds(direction)
		arcs := &g.arcs[direction]
		position := int(arcs.lines[owner].length)
		arcs.resizeArcs(owner, position+1)
		record.positions[direction] = int32(position)
		arcs.getNeighbors(owner)[position], arcs.getLedgers(owner)[position] = neighbor, record.ledgers
	}
	return 0
}

// AddLedgerInPlace is AddLedger for a pair that has an arc already. It reports false, and changes nothing,
// if the pair has none or the graph has never had ledger.
func (g *Graph) AddLedgerInPlace(pair Pair, ledger graph.Ledger) (previous graph.LedgerSet, isAdded bool) {
	record := g.pairs.Find(pair.GetKey())
	if record == nil || !record.isListed || !g.usedLedgers.Contains(ledger) {
		return 0, false
	}
	return g.addToListedPair(pair, record, ledger), true
}

func (g *Graph) addToListedPair(pair Pair, record *pairRecord, ledger graph.Ledger) (previous graph.LedgerSet) {
	previous = graph.LedgerSet(record.ledgers)
	if previous.Contains(ledger) {
		return previous
	}
	record.ledgers |= uint64(ledger.AsSet())
	for direction := range Backward + 1 {
		owner, neighbor := pair.getEnds(direction)
		position := g.findArc(pair, record, direction)
		g.arcs[direction].getLedgers(owner)[position] = record.ledgers
		if previous == 0 {
			atomic.StoreInt32(&g.arcs[direction].getNeighbors(owner)[position], neighbor)
		}
	}
	return previous
}

// RemoveLedger removes ledger from pair, if it is there.
func (g *Graph) RemoveLedger(pair Pair, ledger graph.Ledger) {
	if g.ClearLedger(pair, ledger) {
		g.QueueEmptyPair(pair)
	}
}

// QueueEmptyPair leaves the arcs of pair to RemoveEmptyPairs.
func (g *Graph) QueueEmptyPair(pair Pair) {
	emptied := &g.emptied[pair.GetPartition()]
	*emptied = append(*emptied, pair)
}

// ClearLedger is RemoveLedger without QueueEmptyPair, which the caller must call later if isEmptied.
func (g *Graph) ClearLedger(pair Pair, ledger graph.Ledger) (isEmptied bool) {
	record := g.pairs.Find(pair.GetKey())
	if record == nil || !graph.LedgerSet(record.ledgers).Contains(ledger) {
		return false
	}
	ledgers := record.ledgers &^ uint64(ledger.AsSet())
	for direction := range Backward + 1 {
		owner, _ := pair.getEnds(direction)
		if position := g.findArc(pair, record, direction); ledgers != 0 {
			atomic.StoreUint64(&g.arcs[direction].getLedgers(owner)[position], ledgers)
		} else {
			atomic.StoreInt32(&g.arcs[direction].getNeighbors(owner)[position], owner)
			record.positions[direction] = int32(position)
		}
	}
	atomic.StoreUint64(&record.ledgers, ledgers)
	return ledgers == 0
}

// findArc returns the position of the arc of a listed pair.
func (g *Graph) findArc(pair Pair, record *pairRecord, direction Direction) int {
	owner, neighbor := pair.getEnds(direction)
	neighbors := g.arcs[direction].getNeighbors(owner)
	for position := range neighbors[:min(len(neighbors), scannedArcCount)] {
		if atomic.LoadInt32(&neighbors[position]) == neighbor {
			return position
		}
	}
	return int(record.positions[direction])
}

// RemoveEmptyPairs frees the arcs of the pairs that have lost their last ledger.
func (g *Graph) RemoveEmptyPairs() {
	g.removed = g.removed[:0]
	for partition, pairs := range &g.emptied {
		g.removed, g.emptied[partition] = append(g.removed, pairs...), pairs[:0]
	}
	for batch := range slices.Chunk(g.removed, prefetchCount) {
		g.PrefetchPairs(&g.prefetcher, batch)
		for _, pair := range batch {
			record := g.pairs.Find(pair.GetKey())
			if record == nil || record.ledgers != 0 || !record.isListed {
				continue
			}
			g.removeArc(Forward, pair.Debtor, int(record.positions[Forward]))
			g.removeArc(Backward, pair.Creditor, int(record.positions[Backward]))
			record.isListed = false
			if record.marks == 0 {
				g.pairs.Remove(pair.GetKey())
			}
		}
	}
}

// removeArc frees the emptied arc at position. It fills the hole from the end of the list, but never moves
// another emptied arc, whose pair is unknown. Such an arc stays in place until it is at the end.
func (g *Graph) removeArc(direction Direction, owner int32, position int) {
	arcs := &g.arcs[direction]
	neighbors, ledgers := arcs.getNeighbors(owner), arcs.getLedgers(owner)
	last := len(neighbors) - 1
	for last >= position && neighbors[last] == owner {
		last--
	}
	if last > position {
		neighbors[position], ledgers[position] = neighbors[last], ledgers[last]
		if moved := (Pair{Debtor: owner, Creditor: neighbors[last]}); position >= scannedArcCount {
			moved.Debtor, moved.Creditor = moved.getEnds(direction)
			g.pairs.Find(moved.GetKey()).positions[direction] = int32(position)
		}
		last--
	}
	arcs.resizeArcs(owner, last+1)
}

// AddMark sets mark on a pair that has a ledger. It reports false if the pair has none, or already has mark.
func (g *Graph) AddMark(pair Pair, mark Marks) bool {
	record := g.pairs.Find(pair.GetKey())
	if record == nil || record.ledgers == 0 || record.marks&mark != 0 {
		return false
	}
	record.marks |= mark
	return true
}

// RemoveMark clears a mark that pair has, and reports whether the pair has a ledger.
func (g *Graph) RemoveMark(pair Pair, mark Marks) (hasLedger bool) {
	record := g.pairs.Find(pair.GetKey())
	record.marks &^= mark
	if record.marks == 0 && !record.isListed {
		g.pairs.Remove(pair.GetKey())
		return false
	}
	return record.ledgers != 0
}

// ListArcs visits the neighbors of participant in direction, with the ledgers of each pair.
func (g *Graph) ListArcs(participant int32, direction Direction) iter.Seq2[int32, graph.LedgerSet] {
	return func(yield func(int32, graph.LedgerSet) bool) {
		neighbors, arcLedgers := g.arcs[direction].getNeighbors(participant), g.arcs[direction].getLedgers(participant)
		for position := range neighbors {
			neighbor, ledgers := atomic.LoadInt32(&neighbors[position]), atomic.LoadUint64(&arcLedgers[position])
			if neighbor != participant && !yield(neighbor, graph.LedgerSet(ledgers)) {
				return
			}
		}
	}
}

// CopyPairs returns every pair that has a ledger.
func (g *Graph) CopyPairs() []Pair {
	pairs := make([]Pair, 0, g.pairs.GetCount())
	for debtor := range int32(g.GetParticipantCount()) {
		for _, creditor := range g.arcs[Forward].getNeighbors(debtor) {
			if creditor != debtor {
				pairs = append(pairs, Pair{Debtor: debtor, Creditor: creditor})
			}
		}
	}
	return pairs
}

// PrefetchPair queues the record of pair.
func (g *Graph) PrefetchPair(prefetcher *compact.Prefetcher, pair Pair) {
	g.pairs.Prefetch(prefetcher, pair.GetKey())
}

// PrefetchSearch queues what a search through first reads first.
func (g *Graph) PrefetchSearch(prefetcher *compact.Prefetcher, first Pair) {
	compact.Prefetch(prefetcher, &g.arcs[Backward].lines[first.Debtor])
	if first.Creditor != compact.None {
		compact.Prefetch(prefetcher, &g.arcs[Forward].lines[first.Creditor])
		g.PrefetchPair(prefetcher, first)
		g.PrefetchPair(prefetcher, first.Reverse())
	}
}

// PrefetchArcs queues the record of pair and the cache lines of its participants.
func (g *Graph) PrefetchArcs(prefetcher *compact.Prefetcher, pair Pair) {
	g.PrefetchPair(prefetcher, pair)
	compact.Prefetch(prefetcher, &g.arcs[Forward].lines[pair.Debtor])
	compact.Prefetch(prefetcher, &g.arcs[Backward].lines[pair.Creditor])
}

// PrefetchPairs loads what adding or removing each of pairs changes.
func (g *Graph) PrefetchPairs(prefetcher *compact.Prefetcher, pairs []Pair) {
	for _, pair := range pairs {
		g.PrefetchArcs(prefetcher, pair)
		compact.Prefetch(prefetcher, &g.arcs[Forward].lists[pair.Debtor])
		compact.Prefetch(prefetcher, &g.arcs[Backward].lists[pair.Creditor])
	}
	prefetcher.Flush()
	for _, pair := range pairs {
		for direction := range Backward + 1 {
			owner, _ := pair.getEnds(direction)
			compact.PrefetchEnds(prefetcher, g.arcs[direction].getNeighbors(owner))
			compact.PrefetchEnds(prefetcher, g.arcs[direction].getLedgers(owner))
		}
	}
	prefetcher.Flush()
}
