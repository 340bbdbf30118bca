package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// obligationRecord is an obligation that is open, or that a flight refers to.
type obligationRecord struct {
	// remainder is the ledger's figure: amount - pending - settled.
	remainder int64
	// held is the part allocated to planned legs that remainder still includes.
	held     int64
	sequence uint64
	id       compact.List
	edge     int32
	// previous and next link the obligations of the edge that have a free part, oldest first.
	previous, next int32
	flightCount    int32
	// idHash holds the bits of hashObligation that obligationsByID uses.
	idHash uint32
	isOpen bool
}

func (o *obligationRecord) getFree() int64 {
	return max(o.remainder-o.held, 0)
}

// edgeRecord complements the graph.Edge with the same index.
type edgeRecord struct {
	// free is the sum of the obligations' free parts.
	free money.Total
	// obligationCount counts the obligation records that refer to the edge.
	obligationCount int32
	oldest, newest  int32
	// generation counts the edge's entries into LayerRecent, to invalidate older maturity timers.
	generation uint32
}

func (e *edgeRecord) addFree(change int64) { e.free.Add(change) }

func (e *edgeRecord) getCapacity() int64 { return e.free.GetCapped(swap.MaxAmount) }

// debtTable holds the obligations, grouped into edges.
type debtTable struct {
	obligations     compact.Slab[obligationRecord]
	ids             compact.Arena[byte]
	obligationsByID compact.HashIndex
	openCount       int
	edges           compact.Table[edgeRecord]
	edgesByParties  compact.HashIndex
}

func hashObligation(payer graph.Account, id key) uint64 {
	return id.hash ^ hashEdge(payer, compact.None)
}

func hashEdge(payer graph.Account, creditor int32) uint64 {
	return compact.HashPair(uint64(payer.Participant)<<8|uint64(payer.Ledger), uint64(creditor))
}

func (d *debtTable) getID(obligation int32) []byte {
	return d.ids.Get(d.obligations.Get(obligation).id)
}

// findObligation returns the index of an open obligation, or compact.None.
func (f *Finder) findObligation(payer graph.Account, id key) int32 {
	for index := range f.debts.obligationsByID.Find(hashObligation(payer, id)) {
		if string(f.debts.getID(index)) == id.text && f.network.GetEdge(f.debts.obligations.Get(index).edge).GetPayerAccount() == payer {
			return index
		}
	}
	return compact.None
}

// addObligation returns the index of a new open obligation without a remainder.
func (f *Finder) addObligation(payer graph.Account, e *event) int32 {
	id := e.obligations[0].id
	hash := hashObligation(payer, id)
	record := obligationRecord{idHash: uint32(hash), sequence: e.sequence, edge: f.internEdge(payer, f.internParticipant(e.payee)), isOpen: true}
	copy(f.debts.ids.Resize(&record.id, len(id.text)), id.text)
	index := f.debts.obligations.Add(record)
	f.debts.obligationsByID.Insert(hash, index)
	f.debts.edges.Get(record.edge).obligationCount++
	f.debts.openCount++
	return index
}

func (f *Finder) internEdge(payer graph.Account, creditor int32) int32 {
	hash := hashEdge(payer, creditor)
	for index := range f.debts.edgesByParties.Find(hash) {
		if edge := f.network.GetEdge(index); edge.GetPayerAccount() == payer && edge.Creditor == creditor {
			return index
		}
	}
	index := f.network.AddEdge(graph.Edge{Debtor: payer.Participant, Creditor: creditor, Ledger: payer.Ledger})
	f.debts.edgesByParties.Insert(hash, index)
	record := f.debts.edges.Extend(index)
	*record = edgeRecord{oldest: compact.None, newest: compact.None, generation: record.generation}
	return index
}

// closeObligation records that the ledger will not change an obligation again.
// Its remainder must be 0.
func (f *Finder) closeObligation(index int32) {
	record := f.debts.obligations.Get(index)
	record.isOpen = false
	f.debts.obligationsByID.Remove(uint64(record.idHash), index)
	f.debts.openCount--
	f.removeIfUnused(index)
}

func (f *Finder) removeIfUnused(index int32) {
	record := f.debts.obligations.Get(index)
	if record.isOpen || record.flightCount > 0 {
		return
	}
	edge := f.debts.edges.Get(record.edge)
	if edge.obligationCount--; edge.obligationCount == 0 {
		parties := f.network.GetEdge(record.edge)
		f.debts.edgesByParties.Remove(hashEdge(parties.GetPayerAccount(), parties.Creditor), record.edge)
		f.network.RemoveEdge(record.edge)
	}
	f.debts.ids.Resize(&record.id, 0)
	f.debts.obligations.Remove(index)
}

// changeObligation adds to an obligation's remainder and held part. The caller
// then publishes the returned edge, once for all the changes of one step.
func (f *Finder) changeObligation(index int32, remainderChange, heldChange int64) (edgeIndex int32) {
	record := f.debts.obligations.Get(index)
	before := record.getFree()
	record.remainder += remainderChange
	record.held += heldChange
	after := record.getFree()
	edge := f.debts.edges.Get(record.edge)
	edge.addFree(after - before)
	f.getAccountRecord(f.network.GetEdge(record.edge).GetPayerAccount()).owed.Add(after - before)
	if before == 0 && after > 0 {
		f.debts.linkObligation(edge, index)
	} else if before > 0 && after == 0 {
		f.debts.linkNeighbors(edge, record.previous, record.next)
	}
	return record.edge
}

// linkObligation inserts an obligation into its edge's list in posting order. A
// new one belongs at the end, and one that a refusal frees belongs near the start.
func (d *debtTable) linkObligation(edge *edgeRecord, index int32) {
	sequence := d.obligations.Get(index).sequence
	previous, next := edge.newest, compact.None
	if previous != compact.None && d.obligations.Get(previous).sequence > sequence {
		previous, next = compact.None, edge.oldest
		for d.obligations.Get(next).sequence < sequence {
			previous, next = next, d.obligations.Get(next).next
		}
	}
	d.linkNeighbors(edge, previous, index)
	d.linkNeighbors(edge, index, next)
}

func (d *debtTable) linkNeighbors(edge *edgeRecord, previous, next int32) {
	if previous == compact.None {
		edge.oldest = next
	} else {
		d.obligations.Get(previous).next = next
	}
	if next == compact.None {
		edge.newest = previous
	} else {
		d.obligations.Get(next).previous = previous
	}
}

// getLegLimit returns the part of amount that one leg can pay on an edge, given
// the limit on its allocations.
func (d *debtTable) getLegLimit(edgeIndex int32, amount int64) int64 {
	var total int64
	index := d.edges.Get(edgeIndex).oldest
	for count := 0; count < swap.MaxAllocations && index != compact.None && total < amount; count++ {
		record := d.obligations.Get(index)
		total, index = total+record.getFree(), record.next
	}
	return min(total, amount)
}
