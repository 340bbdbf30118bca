package debts

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// A pair's window is the longest prefix of its obligations with a nettable amount, by rank, that one leg can pay.
// It depends only on the open obligations and the table's limit, so a snapshot does not store it.

// maxWeight lets a window hold any swap.MaxAllocations obligations.
const maxWeight = swap.MaxPairTextBytes / swap.MaxAllocations

// getWeight returns an obligation's share of swap.MaxPairTextBytes. It counts only the fields that never change.
func (t *obligationTable) getWeight(source *Obligation) int {
	weight := int(source.idLength)
	if source.text.GetLength() > idOffset+weight {
		attributes := source.GetAttributes(t.texts.Get(source.text))
		weight += len(attributes.Reference) + len(attributes.CounterpartyID)
	}
	return min(weight, maxWeight)
}

// isWithinLimits reports whether a window may have count obligations with a total of weight.
func (t *obligationTable) isWithinLimits(count, weight int) bool {
	return count <= swap.MaxAllocations ||
		t.hasLargeWindows && count <= swap.MaxPairAllocations && weight <= swap.MaxPairTextBytes
}

// CanWindowHold reports whether the window of a pair would hold addedCount more obligations of any weight, besides all
// of its nettable ones. pairIndex may be compact.None.
func (d *Partition) CanWindowHold(pairIndex int32, addedCount int) bool {
	owner := &Pair{windowEnd: compact.None}
	if pairIndex != compact.None {
		owner = d.GetPair(pairIndex)
	}
	return owner.windowEnd == compact.None &&
		d.obligations.isWithinLimits(int(owner.windowCount)+addedCount, int(owner.windowWeight)+addedCount*maxWeight)
}

func (t *obligationTable) isInWindow(owner *Pair, member *Obligation) bool {
	return owner.windowEnd == compact.None || member.getPairRank() < t.records.Get(owner.windowEnd).getPairRank()
}

func (t *obligationTable) addToWindow(owner *Pair, added *Obligation) {
	owner.windowAmount.Add(added.GetNettableAmount())
	owner.windowCount, owner.windowWeight = owner.windowCount+1, owner.windowWeight+int16(t.getWeight(added))
}

func (t *obligationTable) removeFromWindow(owner *Pair, removed *Obligation, nettableAmount int64) {
	owner.windowAmount.Add(-nettableAmount)
	owner.windowCount, owner.windowWeight = owner.windowCount-1, owner.windowWeight-int16(t.getWeight(removed))
}

// fillWindow advances owner.windowEnd as far as the limits allow.
func (t *obligationTable) fillWindow(owner *Pair) {
	for owner.windowEnd != compact.None {
		next := t.records.Get(owner.windowEnd)
		if !t.isWithinLimits(int(owner.windowCount)+1, int(owner.windowWeight)+t.getWeight(next)) {
			return
		}
		t.addToWindow(owner, next)
		owner.windowEnd = t.findNext(owner.nettableRoot, owner.windowEnd)
	}
}

// attachToPair puts an open obligation in the tree that suits its nettable amount.
func (t *obligationTable) attachToPair(owner *Pair, index int32) {
	added := t.records.Get(index)
	if added.GetNettableAmount() == 0 {
		t.insertIntoTree(&owner.otherRoot, index)
		return
	}
	t.insertIntoTree(&owner.nettableRoot, index)
	if !t.isInWindow(owner, added) {
		return
	}
	for t.addToWindow(owner, added); !t.isWithinLimits(int(owner.windowCount), int(owner.windowWeight)); {
		owner.windowEnd = t.findPrevious(owner.nettableRoot, owner.windowEnd)
		displaced := t.records.Get(owner.windowEnd)
		t.removeFromWindow(owner, displaced, displaced.GetNettableAmount())
	}
}

// detachFromPair undoes attachToPair for an obligation that had nettableBefore.
func (t *obligationTable) detachFromPair(owner *Pair, index int32, nettableBefore int64) {
	if nettableBefore == 0 {
		t.removeFromTree(&owner.otherRoot, index)
		return
	}
	if removed := t.records.Get(index); t.isInWindow(owner, removed) {
		t.removeFromWindow(owner, removed, nettableBefore)
	} else if owner.windowEnd == index {
		owner.windowEnd = t.findNext(owner.nettableRoot, index)
	}
	t.removeFromTree(&owner.nettableRoot, index)
	t.fillWindow(owner)
}

// updatePair follows a change of an obligation that had nettableBefore and stays open.
func (t *obligationTable) updatePair(owner *Pair, index int32, nettableBefore int64) {
	changed := t.records.Get(index)
	switch amount := changed.GetNettableAmount(); {
	case amount == nettableBefore:
	case amount == 0 || nettableBefore == 0:
		t.detachFromPair(owner, index, nettableBefore)
		t.attachToPair(owner, index)
	case t.isInWindow(owner, changed):
		owner.windowAmount.Add(amount - nettableBefore)
	}
}

// RaiseWindowLimit lets a window hold swap.MaxPairAllocations obligations. It returns the parties of the pairs whose
// windows were full, in ascending order. The caller passes each to Partition.ExtendWindow before any other change.
func (t *Table) RaiseWindowLimit() (fullPairs [][SideCount]int32) {
	pairs := t.CapturePairs()
	defer pairs.ReleaseViews()
	for source := range pairs.ListNettable() {
		if source.windowEnd != compact.None {
			fullPairs = append(fullPairs, source.accounts)
		}
	}
	for number := range t.partitions {
		t.partitions[number].obligations.hasLargeWindows = true
	}
	slices.SortFunc(fullPairs, compareParties)
	return fullPairs
}

func compareParties(left, right [SideCount]int32) int {
	return cmp.Or(cmp.Compare(left[SideDebtor], right[SideDebtor]), cmp.Compare(left[SideCreditor], right[SideCreditor]))
}

// ExtendWindow fills a window that was full, and adds a record without an action to the output for its change.
func (d *Partition) ExtendWindow(parties [SideCount]int32) {
	owner := d.modifyPair(d.FindPair(parties[SideDebtor], parties[SideCreditor]))
	first, nettableBefore := d.obligations.records.Get(owner.windowEnd), owner.GetNettableAmount()
	d.obligations.fillWindow(owner)
	d.addChange(first, &Change{}, owner.GetNettableAmount()-nettableBefore)
}
