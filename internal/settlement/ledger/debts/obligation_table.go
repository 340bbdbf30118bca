package debts

import (
	"github.com/google/btree"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/timers"
)

// orderStepsPerClosing entries of the order are compacted for each obligation
// that closes, so that no entry waits for a pass over all of them.
const orderStepsPerClosing = 4

// prefetchBatchSize records are loaded together by a scan. They fit the first-level cache.
const prefetchBatchSize = 32

// orderTreeDegree gives a node of reloadedOrder up to 1 KiB of entries.
const orderTreeDegree = 32

// obligationTable holds the open obligations of one partition.
type obligationTable struct {
	records compact.SharedSlab[Obligation]
	texts   compact.SharedText
	index   compact.ShardedIndex
	// order is ascending, apart from gap. Up to about half of its entries are of closed obligations.
	order compact.SharedArray[orderEntry]
	gap   orderGap
	// reloadedOrder has exactly the obligations that have returned from disk, whose sequences are not the latest. It may be nil.
	reloadedOrder *btree.BTreeG[orderEntry]
	// dueTimers has a timer for each obligation with FlagNotDue, and others that are outdated.
	dueTimers timers.Heap
	// deadlineTimers has a timer for each obligation that has yet to miss its deadline, and others that are outdated.
	deadlineTimers timers.Heap
	// closed lists the records that the current entry has closed. A queued leg may still refer to them.
	closed    []closedObligation
	openCount int
	// hasLargeWindows is set by Table.RaiseWindowLimit.
	hasLargeWindows bool
}

type closedObligation struct {
	index, pair int32
	hash        uint64
}

// orderEntry lets a filtered list skip most obligations without reading their records.
type orderEntry struct {
	sequence uint64
	index    int32
	// hints is the result of buildHints.
	hints uint32
}

// orderGap is the unused range [start, end) that a compaction moves through the order. It is zero between them.
type orderGap struct{ start, end int32 }

// hasOrderEntry reports whether an entry with sequence, of reloadedOrder if isReloaded, is that of o and not of an earlier
// record at its index.
func (o *Obligation) hasOrderEntry(sequence uint64, isReloaded bool) bool {
	return o.sequence == sequence && o.HasFlag(flagReloaded) == isReloaded
}

func (t *obligationTable) addOrderEntry(added orderEntry, isReloaded bool) {
	if !isReloaded {
		t.order.Append(added)
		return
	}
	if t.reloadedOrder == nil {
		t.reloadedOrder = btree.NewG(orderTreeDegree, func(left, right orderEntry) bool { return left.sequence < right.sequence })
	}
	t.reloadedOrder.ReplaceOrInsert(added)
}

func hashObligation(debtor int32, id string) uint64 {
	return CombineIDHash(debtor, compact.HashString(id))
}

// CombineIDHash returns the hash of an obligation from idHash, which is compact.HashString of its ID.
func CombineIDHash(debtor int32, idHash uint64) uint64 {
	return compact.HashPair(uint64(debtor), idHash)
}

func (t *obligationTable) getID(source *Obligation) string {
	return source.GetID(t.texts.Get(source.text))
}

func (t *obligationTable) findHashed(debtor int32, id string, idHash uint64) int32 {
	for index := range t.index.Find(CombineIDHash(debtor, idHash)) {
		candidate := t.records.Get(index)
		if candidate.debtor == debtor && !candidate.HasFlag(FlagClosed) && t.getID(candidate) == id {
			return index
		}
	}
	return compact.None
}

func (t *obligationTable) compactOrder(stepCount int32, prefetcher *compact.Prefetcher) {
	for end := min(t.gap.end+stepCount, t.order.GetLength()); t.gap.end < end; {
		batchEnd := min(t.gap.end+prefetchBatchSize, end)
		for position := t.gap.end; position < batchEnd; position++ {
			compact.Prefetch(prefetcher, t.records.Get(t.order.Get(position).index))
		}
		prefetcher.Flush()
		for ; t.gap.end < batchEnd; t.gap.end++ {
			if entry := *t.order.Get(t.gap.end); t.records.Get(entry.index).hasOrderEntry(entry.sequence, false) {
				*t.order.Modify(t.gap.start) = entry
				t.gap.start++
			}
		}
	}
	if t.gap.end == t.order.GetLength() {
		t.order.Truncate(t.gap.start)
		t.gap = orderGap{}
	}
}
