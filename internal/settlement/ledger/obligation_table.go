package ledger

import (
	"iter"
	"sort"

	"github.com/cervane/cervane/internal/base/compact"
)

// orderStepsPerClosing entries of the order are compacted for each obligation
// that closes, so that no entry waits for a pass over all of them.
const orderStepsPerClosing = 4

// obligationTable holds the open obligations. A pointer to one is valid until the current entry ends.
type obligationTable struct {
	records compact.SharedSlab[obligation]
	index   compact.HashIndex
	// order is ascending, apart from gap. Up to about half of its entries are of closed obligations.
	order compact.SharedArray[orderEntry]
	gap   orderGap
	// closedIndexes are the records that the current entry has closed. Its legs may still refer to them.
	closedIndexes []int32
	openCount     int
	lastSequence  uint64
}

type orderEntry struct {
	sequence uint64
	index    int32
}

// orderGap is the unused range [start, end) that a compaction moves through the order. It is zero between them.
type orderGap struct{ start, end int32 }

func hashObligation(debtor, id string) uint64 {
	return compact.HashPair(compact.HashString(debtor), compact.HashString(id))
}

// findOpenObligation returns an open obligation, or nil.
func (l *Ledger) findOpenObligation(debtor, id string) *obligation {
	records := &l.obligations.records
	for index := range l.obligations.index.Find(hashObligation(debtor, id)) {
		if candidate := records.Get(index); candidate.id == id && l.accounts.getName(candidate.debtor) == debtor {
			return records.Modify(index)
		}
	}
	return nil
}

// addOpenObligation stores added, whose sequence must be the greatest so far.
func (l *Ledger) addOpenObligation(added *obligation) *obligation {
	t, debtor := &l.obligations, l.getAccount(added.debtor)
	index := t.records.Add(*added)
	stored := t.records.Modify(index)
	stored.index, stored.hash = index, hashObligation(debtor.name, added.id)
	t.index.Insert(stored.hash, index)
	t.order.Append(orderEntry{sequence: added.sequence, index: index})
	t.openCount++
	debtor.openDebtCount++
	return stored
}

func (l *Ledger) closeObligation(target *obligation) {
	t := &l.obligations
	target.closed, target.closedAtMS = true, l.timeMS
	l.getAccount(target.debtor).openDebtCount--
	t.index.Remove(target.hash, target.index)
	t.closedIndexes = append(t.closedIndexes, target.index)
	t.openCount--
}

// getLegObligations yields the obligation of each allocation of a resolved leg.
func (l *Ledger) getLegObligations(source *leg) iter.Seq2[int, *obligation] {
	return func(yield func(int, *obligation) bool) {
		for allocationIndex, index := range source.obligations {
			if !yield(allocationIndex, l.obligations.records.Modify(index)) {
				return
			}
		}
	}
}

// removeClosed frees the records that the current entry has closed.
func (t *obligationTable) removeClosed() {
	for _, index := range t.closedIndexes {
		t.records.Remove(index)
	}
	if t.gap.end > 0 || int(t.order.GetLength()) > 2*t.openCount {
		t.compactOrder(orderStepsPerClosing * len(t.closedIndexes))
	}
	t.closedIndexes = t.closedIndexes[:0]
}

func (t *obligationTable) compactOrder(stepCount int) {
	for ; stepCount > 0 && t.gap.end < t.order.GetLength(); stepCount-- {
		if entry := *t.order.Get(t.gap.end); t.records.Get(entry.index).sequence == entry.sequence {
			*t.order.Modify(t.gap.start) = entry
			t.gap.start++
		}
		t.gap.end++
	}
	if t.gap.end == t.order.GetLength() {
		t.order.Truncate(t.gap.start)
		t.gap = orderGap{}
	}
}

// obligationView is an obligationTable as it was between two entries.
type obligationView struct {
	records *compact.View[obligation]
	order   *compact.View[orderEntry]
	gap     orderGap
}

func (t *obligationTable) captureView() obligationView {
	return obligationView{records: t.records.Capture(), order: t.order.Capture(), gap: t.gap}
}

func (v obligationView) getEntry(position int) *orderEntry {
	if int32(position) >= v.gap.start {
		position += int(v.gap.end - v.gap.start)
	}
	return v.order.Get(int32(position))
}

// listFrom yields the open obligations from firstSequence on, in sequence order.
func (v obligationView) listFrom(firstSequence uint64) iter.Seq[*obligation] {
	return func(yield func(*obligation) bool) {
		count := int(v.order.GetLength() - (v.gap.end - v.gap.start))
		first := sort.Search(count, func(position int) bool { return v.getEntry(position).sequence >= firstSequence })
		for position := first; position < count; position++ {
			entry := v.getEntry(position)
			if record := v.records.Get(entry.index); record.sequence == entry.sequence && !yield(record) {
				return
			}
		}
	}
}
