package debts

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// The text of a leg's allocations has PartBytes for each: the index of its
// obligation, which is valid while the leg is open, and its amount. Their
// wire.Allocations follow, and outlive the obligations.
const PartBytes = 4 + 8

// Parts is the start of such a text.
type Parts []byte

// ListParts yields the obligation's index and the amount of each allocation.
func (p Parts) ListParts() iter.Seq2[int32, int64] {
	return func(yield func(int32, int64) bool) {
		for ; len(p) > 0; p = p[PartBytes:] {
			if !yield(int32(binary.LittleEndian.Uint32(p)), int64(binary.LittleEndian.Uint64(p[4:]))) {
				return
			}
		}
	}
}

// allocationPart is one allocation of a new leg.
type allocationPart struct {
	id     string
	amount int64
	index  int32
}

// AllocationBuffer collects the allocations of one leg.
type AllocationBuffer struct {
	parts []allocationPart
	// textLength is the size of their text.
	textLength int
}

func (b *AllocationBuffer) clearParts() { b.parts, b.textLength = b.parts[:0], 0 }

func (b *AllocationBuffer) addPart(index int32, id string, amount int64) {
	part := compact.ExtendList(&b.parts)
	part.index, part.id, part.amount = index, id, amount
	b.textLength += PartBytes + protowire.SizeBytes(len(id)) + protowire.SizeVarint(uint64(amount))
}

// EncodeText overwrites text, which has textLength bytes.
func (b *AllocationBuffer) EncodeText(text []byte) Parts {
	encoded := text[:len(b.parts)*PartBytes]
	for position := range b.parts {
		part, fields := &b.parts[position], (*[PartBytes]byte)(text[position*PartBytes:])
		binary.LittleEndian.PutUint32(fields[:], uint32(part.index))
		binary.LittleEndian.PutUint64(fields[4:], uint64(part.amount))
		encoded, part.id = wire.AppendAllocation(encoded, part.id, part.amount), ""
	}
	return text[:len(b.parts)*PartBytes]
}

// NamedAllocation is an allocation that a command or a stored record names. idHash is compact.HashString(id).
type NamedAllocation struct {
	ID     string
	Amount int64
	IDHash uint64
}

// GetTextLength returns the size of the text that EncodeText writes.
func (b *AllocationBuffer) GetTextLength() int { return b.textLength }

// GetCount returns the number of allocations.
func (b *AllocationBuffer) GetCount() int { return len(b.parts) }

// ResolveAllocations collects named, and reports whether each obligation is open and owed by payer to payee.
// The result is valid until the partition collects other allocations.
func (d *Partition) ResolveAllocations(
	payer, payee int32, named []NamedAllocation,
) (collected *AllocationBuffer, isResolved bool) {
	d.allocating.clearParts()
	isResolved = true
	for position := range named {
		next := &named[position]
		index := d.obligations.findHashed(payer, next.ID, next.IDHash)
		isResolved = isResolved && index != compact.None && d.obligations.records.Get(index).creditor == payee
		d.allocating.addPart(index, next.ID, next.Amount)
	}
	return &d.allocating, isResolved
}

// AllocateOldestFirst is resolveAllocations for a pair leg whose pair can carry amount.
func (d *Partition) AllocateOldestFirst(pairIndex int32, amount int64) *AllocationBuffer {
	t, root := &d.obligations, d.pairs.records.Get(pairIndex).nettableRoot
	d.allocating.clearParts()
	for index := compact.None; amount > 0; {
		index = t.findNext(root, index)
		owed := t.records.Get(index)
		part := min(amount, owed.GetFreeAmount())
		d.allocating.addPart(index, t.getID(owed), part)
		amount -= part
	}
	return &d.allocating
}

// Move holds the factors by which an allocation's amount is added to its obligation's fields.
type Move struct{ pending, settled int8 }

var (
	// MoveNone serves a record that only reports the obligations.
	MoveNone    = Move{}
	MoveReserve = Move{pending: 1}
	MoveRelease = Move{pending: -1}
	MoveSettle  = Move{pending: -1, settled: 1}
)

// MoveParts applies move to each of parts, and adds their new states to the output. It also links a settlement at
// cursor into the chain of each obligation's payments.
func (d *Partition) MoveParts(pairIndex int32, parts Parts, move Move, cursor uint64) {
	owner := d.modifyPair(pairIndex)
	pairBefore := owner.GetNettableAmount()
	for index, amount := range parts.ListParts() {
		target := d.obligations.records.Modify(index)
		nettableBefore := target.GetNettableAmount()
		target.pending += int64(move.pending) * amount
		target.settled += int64(move.settled) * amount
		owner.pending += uint64(int64(move.pending) * amount)
		d.updateObligation(index, pairIndex, nettableBefore)
		if owner.windowEnd != compact.None && move == MoveReserve && target.GetFreeAmount() == 0 && target.startsLookahead() {
			d.busyPairs = append(d.busyPairs, owner.accounts)
		}
		if target.flags&(FlagClosed|FlagCancelRequested) == FlagClosed {
			d.dischargedCount++
		}
		allocation := compact.ExtendList(&d.output.Allocations)
		allocation.Amount = amount
		d.fillJournalObligation(&allocation.Obligation, target, target.HasFlag(FlagClosed))
		if move == MoveSettle {
			target.lastPaymentCursor = cursor
		}
	}
	result := compact.ExtendList(&d.output.Moves)
	result.NettableChange, result.AllocationCount = owner.GetNettableAmount()-pairBefore, len(parts)/PartBytes
}
