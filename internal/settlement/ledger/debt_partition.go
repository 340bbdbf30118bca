package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// partitionCount is the number of goroutines that can change debts at once. No result depends on it.
const partitionCount = 4

// getPartitionNumber also takes compact.None.
func getPartitionNumber(debtor int32) int { return int(uint32(debtor) % partitionCount) }

// debtPartition holds the obligations and pairs of the debtors that have its number. Their indexes are its own. One
// goroutine at a time uses it: a task of the entry, or the applying goroutine after Ledger.getDebts.
type debtPartition struct {
	obligations obligationTable
	pairs       pairTable
	// debtors is indexed by account number / partitionCount, and creditors by account number.
	debtors         compact.Table[debtorRecord]
	creditors       compact.Table[pairListHead]
	dischargedCount uint64
	// due is nil unless due debts are being paid.
	due *dueIndex

	// output and prefetcher belong to the goroutine that uses the partition.
	output     *debtOutput
	prefetcher *compact.Prefetcher
	allocating allocationBuffer
	attributes []byte
	probing    probeState
	// These serve the partition's tasks.
	taskPipeline   debtPipeline
	taskPrefetcher compact.Prefetcher
	_              compact.CacheLinePad
}

type debtorRecord struct {
	pairs pairListHead
	// debtCount includes the obligations in obligationTable.closed.
	debtCount int32
}

// debtTable holds every open obligation.
type debtTable struct {
	partitions [partitionCount]debtPartition
	// lastSequence is that of the last post. entrySequence and entryOpenCount are from before the current entry.
	lastSequence, entrySequence uint64
	entryOpenCount              int
	// counterpartyLists is nil until a query needs it.
	counterpartyLists *counterpartyCache
}

// getPartition does not await the partition's tasks.
func (t *debtTable) getPartition(debtor int32) *debtPartition {
	return &t.partitions[getPartitionNumber(debtor)]
}

// countObligations requires that no partition has a deferred operation.
func (t *debtTable) countObligations() (openCount int, dischargedCount uint64) {
	for number := range t.partitions {
		openCount += t.partitions[number].obligations.openCount
		dischargedCount += t.partitions[number].dischargedCount
	}
	return openCount, dischargedCount
}

func (t *debtTable) getOpenCount() int {
	openCount, _ := t.countObligations()
	return openCount
}

func (t *debtTable) resetEntryCounts() {
	t.entrySequence, t.entryOpenCount = t.lastSequence, t.getOpenCount()
}

// getEntryPostCount bounds the growth of any count of open obligations during the current entry.
func (t *debtTable) getEntryPostCount() int { return int(t.lastSequence - t.entrySequence) }

// getDebts returns the partition of debtor, after every earlier operation on it. The caller may use it until its
// command ends, or until it defers an operation.
func (l *Ledger) getDebts(debtor int32) *debtPartition {
	number := getPartitionNumber(debtor)
	if l.defersDebts {
		l.finishOperations(number)
	}
	debts := &l.debts.partitions[number]
	debts.output, debts.prefetcher = l.records.getOutput(number), &l.prefetcher
	return debts
}

func (d *debtPartition) getDebtor(number int32) *debtorRecord {
	return d.debtors.Extend(int32(uint32(number) / partitionCount))
}

// hasOpenDebts reports whether debtor has at least count open obligations.
func (d *debtPartition) hasOpenDebts(debtor, count int32) bool {
	excess := d.getDebtor(debtor).debtCount - count
	for position := 0; excess >= 0 && position < len(d.obligations.closed); position++ {
		if d.obligations.records.Get(d.obligations.closed[position].index).debtor == debtor {
			excess--
		}
	}
	return excess >= 0
}

// addPosted opens the obligation of an accepted post whose parties have accounts, and adds its record to the output.
func (d *debtPartition) addPosted(write *preparedWrite, sequence uint64, timeMS int64) {
	d.prefetchFreeSlots(len(write.Post.ID))
	index, added := d.obligations.records.Allocate()
	added.debtor, added.creditor = write.parties[sideDebtor], write.parties[sideCreditor]
	added.amount, added.postedAmount, added.postedAtMS = write.Post.Amount, write.Post.Amount, timeMS
	added.debtDigest, added.sequence = write.debtDigest, sequence
	d.attributes = d.attributes[:0]
	if !write.Post.Attributes.IsEmpty() {
		attributes := write.Post.Attributes
		attributes.DueAtMS = cmp.Or(attributes.DueAtMS, int64(attributes.ValueDate)*swap.DayMS)
		if attributes.DueAtMS > timeMS {
			added.flags = flagNotDue
		}
		d.attributes = attributes.AppendFields(d.attributes)
	}
	nettableChange := d.storeObligation(index, &write.key, write.Post.ID, write.idHash, d.attributes)
	d.addChange(added,
		obligationChange{action: pb.ObligationAction_OBLIGATION_ACTION_POSTED, nettableChange: nettableChange})
}

// storeObligation gives a new record its text, and links it. Its sequence must be the greatest so far. It returns the
// change of its pair's nettable amount.
func (d *debtPartition) storeObligation(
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
	t.index.Insert(combineObligationHash(added.debtor, idHash), index)
	_, entry := t.order.Extend()
	entry.sequence, entry.index, entry.hints = added.sequence, index, buildHints(added.debtor, added.creditor, idHash)
	t.openCount++
	if added.hasFlag(flagNotDue) {
		t.scheduleDueTime(index)
	}
	d.getDebtor(added.debtor).debtCount++
	owner := d.getPair(d.openPair(added.debtor, added.creditor))
	nettableBefore := owner.getNettableAmount()
	owner.pending += uint64(added.pending)
	t.attachToPair(owner, index)
	if d.due != nil {
		d.updateDueIndex(index)
	}
	return owner.getNettableAmount() - nettableBefore
}

// updateObligation follows every change of an obligation that had nettableBefore. It cancels what a cancelled
// obligation no longer has pending, and closes one with nothing left to pay.
func (d *debtPartition) updateObligation(index, pairIndex int32, nettableBefore int64) {
	t := &d.obligations
	// The caller has made both writable.
	target, owner := t.records.Get(index), d.pairs.records.Get(pairIndex)
	if target.hasFlag(flagCancelRequested) {
		remainder := target.getFreeAmount()
		target.amount -= remainder
		target.cancelled += remainder
	}
	if d.due != nil {
		d.updateDueIndex(index)
	}
	if target.settled < target.amount {
		t.updatePair(owner, index, nettableBefore)
		return
	}
	t.detachFromPair(owner, index, nettableBefore)
	target.flags |= flagClosed
	t.openCount--
	text := t.texts.Get(target.text)
	hash := hashObligation(target.debtor, target.getID(text))
	t.closed = append(t.closed, closedObligation{index: index, pair: pairIndex, hash: hash})
	d.prefetchRemoval(hash, owner)
	used := extendList(&d.output.closedIDs)
	used.key, used.debtDigest, used.state = machine.IDKey(text), target.debtDigest, target.getClosedState()
	used.detail = target.buildClosedDetail()
}

// removeClosedObligations frees the records of the closed obligations, and their pairs if those are empty. No queued
// leg may refer to them.
func (d *debtPartition) removeClosedObligations() {
	t := &d.obligations
	if len(t.closed) == 0 {
		return
	}
	d.prefetcher.Flush()
	for _, closed := range t.closed {
		if d.probing.isActive {
			// History's screen of a later post does not cover this entry.
			d.probing.addKey(buildIDKey(closed.hash))
		}
		t.index.Remove(closed.hash, closed.index)
		removed := t.records.Get(closed.index)
		d.getDebtor(removed.debtor).debtCount--
		t.texts.Remove(removed.text)
		t.records.Remove(closed.index)
		d.removePairIfEmpty(closed.pair)
	}
	if t.gap.end > 0 || int(t.order.GetLength()) > 2*t.openCount {
		t.compactOrder(int32(orderStepsPerClosing*len(t.closed)), d.prefetcher)
	}
	t.closed = t.closed[:0]
}

func (l *Ledger) removeClosedObligations() {
	for number := range int32(partitionCount) {
		l.getDebts(number).removeClosedObligations()
	}
}
