// Package debts holds the open obligations in one ledger's memory, indexed by ID, by pair of accounts and by due time.
// It decides nothing: package ledger has the rules, and changes an obligation through Partition.AddPosted,
// Ref.ApplyChange and Partition.MoveParts. Each of them adds what the journal and history need to an Output.
//
// The obligations are in partitions by debtor, which different goroutines can change. A Batch defers changes to such
// a goroutine, a Probe checks a command ahead of them, and a Pipeline prefetches their records. None changes a result.
// A View serves snapshots and queries while the table changes.
package debts

// PartitionCount is the number of goroutines that can change debts at once. No result depends on it.
const PartitionCount = 4

// GetPartitionNumber also takes compact.None.
func GetPartitionNumber(debtor int32) int { return int(uint32(debtor) % PartitionCount) }

// Table holds every open obligation that is in memory.
type Table struct {
	partitions [PartitionCount]Partition
	// lastSequence is that of the last post. entrySequence and entryOpenCount are from before the current entry.
	lastSequence, entrySequence uint64
	entryOpenCount              int
	// entryReloadCount obligations have returned from disk during the current entry.
	entryReloadCount int
	// counterpartyLists is nil until a query needs it.
	counterpartyLists *CounterpartyCache
}

// GetPartition does not await the partition's tasks.
func (t *Table) GetPartition(debtor int32) *Partition {
	return &t.partitions[GetPartitionNumber(debtor)]
}

// CountObligations requires that no partition has a deferred operation.
func (t *Table) CountObligations() (openCount int, dischargedCount uint64) {
	for number := range t.partitions {
		openCount += t.partitions[number].obligations.openCount
		dischargedCount += t.partitions[number].dischargedCount
	}
	return openCount, dischargedCount
}

// GetOpenCount is the first result of CountObligations.
func (t *Table) GetOpenCount() int {
	openCount, _ := t.CountObligations()
	return openCount
}

// ResetEntryCounts precedes each entry.
func (t *Table) ResetEntryCounts() {
	t.entrySequence, t.entryOpenCount, t.entryReloadCount = t.lastSequence, t.GetOpenCount(), 0
}

// GetEntryPostCount bounds the growth of any count of open obligations during the current entry.
func (t *Table) GetEntryPostCount() int {
	return int(t.lastSequence-t.entrySequence) + t.entryReloadCount
}

// GetMaxOpenCount bounds the number of open obligations. It awaits no partition, so those that the current entry has
// closed still count.
func (t *Table) GetMaxOpenCount() int { return t.entryOpenCount + t.GetEntryPostCount() }

// GetLastSequence returns the sequence of the last post, which is the number of posts since genesis.
func (t *Table) GetLastSequence() uint64 { return t.lastSequence }

// TakeSequence returns the sequence of a new obligation.
func (t *Table) TakeSequence() uint64 {
	t.lastSequence++
	return t.lastSequence
}

// GetCounterpartyCache returns the cache that the queries of the table share.
func (t *Table) GetCounterpartyCache() *CounterpartyCache {
	if t.counterpartyLists == nil {
		t.counterpartyLists = &CounterpartyCache{}
	}
	return t.counterpartyLists
}
