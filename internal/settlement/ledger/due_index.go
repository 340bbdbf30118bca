package ledger

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/clearing"
)

// minRebuiltQueueLength keeps a debtor with few debts from having its queue rebuilt after a few changes.
const minRebuiltQueueLength = 16

// dueIndex orders the nettable obligations of each debtor of one partition by sequence. A partition has one only while
// due debts are being paid, so that posts and legs otherwise do not maintain it.
type dueIndex struct {
	// queues is a cache, on which no result depends: a missing queue is built from its debtor's pairs. A queue may
	// also have duplicates, and obligations that are no longer nettable.
	queues map[int32]*timerHeap
	// changedDebtors has each debtor of which an obligation has changed since takeChangedDebtors.
	changedDebtors clearing.AccountSet
}

// debtFilter selects among nettable obligations. While an index exists, it may start to accept one only when that
// changes, or when invalidateCreditor is called for its creditor.
type debtFilter func(candidate obligationRef) bool

// setDueIndex creates or removes the index. No partition may have a task.
func (t *debtTable) setDueIndex(hasIndex bool) {
	for number := range t.partitions {
		t.partitions[number].due = nil
		if hasIndex {
			t.partitions[number].due = &dueIndex{queues: map[int32]*timerHeap{}}
		}
	}
}

// addChangedDebtors adds the changedDebtors of every partition to target. No partition may have a task.
func (t *debtTable) addChangedDebtors(target *clearing.AccountSet) {
	for number := range t.partitions {
		target.AddSet(t.partitions[number].due.changedDebtors)
	}
}

// takeChangedDebtors is addChangedDebtors that also empties them.
func (t *debtTable) takeChangedDebtors(target *clearing.AccountSet) {
	t.addChangedDebtors(target)
	for number := range t.partitions {
		clear(t.partitions[number].due.changedDebtors)
	}
}

// updateDueIndex follows every change of the obligation at index, if the partition has an index.
func (d *debtPartition) updateDueIndex(index int32) {
	changed := d.obligations.records.Get(index)
	d.due.changedDebtors.AddAccount(changed.debtor)
	switch queue := d.due.queues[changed.debtor]; {
	case queue == nil || changed.getNettableAmount() == 0:
	case queue.Len() > 2*int(d.getDebtor(changed.debtor).debtCount)+minRebuiltQueueLength:
		delete(d.due.queues, changed.debtor)
	default:
		queue.pushTimer(timer{sequence: changed.sequence, index: index})
	}
}

// invalidateCreditor marks the partition's debtors of creditor as changed.
func (d *debtPartition) invalidateCreditor(creditor int32) {
	for index := d.getPairList(creditor, sideCreditor).getFirst(); index != compact.None; {
		owner := d.pairs.records.Get(index)
		if debtor := owner.accounts[sideDebtor]; owner.nettableCount > 0 {
			d.due.changedDebtors.AddAccount(debtor)
			delete(d.due.queues, debtor)
		}
		index = owner.links[sideCreditor].next
	}
}

// buildDueQueue indexes the obligations of debtor that filter accepts. It returns the number of pairs and obligations
// that it has read, which is equal on all replicas after removeClosedObligations.
func (d *debtPartition) buildDueQueue(debtor int32, filter debtFilter) (readCount int) {
	var queue timerHeap
	var addTree func(root int32)
	addTree = func(root int32) {
		for ; root != compact.None; root = d.obligations.records.Get(root).children[childNewer] {
			node := d.obligations.records.Get(root)
			addTree(node.children[childOlder])
			if readCount++; filter(obligationRef{d, root}) {
				queue = append(queue, timer{sequence: node.sequence, index: root})
			}
		}
	}
	for index := d.getDebtor(debtor).pairs.getFirst(); index != compact.None; readCount++ {
		owner := d.pairs.records.Get(index)
		addTree(owner.nettableRoot)
		index = owner.links[sideDebtor].next
	}
	if readCount > 0 {
		// A sorted slice is a heap.
		slices.SortFunc(queue, func(left, right timer) int { return cmp.Compare(left.sequence, right.sequence) })
		d.due.queues[debtor] = &queue
	}
	return readCount
}

// findNextDue returns the oldest nettable obligation of debtor above afterSequence that filter accepts, or
// compact.None. It removes the older ones from the index, until they change.
func (d *debtPartition) findNextDue(debtor int32, afterSequence uint64, filter debtFilter) int32 {
	if d.due.queues[debtor] == nil && d.buildDueQueue(debtor, filter) == 0 {
		return compact.None
	}
	for queue := d.due.queues[debtor]; queue.Len() > 0; queue.popTimer() {
		oldest := (*queue)[0]
		if source := d.obligations.records.Get(oldest.index); oldest.sequence > afterSequence &&
			source.sequence == oldest.sequence && source.getNettableAmount() > 0 && filter(obligationRef{d, oldest.index}) {
			return oldest.index
		}
	}
	return compact.None
}
