package ledger

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// The text of a leg's allocations has partBytes for each: the index of its
// obligation, which is valid while the leg is open, and its amount. Their
// wire.Allocations follow, and outlive the obligations.
const partBytes = 4 + 8

// allocationPart is one allocation of a new leg.
type allocationPart struct {
	id     string
	amount int64
	index  int32
}

// allocationBuffer collects the allocations of one leg.
type allocationBuffer struct {
	parts []allocationPart
	// textLength is the size of their text.
	textLength int
}

func (b *allocationBuffer) clearParts() { b.parts, b.textLength = b.parts[:0], 0 }

func (b *allocationBuffer) addPart(index int32, id string, amount int64) {
	part := extendList(&b.parts)
	part.index, part.id, part.amount = index, id, amount
	b.textLength += partBytes + protowire.SizeBytes(len(id)) + protowire.SizeVarint(uint64(amount))
}

func (g *leg) getAllocations(text []byte) wire.Allocations {
	return text[int(g.allocationCount)*partBytes:]
}

func (l *Ledger) getAllocations(source *leg) wire.Allocations {
	return source.getAllocations(l.swaps.texts.Get(source.allocations))
}

// listParts yields the obligation's index and the amount of each allocation of
// a leg that is open, or that has ended in the current entry.
func (l *Ledger) listParts(source *leg) iter.Seq2[int32, int64] {
	return func(yield func(int32, int64) bool) {
		parts := l.swaps.texts.Get(source.allocations)[:int(source.allocationCount)*partBytes]
		for ; len(parts) > 0; parts = parts[partBytes:] {
			if !yield(int32(binary.LittleEndian.Uint32(parts)), int64(binary.LittleEndian.Uint64(parts[4:]))) {
				return
			}
		}
	}
}

// storeAllocations encodes the collected allocations in place.
func (l *Ledger) storeAllocations(target *leg) {
	parts := l.allocating.parts
	var text []byte
	target.allocations, text = l.swaps.texts.Allocate(l.allocating.textLength)
	target.allocationCount = uint8(len(parts))
	encoded := text[:len(parts)*partBytes]
	for position := range parts {
		part := &parts[position]
		binary.LittleEndian.PutUint32(text[position*partBytes:], uint32(part.index))
		binary.LittleEndian.PutUint64(text[position*partBytes+4:], uint64(part.amount))
		encoded, part.id = wire.AppendAllocation(encoded, part.id, part.amount), ""
	}
}

// resolveAllocations stores the valid, non-empty allocations of a new leg, and
// reports whether each obligation is open and owed by the payer to the payee.
func (l *Ledger) resolveAllocations(target *leg, allocations wire.Allocations) (isResolved bool) {
	l.allocating.clearParts()
	isResolved = true
	for id, amount := range allocations.Iterate() {
		index := l.obligations.findIndex(target.payer, id)
		isResolved = isResolved && index != compact.None && l.obligations.records.Get(index).creditor == target.payee
		l.allocating.addPart(index, id, amount)
	}
	l.storeAllocations(target)
	return isResolved
}

// allocateOldestFirst chooses the allocations of a pair leg whose pair can carry amount.
func (l *Ledger) allocateOldestFirst(target *leg, amount int64) {
	t, root := &l.obligations, l.pairs.records.Get(target.pair).nettableRoot
	l.allocating.clearParts()
	for index := compact.None; amount > 0; {
		index = t.findNext(root, index)
		owed := t.records.Get(index)
		part := min(amount, owed.getFreeAmount())
		l.allocating.addPart(index, t.getID(owed), part)
		amount -= part
	}
	l.storeAllocations(target)
}

// allocationMove holds the factors by which an allocation's amount is added to its obligation's fields.
type allocationMove struct{ pending, settled int64 }

var (
	moveReserve = allocationMove{pending: 1}
	moveRelease = allocationMove{pending: -1}
	moveSettle  = allocationMove{pending: -1, settled: 1}
)

// moveAllocations applies move to each obligation of a leg, and returns the change of the pair's nettable amount.
func (l *Ledger) moveAllocations(source *leg, move allocationMove) (nettableChange int64) {
	owner := l.getPair(source.pair)
	pairBefore := owner.getNettableAmount()
	for index, amount := range l.listParts(source) {
		target := l.getObligation(index)
		nettableBefore := target.getNettableAmount()
		target.pending += move.pending * amount
		target.settled += move.settled * amount
		owner.pending += uint64(move.pending * amount)
		l.updateObligation(index, source.pair, nettableBefore)
		if target.flags&(flagClosed|flagCancelRequested) == flagClosed {
			l.totals.dischargedObligationCount++
		}
	}
	return owner.getNettableAmount() - pairBefore
}
