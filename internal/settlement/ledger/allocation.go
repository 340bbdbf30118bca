package ledger

import (
	"encoding/binary"
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// The text of a leg's allocations has partBytes for each: the index of its
// obligation, which is valid while the leg is open, and its amount. Their
// wire.Allocations follow, and outlive the obligations.
const partBytes = 4 + 8

// allocationBuffer collects the text of one leg's allocations.
type allocationBuffer struct {
	parts   []byte
	encoded wire.Allocations
}

func (b *allocationBuffer) appendPart(index int32, amount int64) {
	b.parts = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b.parts, uint32(index)), uint64(amount))
}

func (b *allocationBuffer) getLength() int { return len(b.parts) + len(b.encoded) }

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

func (l *Ledger) storeAllocations(target *leg, parts []byte, encoded wire.Allocations) {
	var text []byte
	target.allocations, text = l.swaps.texts.Allocate(len(parts) + len(encoded))
	copy(text[copy(text, parts):], encoded)
	target.allocationCount = uint8(len(parts) / partBytes)
}

// resolveAllocations stores the valid, non-empty allocations of a new leg, and
// reports whether each obligation is open and owed by the payer to the payee.
func (l *Ledger) resolveAllocations(target *leg, allocations wire.Allocations) (isResolved bool) {
	buffer := &l.allocating
	buffer.parts, buffer.encoded, isResolved = buffer.parts[:0], buffer.encoded[:0], true
	for id, amount := range allocations.Iterate() {
		index := l.obligations.findIndex(target.payer, id)
		isResolved = isResolved && index != compact.None && l.obligations.records.Get(index).creditor == target.payee
		buffer.appendPart(index, amount)
		buffer.encoded = wire.AppendAllocation(buffer.encoded, id, amount)
	}
	l.storeAllocations(target, buffer.parts, buffer.encoded)
	return isResolved
}

// allocateOldestFirst chooses the allocations of a pair leg whose pair can carry amount.
func (l *Ledger) allocateOldestFirst(target *leg, amount int64) {
	t, buffer, root := &l.obligations, &l.allocating, l.getPair(target.pair).nettableRoot
	buffer.parts, buffer.encoded = buffer.parts[:0], buffer.encoded[:0]
	for index := compact.None; amount > 0; {
		index = t.findNext(root, index)
		owed := t.records.Get(index)
		part := min(amount, owed.getFreeAmount())
		buffer.appendPart(index, part)
		buffer.encoded = wire.AppendAllocation(buffer.encoded, t.getID(owed), part)
		amount -= part
	}
	l.storeAllocations(target, buffer.parts, buffer.encoded)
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
