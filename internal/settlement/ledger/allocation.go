package ledger

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The text of a leg's allocations has partBytes for each: the index of its
// obligation, which is valid while the leg is open, and its amount. Their
// wire.Allocations follow, and outlive the obligations.
const partBytes = 4 + 8

// allocationParts is the start of such a text.
type allocationParts []byte

// iterate yields the obligation's index and the amount of each allocation.
func (p allocationParts) iterate() iter.Seq2[int32, int64] {
	return func(yield func(int32, int64) bool) {
		for ; len(p) > 0; p = p[partBytes:] {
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

// encodeText overwrites text, which has textLength bytes.
func (b *allocationBuffer) encodeText(text []byte) allocationParts {
	encoded := text[:len(b.parts)*partBytes]
	for position := range b.parts {
		part, fields := &b.parts[position], (*[partBytes]byte)(text[position*partBytes:])
		binary.LittleEndian.PutUint32(fields[:], uint32(part.index))
		binary.LittleEndian.PutUint64(fields[4:], uint64(part.amount))
		encoded, part.id = wire.AppendAllocation(encoded, part.id, part.amount), ""
	}
	return text[:len(b.parts)*partBytes]
}

func (g *leg) getAllocations(text []byte) wire.Allocations {
	return text[int(g.allocationCount)*partBytes:]
}

// getAllocationText waits if the allocations of source are being chosen.
func (l *Ledger) getAllocationText(source *leg) []byte {
	if source.allocationCount == 0 && source.isPairLeg {
		l.finishAllOperations()
	}
	return l.swaps.texts.Get(source.allocations)
}

func (l *Ledger) getAllocations(source *leg) wire.Allocations {
	text := l.getAllocationText(source)
	return source.getAllocations(text)
}

// getParts takes a leg that is open, or that has ended in the current command.
func (l *Ledger) getParts(source *leg) allocationParts {
	text := l.getAllocationText(source)
	return text[:int(source.allocationCount)*partBytes]
}

func (l *Ledger) storeAllocations(target *leg, collected *allocationBuffer) {
	collected.encodeText(l.allocateLegText(target, collected.textLength, len(collected.parts)))
}

// allocateLegText returns the text of the allocations of target, which the caller fills.
func (l *Ledger) allocateLegText(target *leg, length, allocationCount int) (text []byte) {
	l.swaps.texts.PrefetchReused(&l.prefetcher, length, groupSize)
	target.allocations, text = l.swaps.texts.Allocate(length)
	target.allocationCount = uint8(allocationCount)
	return text
}

// namedAllocation is an allocation that a command or a stored record names. idHash is compact.HashString(id).
type namedAllocation struct {
	id     string
	amount int64
	idHash uint64
}

// parseLeg validates a leg of amount, and appends its allocations, which alias encoded, to list.
func parseLeg(list *[]namedAllocation, payer, payee string, encoded wire.Allocations, amount int64) *pb.Error {
	if err := swap.ValidateParties("payer", payer, "payee", payee); err != nil || len(encoded) == 0 {
		return err
	}
	validator := swap.AllocationValidator{LegAmount: amount}
	for id, part := range encoded.Iterate() {
		if err := validator.AddAllocation(id, part); err != nil {
			return err
		}
		added := extendList(list)
		added.id, added.amount, added.idHash = id, part, compact.HashString(id)
	}
	return validator.ValidateSum()
}

// resolveAllocations stores the valid, non-empty allocations of a new leg, and
// reports whether each obligation is open and owed by the payer to the payee.
func (l *Ledger) resolveAllocations(target *leg, allocations []namedAllocation) (isResolved bool) {
	debts := l.getDebts(target.payer)
	debts.allocating.clearParts()
	isResolved = true
	for position := range allocations {
		named := &allocations[position]
		index := debts.obligations.findHashed(target.payer, named.id, named.idHash)
		isResolved = isResolved && index != compact.None &&
			debts.obligations.records.Get(index).creditor == target.payee
		debts.allocating.addPart(index, named.id, named.amount)
	}
	l.storeAllocations(target, &debts.allocating)
	return isResolved
}

// allocateOldestFirst collects the allocations of a pair leg whose pair can carry amount.
func (d *debtPartition) allocateOldestFirst(pairIndex int32, amount int64) {
	t, root := &d.obligations, d.pairs.records.Get(pairIndex).nettableRoot
	d.allocating.clearParts()
	for index := compact.None; amount > 0; {
		index = t.findNext(root, index)
		owed := t.records.Get(index)
		part := min(amount, owed.getFreeAmount())
		d.allocating.addPart(index, t.getID(owed), part)
		amount -= part
	}
}

// allocationMove holds the factors by which an allocation's amount is added to its obligation's fields.
type allocationMove struct{ pending, settled int8 }

var (
	// moveNone serves a record that only reports the obligations.
	moveNone    = allocationMove{}
	moveReserve = allocationMove{pending: 1}
	moveRelease = allocationMove{pending: -1}
	moveSettle  = allocationMove{pending: -1, settled: 1}
)

// moveAllocations applies move to each obligation of a leg. It or reserveDebts precedes each call of emitLeg once. The
// caller schedules the payer's recheck.
func (l *Ledger) moveAllocations(source *leg, move allocationMove) {
	parts := l.getParts(source)
	if move == moveRelease {
		// A small obligation that returns to the window may displace a larger one.
		l.invalidateProbes(hashPair([sideCount]int32{source.payer, source.payee}))
	}
	if l.defersDebts {
		l.records.block.batches[getPartitionNumber(source.payer)].addOperation(source.pair, parts, move)
		return
	}
	debts := l.getDebts(source.payer)
	debts.moveParts(source.pair, parts, move, l.cursor)
	if len(debts.output.closedIDs) > 0 {
		l.archiveClosedIDs(&debts.output.closedIDs)
	}
}

// moveParts applies move to each of parts, and adds their new states to the output. It also links a settlement at
// cursor into the chain of each obligation's payments.
func (d *debtPartition) moveParts(pairIndex int32, parts allocationParts, move allocationMove, cursor uint64) {
	owner := d.getPair(pairIndex)
	pairBefore := owner.getNettableAmount()
	for index, amount := range parts.iterate() {
		target := d.obligations.records.Modify(index)
		nettableBefore := target.getNettableAmount()
		target.pending += int64(move.pending) * amount
		target.settled += int64(move.settled) * amount
		owner.pending += uint64(int64(move.pending) * amount)
		d.updateObligation(index, pairIndex, nettableBefore)
		if target.flags&(flagClosed|flagCancelRequested) == flagClosed {
			d.dischargedCount++
		}
		allocation := extendList(&d.output.allocations)
		allocation.Amount = amount
		d.fillJournalObligation(&allocation.Obligation, target, target.hasFlag(flagClosed))
		if move == moveSettle {
			target.lastPaymentCursor = cursor
		}
	}
	result := extendList(&d.output.moves)
	result.nettableChange, result.allocationCount = owner.getNettableAmount()-pairBefore, len(parts)/partBytes
}
