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

// IndexKind selects one of the indexes of due debts that a partition may have.
type IndexKind int

const (
	// IndexClose covers every debtor, and exists only while a close pays.
	IndexClose IndexKind = iota
	// IndexIntraday covers the debtors of AddIntradayDebtor.
	IndexIntraday
	indexKindCount
)

// dueIndex orders the nettable obligations of debtors of one partition by rank. Posts and legs maintain it only for the
// debtors that it covers.
type dueIndex struct {
	// queues is a cache, on which no result depends: a missing queue is built from its debtor's pairs. A queue may
	// also have duplicates, and obligations that are no longer nettable.
	queues map[int32]*timers.Heap
	// changedDebtors has each debtor of which an obligation has changed since TakeChangedDebtors.
	changedDebtors clearing.AccountSet
	// coveredDebtors is nil if the index covers all.
	coveredDebtors clearing.AccountSet
}

func newDueIndex() *dueIndex { return &dueIndex{queues: map[int32]*timers.Heap{}} }

func (x *dueIndex) coversDebtor(debtor int32) bool {
	return x != nil && (x.coveredDebtors == nil || x.coveredDebtors.HasAccount(debtor))
}

// DueFilter selects among nettable obligations. While an index exists, it may start to accept one only when that
// changes, or when InvalidateCreditor is called for its creditor.
type DueFilter func(candidate Ref) bool

// SetCloseIndex creates or removes IndexClose. No partition may have a task.
func (t *Table) SetCloseIndex(hasIndex bool) {
	for number := range t.partitions {
		t.partitions[number].due[IndexClose] = nil
		if hasIndex {
			t.partitions[number].due[IndexClose] = newDueIndex()
		}
	}
}

// AddIntradayDebtor makes IndexIntraday cover debtor from now on.
func (d *Partition) AddIntradayDebtor(debtor int32) {
	if d.due[IndexIntraday] == nil {
		d.due[IndexIntraday] = newDueIndex()
	}
	d.due[IndexIntraday].coveredDebtors.AddAccount(debtor)
}

// AddChangedDebtors adds the changedDebtors of every partition to target. No partition may have a task.
func (t *Table) AddChangedDebtors(kind IndexKind, target *clearing.AccountSet) {
	for number := range t.partitions {
		if index := t.partitions[number].due[kind]; index != nil {
			target.AddSet(index.changedDebtors)
		}
	}
}

// TakeChangedDebtors is AddChangedDebtors that also empties them.
func (t *Table) TakeChangedDebtors(kind IndexKind, target *clearing.AccountSet) {
	t.AddChangedDebtors(kind, target)
	for number := range t.partitions {
		if index := t.partitions[number].due[kind]; index != nil {
			clear(index.changedDebtors)
		}
	}
}

func (d *Partition) hasDueIndex() bool { return d.due != [indexKindCount]*dueIndex{} }

// updateDueIndexes follows every change of the obligation at index, if hasDueIndex.
func (d *Partition) updateDueIndexes(index int32) {
	changed := d.obligations.records.Get(index)
	for _, due := range d.due {
		if due.coversDebtor(changed.debtor) {
			due.changedDebtors.AddAccount(changed.debtor)
			d.queueObligation(due, index)
		}
	}
}

// queueObligation adds the obligation at index to its debtor's queue, if that exists. It discards a queue of mostly
// outdated elements, so each rebuild follows as many changes as it reads obligations.
func (d *Partition) queueObligation(due *dueIndex, index int32) {
	added := d.obligations.records.Get(index)
	switch queue := due.queues[added.debtor]; {
	case queue == nil || added.GetNettableAmount() == 0:
	case queue.Len() > 2*int(d.getDebtor(added.debtor).debtCount)+minRebuiltQueueLength:
		delete(due.queues, added.debtor)
	default:
		queue.PushTimer(timers.Timer{Sequence: added.GetRank(), Index: index})
	}
}

// InvalidateCreditor marks the partition's debtors of creditor as changed, in each index. If isPayable, it queues
// their obligations to creditor again. It reads no other obligation of theirs.
func (d *Partition) InvalidateCreditor(creditor int32, isPayable bool) {
	for index := d.getPairList(creditor, SideCreditor).getFirst(); index != compact.None; {
		owner := d.pairs.records.Get(index)
		for _, due := range d.due {
			if debtor := owner.accounts[SideDebtor]; owner.windowCount > 0 && due.coversDebtor(debtor) {
				due.changedDebtors.AddAccount(debtor)
				if isPayable {
					d.obligations.visitTree(owner.nettableRoot, func(nettable int32) { d.queueObligation(due, nettable) })
				}
			}
		}
		index = owner.links[SideCreditor].next
	}
}

// BuildDueQueue indexes the obligations of debtor that filter accepts. It returns the number of pairs and obligations
// that it has read, which is equal on all replicas after removeClosedObligations.
func (d *Partition) BuildDueQueue(kind IndexKind, debtor int32, filter DueFilter) (readCount int) {
	var queue timers.Heap
	addObligation := func(index int32) {
		if readCount++; filter(Ref{d, index}) {
			queue = append(queue, timers.Timer{Sequence: d.obligations.records.Get(index).GetRank(), Index: index})
		}
	}
	for index := d.getDebtor(debtor).pairs.getFirst(); index != compact.None; readCount++ {
		owner := d.pairs.records.Get(index)
		d.obligations.visitTree(owner.nettableRoot, addObligation)
		index = owner.links[SideDebtor].next
	}
	if readCount > 0 {
		// A sorted slice is a heap.
		slices.SortFunc(queue, func(left, right timers.Timer) int { return cmp.Compare(left.Sequence, right.Sequence) })
		d.due[kind].queues[debtor] = &queue
	}
	return readCount
}

// FindNextDue returns the first nettable obligation of debtor above afterRank that filter accepts, or compact.None. It
// removes the earlier ones from the index, until they change. With isUrgentOnly, it neither returns nor removes a
// routine obligation.
func (d *Partition) FindNextDue(kind IndexKind, debtor int32, afterRank uint64, isUrgentOnly bool, filter DueFilter) int32 {
	due := d.due[kind]
	if !due.coversDebtor(debtor) || due.queues[debtor] == nil && d.BuildDueQueue(kind, debtor, filter) == 0 {
		return compact.None
	}
	for queue := due.queues[debtor]; queue.Len() > 0; queue.PopTimer() {
		first := (*queue)[0]
		if isUrgentOnly && first.Sequence >= routineRank {
			break
		}
		if source := d.obligations.records.Get(first.Index); first.Sequence > afterRank &&
			source.GetRank() == first.Sequence && source.GetNettableAmount() > 0 && filter(Ref{d, first.Index}) {
			return first.Index
		}
	}
	return compact.None
}
