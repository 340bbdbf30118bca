package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// The sides of a pair.
const (
	sideDebtor = iota
	sideCreditor
	sideCount
)

// pair holds the open obligations of one debtor to one creditor, in two trees.
// Its window is the oldest swap.MaxAllocations of those with a nettable amount:
// what one leg can pay.
type pair struct {
	// windowAmount is the sum of the nettable amounts in the window.
	windowAmount money.Total
	// pending is the sum of the obligations' pending amounts. It only selects the reason of a refusal, so it may wrap.
	pending  uint64
	accounts [sideCount]int32
	// nettableRoot is the tree of the obligations with a nettable amount, and otherRoot that of the rest.
	nettableRoot, otherRoot int32
	nettableCount           int32
	// windowEnd is the oldest obligation of the nettable tree that is not in the window, or compact.None.
	windowEnd int32
	// links join the partition's pairs that have the same account on a side.
	links [sideCount]pairLinks
}

type pairLinks struct{ previous, next int32 }

// pairListHead starts such a list. The zero value is empty.
type pairListHead struct{ firstPlusOne int32 }

func (h *pairListHead) getFirst() int32 { return h.firstPlusOne - 1 }

func (h *pairListHead) setFirst(index int32) { h.firstPlusOne = index + 1 }

// getPairList takes a debtor only if that belongs to the partition.
func (d *debtPartition) getPairList(number int32, side int) *pairListHead {
	if side == sideDebtor {
		return &d.getDebtor(number).pairs
	}
	return d.creditors.Extend(number)
}

// getNettableAmount returns the largest amount that one pair leg can have.
func (p *pair) getNettableAmount() int64 { return p.windowAmount.GetCapped(swap.MaxAmount) }

// isRemoved is true for a free slot, because an account has no debt to itself.
func (p *pair) isRemoved() bool { return p.accounts[sideDebtor] == p.accounts[sideCreditor] }

func (p *pair) isEmpty() bool { return p.nettableRoot == compact.None && p.otherRoot == compact.None }

// pairTable holds each pair of one partition that has an open obligation.
type pairTable struct {
	records compact.SharedSlab[pair]
	index   compact.ShardedIndex
}

func hashPair(parties [sideCount]int32) uint64 {
	return compact.HashPair(uint64(parties[sideDebtor]), uint64(parties[sideCreditor]))
}

// findIndex returns the index of a pair, or compact.None.
func (t *pairTable) findIndex(debtor, creditor int32) int32 {
	for index := range t.index.Find(hashPair([sideCount]int32{debtor, creditor})) {
		if found := &t.records.Get(index).accounts; found[sideDebtor] == debtor && found[sideCreditor] == creditor {
			return index
		}
	}
	return compact.None
}

// getPair returns a pair for reading and writing, until the current entry ends.
func (d *debtPartition) getPair(index int32) *pair { return d.pairs.records.Modify(index) }

// openPair returns the index of a pair, which it creates if needed.
func (d *debtPartition) openPair(debtor, creditor int32) int32 {
	if index := d.pairs.findIndex(debtor, creditor); index != compact.None {
		return index
	}
	index, added := d.pairs.records.Allocate()
	added.accounts[sideDebtor], added.accounts[sideCreditor] = debtor, creditor
	added.nettableRoot, added.otherRoot, added.windowEnd = compact.None, compact.None, compact.None
	d.pairs.index.Insert(hashPair([sideCount]int32{debtor, creditor}), index)
	for side, number := range [sideCount]int32{debtor, creditor} {
		list := d.getPairList(number, side)
		added.links[side] = pairLinks{previous: compact.None, next: list.getFirst()}
		if list.getFirst() != compact.None {
			d.getPair(list.getFirst()).links[side].previous = index
		}
		list.setFirst(index)
	}
	return index
}

func (d *debtPartition) removePairIfEmpty(index int32) {
	removed := d.getPair(index)
	if removed.isRemoved() || !removed.isEmpty() {
		return
	}
	for side, links := range removed.links {
		if links.previous == compact.None {
			d.getPairList(removed.accounts[side], side).setFirst(links.next)
		} else {
			d.getPair(links.previous).links[side].next = links.next
		}
		if links.next != compact.None {
			d.getPair(links.next).links[side].previous = links.previous
		}
	}
	d.pairs.index.Remove(hashPair(removed.accounts), index)
	d.pairs.records.Remove(index)
}

func (t *obligationTable) isInWindow(owner *pair, member *obligation) bool {
	return owner.windowEnd == compact.None || member.sequence < t.records.Get(owner.windowEnd).sequence
}

// attachToPair puts an open obligation in the tree that suits its nettable amount.
func (t *obligationTable) attachToPair(owner *pair, index int32) {
	added := t.records.Get(index)
	amount, isInWindow := added.getNettableAmount(), t.isInWindow(owner, added)
	if amount == 0 {
		t.insertIntoTree(&owner.otherRoot, index)
		return
	}
	t.insertIntoTree(&owner.nettableRoot, index)
	owner.nettableCount++
	if !isInWindow {
		return
	}
	owner.windowAmount.Add(amount)
	if owner.nettableCount > swap.MaxAllocations {
		owner.windowEnd = t.findPrevious(owner.nettableRoot, owner.windowEnd)
		owner.windowAmount.Add(-t.records.Get(owner.windowEnd).getNettableAmount())
	}
}

// detachFromPair undoes attachToPair for an obligation that had nettableBefore.
func (t *obligationTable) detachFromPair(owner *pair, index int32, nettableBefore int64) {
	if nettableBefore == 0 {
		t.removeFromTree(&owner.otherRoot, index)
		return
	}
	isInWindow := t.isInWindow(owner, t.records.Get(index))
	if isInWindow {
		owner.windowAmount.Add(-nettableBefore)
	}
	if owner.windowEnd != compact.None && (isInWindow || owner.windowEnd == index) {
		if isInWindow {
			owner.windowAmount.Add(t.records.Get(owner.windowEnd).getNettableAmount())
		}
		owner.windowEnd = t.findNext(owner.nettableRoot, owner.windowEnd)
	}
	t.removeFromTree(&owner.nettableRoot, index)
	owner.nettableCount--
}

// updatePair follows a change of an obligation that had nettableBefore and stays open.
func (t *obligationTable) updatePair(owner *pair, index int32, nettableBefore int64) {
	changed := t.records.Get(index)
	switch amount := changed.getNettableAmount(); {
	case amount == nettableBefore:
	case amount == 0 || nettableBefore == 0:
		t.detachFromPair(owner, index, nettableBefore)
		t.attachToPair(owner, index)
	case t.isInWindow(owner, changed):
		owner.windowAmount.Add(amount - nettableBefore)
	}
}

// pairView is the pairs of a debtTable as they were between two entries.
type pairView [partitionCount]*compact.View[pair]

func (t *debtTable) capturePairs() (view pairView) {
	for number := range view {
		view[number] = t.partitions[number].pairs.records.Capture()
	}
	return view
}

func (v pairView) releaseViews() {
	for _, partition := range v {
		partition.Release()
	}
}
