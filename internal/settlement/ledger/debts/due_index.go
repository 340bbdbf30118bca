package debts

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/ledger/timers"
)

// minRebuiltQueueLength keeps a debtor with few debts from having its queue rebuilt after a few changes.
const minRebuiltQueueLength = 16

// dueIndex orders the nettable obligations of each debtor of one partition by sequence. A partition has one only while
// due debts are being paid, so that posts and legs otherwise do not maintain it.
type dueIndex struct {
	// queues is a cache, on which no result depends: a missing queue is built from its debtor's pairs. A queue may
	// also have duplicates, and obligations that are no longer nettable.
	queues map[int32]*timers.Heap
	// changedDebtors has each debtor of which an obligation has changed since TakeChangedDebtors.
	changedDebtors clearing.AccountSet
}

// DueFilter selects among nettable obligations. While an index exists, it may start to accept one only when that
// changes, or when InvalidateCreditor is called for its creditor.
type DueFilter func(candidate Ref) bool

// SetDueIndex creates or removes the index. No partition may have a task.
func (t *Table) SetDueIndex(hasIndex bool) {
	for number := range t.partitions {
		t.partitions[number].due = nil
		if hasIndex {
			t.partitions[number].due = &dueIndex{queues: map[int32]*timers.Heap{}}
		}
	}
}

// AddChangedDebtors adds the changedDebtors of every partition to target. No partition may have a task.
func (t *Table) AddChangedDebtors(target *clearing.AccountSet) {
	for number := range t.partitions {
		target.AddSet(t.partitions[number].due.changedDebtors)
	}
}

// TakeChangedDebtors is AddChangedDebtors that also empties them.
func (t *Table) TakeChangedDebtors(target *clearing.AccountSet) {
	t.AddChangedDebtors(target)
	for number := range t.partitions {
		clear(t.partitions[number].due.changedDebtors)
	}
}

// updateDueIndex follows every change of the obligation at index, if the partition has an index.
func (d *Partition) updateDueIndex(index int32) {
	changed := d.obligations.records.Get(index)
	d.due.changedDebtors.AddAccount(changed.debtor)
	switch queue := d.due.queues[changed.debtor]; {
	case queue == nil || changed.GetNettableAmount() == 0:
	case queue.Len() > 2*int(d.getDebtor(changed.debtor).debtCount)+minRebuiltQueueLength:
		delete(d.due.queues, changed.debtor)
	default:
		queue.PushTimer(timers.Timer{Sequence: changed.sequence, Index: index})
	}
}

// InvalidateCreditor marks the partition's debtors of creditor as changed.
func (d *Partition) InvalidateCreditor(creditor int32) {
	for index := d.getPairList(creditor, SideCreditor).getFirst(); index != compact.None; {
		owner := d.pairs.records.Get(index)
		if debtor := owner.accounts[SideDebtor]; owner.nettableCount > 0 {
			d.due.changedDebtors.AddAccount(debtor)
			delete(d.due.queues, debtor)
		}
		index = owner.links[SideCreditor].next
	}
}

// BuildDueQueue indexes the obligations of debtor that filter accepts. It returns the number of pairs and obligations
// that it has read, which is equal on all replicas after removeClosedObligations.
func (d *Partition) BuildDueQueue(debtor int32, filter DueFilter) (readCount int) {
	var queue timers.Heap
	var addTree func(root int32)
	addTree = func(root int32) {
		for ; root != compact.None; root = d.obligations.records.Get(root).children[childNewer] {
			node := d.obligations.records.Get(root)
			addTree(node.children[childOlder])
			if readCount++; filter(Ref{d, root}) {
				queue = append(queue, timers.Timer{Sequence: node.sequence, Index: root})
			}
		}
	}
	for index := d.getDebtor(debtor).pairs.getFirst(); index != compact.None; readCount++ {
		owner := d.pairs.records.Get(index)
		addTree(owner.nettableRoot)
		index = owner.links[SideDebtor].next
	}
	if readCount > 0 {
		// A sorted slice is a heap.
		slices.SortFunc(queue, func(left, right timers.Timer) int { return cmp.Compare(left.Sequence, right.Sequence) })
		d.due.queues[debtor] = &queue
	}
	return readCount
}

// FindNextDue returns the oldest nettable obligation of debtor above afterSequence that filter accepts, or
// compact.None. It removes the older ones from the index, until they change.
func (d *Partition) FindNextDue(debtor int32, afterSequence uint64, filter DueFilter) int32 {
	if d.due.queues[debtor] == nil && d.BuildDueQueue(debtor, filter) == 0 {
		return compact.None
	}
	for queue := d.due.queues[debtor]; queue.Len() > 0; queue.PopTimer() {
		oldest := (*queue)[0]
		if source := d.obligations.records.Get(oldest.Index); oldest.Sequence > afterSequence &&
			source.sequence == oldest.Sequence && source.GetNettableAmount() > 0 && filter(Ref{d, oldest.Index}) {
			return oldest.Index
		}
	}
	return compact.None
}
