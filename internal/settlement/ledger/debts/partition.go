package debts

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Partition holds the obligations and pairs of the debtors that have its number. Their indexes are its own. One
// goroutine at a time uses it: a task that executes a batch, or the applying goroutine after SetOutput.
type Partition struct {
	obligations obligationTable
	pairs       pairTable
	// debtors is indexed by account number / PartitionCount, and creditors by account number.
	debtors         compact.Table[debtorRecord]
	creditors       compact.Table[pairListHead]
	dischargedCount uint64
	// due is indexed by IndexKind. An element is nil unless such due debts are being paid.
	due [indexKindCount]*dueIndex

	// busyPairs has the parties of pairs that may get a lookahead when the entry ends, with repetitions.
	busyPairs [][SideCount]int32

	// output and prefetcher belong to the goroutine that uses the partition.
	output     *Output
	prefetcher *compact.Prefetcher
	allocating AllocationBuffer
	attributes []byte
	probing    probeState
	// These serve the partition's tasks.
	taskPipeline   Pipeline
	taskPrefetcher compact.Prefetcher
	_              compact.CacheLinePad
}

type debtorRecord struct {
	pairs pairListHead
	// debtCount includes the obligations in obligationTable.closed.
	debtCount int32
}

// SetOutput gives the partition to the goroutine that owns output and prefetcher.
func (d *Partition) SetOutput(output *Output, prefetcher *compact.Prefetcher) {
	d.output, d.prefetcher = output, prefetcher
}

func (d *Partition) getDebtor(number int32) *debtorRecord {
	return d.debtors.Extend(int32(uint32(number) / PartitionCount))
}

// HasOpenDebts reports whether debtor has at least count open obligations.
func (d *Partition) HasOpenDebts(debtor, count int32) bool {
	excess := d.getDebtor(debtor).debtCount - count
	for position := 0; excess >= 0 && position < len(d.obligations.closed); position++ {
		if d.obligations.records.Get(d.obligations.closed[position].index).debtor == debtor {
			excess--
		}
	}
	return excess >= 0
}

// GetDebtCountBound also counts the obligations of debtor that the current entry has closed.
func (d *Partition) GetDebtCountBound(debtor int32) int { return int(d.getDebtor(debtor).debtCount) }

// PreparedPost is a valid post with what any goroutine can compute for it.
type PreparedPost struct {
	wire.Write
	// Parties has the account numbers, indexed by side.
	Parties [SideCount]int32
	Key     machine.IDKey
	// IDHash is the hash of the obligation's ID, and debtDigest the result of ComputeDigest.
	IDHash, DebtDigest uint64
	// AwaitsRelease gives the obligation FlagNotDue even if its due time has come.
	AwaitsRelease bool
}

// AddPosted opens the obligation of an accepted post whose parties have accounts, and adds its record to the output.
func (d *Partition) AddPosted(write *PreparedPost, sequence uint64, timeMS int64) {
	d.prefetchFreeSlots(len(write.Post.ID))
	index, added := d.obligations.records.Allocate()
	added.debtor, added.creditor = write.Parties[SideDebtor], write.Parties[SideCreditor]
	added.amount, added.postedAmount, added.postedAtMS = write.Post.Amount, write.Post.Amount, timeMS
	added.debtDigest, added.sequence = write.DebtDigest, sequence
	d.attributes = d.attributes[:0]
	if !write.Post.Attributes.IsEmpty() {
		attributes := write.Post.Attributes
		attributes.DueAtMS = cmp.Or(attributes.DueAtMS, int64(attributes.ValueDate)*swap.DayMS)
		if attributes.DueAtMS > timeMS || write.AwaitsRelease {
			added.flags = FlagNotDue
		}
		d.attributes = attributes.AppendFields(d.attributes)
	}
	nettableChange := d.storeObligation(index, &write.Key, write.Post.ID, write.IDHash, d.attributes)
	d.addChange(added, &Change{Action: pb.ObligationAction_OBLIGATION_ACTION_POSTED}, nettableChange)
}

// storeObligation gives a new record its text, and links it. Its sequence must be the greatest so far, unless it
// has flagReloaded. It returns the change of its pair's nettable amount.
func (d *Partition) storeObligation(
	index int32, key *machine.IDKey, id string, idHash uint64, attributes []byte,
) (nettableChange int64) {
	t := &d.obligations
	added := t.records.Modify(index)
	var text []byte
	added.text, text = t.texts.Allocate(idOffset + len(id) + len(attributes))
	*(*machine.IDKey)(text) = *key
	copy(text[idOffset:], id)
	copy(text[idOffset+len(id):], attributes)
	added.idLength = uint8(len(id))
	t.index.Insert(CombineIDHash(added.debtor, idHash), index)
	t.addOrderEntry(orderEntry{added.sequence, index, buildHints(added.debtor, added.creditor, idHash)}, added.HasFlag(flagReloaded))
	t.openCount++
	if len(attributes) > 0 {
		t.indexExtension(index, attributes)
	}
	if added.HasFlag(FlagNotDue) {
		t.scheduleDueTime(index)
	}
	d.getDebtor(added.debtor).debtCount++
	owner := d.modifyPair(d.openPair(added.debtor, added.creditor))
	nettableBefore := owner.GetNettableAmount()
	owner.pending += uint64(added.pending)
	t.attachToPair(owner, index)
	if d.hasDueIndex() {
		d.updateDueIndexes(index)
	}
	return owner.GetNettableAmount() - nettableBefore
}

// updateObligation follows every change of an obligation that had nettableBefore. It cancels what a cancelled
// obligation no longer has pending, and closes one with nothing left to pay.
func (d *Partition) updateObligation(index, pairIndex int32, nettableBefore int64) {
	t := &d.obligations
	// The caller has made both writable.
	target, owner := t.records.Get(index), d.pairs.records.Get(pairIndex)
	if target.HasFlag(FlagCancelRequested) {
		remainder := target.GetFreeAmount()
		target.amount -= remainder
		target.cancelled += remainder
	}
	if d.hasDueIndex() {
		d.updateDueIndexes(index)
	}
	if target.settled < target.amount {
		t.updatePair(owner, index, nettableBefore)
		return
	}
	text := d.detachObligation(index, pairIndex, nettableBefore, owner)
	used := compact.ExtendList(&d.output.ClosedIDs)
	used.Key, used.DebtDigest, used.State = machine.IDKey(text), target.debtDigest, target.GetClosedState()
	used.Creditor, used.IsCancelRequested = target.creditor, target.HasFlag(FlagCancelRequested)
}

// detachObligation leaves a writable record for RemoveClosedObligations, and returns its text.
func (d *Partition) detachObligation(index, pairIndex int32, nettableBefore int64, owner *Pair) (text []byte) {
	t := &d.obligations
	target := t.records.Get(index)
	t.detachFromPair(owner, index, nettableBefore)
	target.flags |= FlagClosed
	t.openCount--
	text = t.texts.Get(target.text)
	hash := hashObligation(target.debtor, target.GetID(text))
	t.closed = append(t.closed, closedObligation{index: index, pair: pairIndex, hash: hash})
	d.prefetchRemoval(hash, owner)
	return text
}

// RemoveClosedObligations frees the records of the closed obligations, and their pairs if those are empty. No queued
// leg may refer to them.
func (d *Partition) RemoveClosedObligations() {
	t := &d.obligations
	if len(t.closed) == 0 {
		return
	}
	d.prefetcher.Flush()
	reloadedCount := 0
	for _, closed := range t.closed {
		if d.probing.isActive {
			// History's screen of a later post does not cover this entry.
			d.probing.addKey(buildIDKey(closed.hash))
		}
		t.index.Remove(closed.hash, closed.index)
		removed := t.records.Get(closed.index)
		d.getDebtor(removed.debtor).debtCount--
		if removed.HasFlag(flagReloaded) {
			reloadedCount++
		}
		t.texts.Remove(removed.text)
		t.records.Remove(closed.index)
		d.removePairIfEmpty(closed.pair)
	}
	if t.gap.end > 0 || int(t.order.GetLength()) > 2*t.openCount {
		t.compactOrder(int32(orderStepsPerClosing*len(t.closed)), d.prefetcher)
	}
	t.compactReloadedOrder(reloadedCount, d.prefetcher)
	t.closed = t.closed[:0]
}
