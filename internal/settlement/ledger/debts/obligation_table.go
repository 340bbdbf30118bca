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
	// reloadedOrder is the order of the reloadedCount obligations that have returned from disk, whose sequences are not
	// the latest. It is nil without one. Its compaction continues at compactedSequence, which is 0 between two of them.
	reloadedOrder     *btree.BTreeG[orderEntry]
	reloadedCount     int
	compactedSequence uint64
	// dueTimers has a timer for each obligation with FlagNotDue, and others that are outdated.
	dueTimers timers.Heap
	// deadlineTimers has a timer for each obligation that has yet to miss its deadline, and others that are outdated.
	deadlineTimers timers.Heap
	// closed lists the records that the current entry has closed. A queued leg may still refer to them.
	closed    []closedObligation
	openCount int
	// hasLargeWindows is set by Table.RaiseWindowLimit, and ranksUrgent by Table.RankUrgent.
	hasLargeWindows, ranksUrgent bool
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
	t.reloadedCount++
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

// compactReloadedOrder follows the removal of removedCount reloaded obligations. Deleting each one's entry at once would
// miss the cache at every level of the tree.
func (t *obligationTable) compactReloadedOrder(removedCount int, prefetcher *compact.Prefetcher) {
	if t.reloadedCount -= removedCount; t.reloadedCount == 0 {
		t.reloadedOrder, t.compactedSequence = nil, 0
		return
	}
	for stepCount := orderStepsPerClosing * removedCount; stepCount > 0; stepCount -= prefetchBatchSize {
		if t.compactedSequence == 0 && t.reloadedOrder.Len() <= 2*t.reloadedCount {
			return
		}
		batch, first := make([]orderEntry, 0, prefetchBatchSize), orderEntry{sequence: t.compactedSequence}
		t.compactedSequence = 0
		t.reloadedOrder.AscendGreaterOrEqual(first, func(entry orderEntry) bool {
			if len(batch) == prefetchBatchSize {
				t.compactedSequence = entry.sequence
				return false
			}
			compact.Prefetch(prefetcher, t.records.Get(entry.index))
			batch = append(batch, entry)
			return true
		})
		prefetcher.Flush()
		for _, entry := range batch {
			if !t.records.Get(entry.index).hasOrderEntry(entry.sequence, true) {
				t.reloadedOrder.Delete(entry)
			}
		}
	}
}
