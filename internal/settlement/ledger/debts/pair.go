package debts

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// The sides of a pair.
const (
	SideDebtor = iota
	SideCreditor
	SideCount
)

// Pair holds the open obligations of one debtor to one creditor, in two trees.
// Its window is what one leg can pay; see window.go.
type Pair struct {
	// windowAmount is the sum of the nettable amounts in the window.
	windowAmount money.Total
	// pending is the sum of the obligations' pending amounts. It only selects the reason of a refusal, so it may wrap.
	pending  uint64
	accounts [SideCount]int32
	// nettableRoot is the tree of the obligations with a nettable amount, and otherRoot that of the rest.
	nettableRoot, otherRoot int32
	// windowCount obligations are in the window, and windowWeight is the sum of their weights.
	windowCount, windowWeight int16
	// windowEnd is the oldest obligation of the nettable tree that is not in the window, or compact.None.
	windowEnd int32
	// links join the partition's pairs that have the same account on a side.
	links [SideCount]pairLinks
}

type pairLinks struct{ previous, next int32 }

// pairListHead starts such a list. The zero value is empty.
type pairListHead struct{ firstPlusOne int32 }

func (h *pairListHead) getFirst() int32 { return h.firstPlusOne - 1 }

func (h *pairListHead) setFirst(index int32) { h.firstPlusOne = index + 1 }

// getPairList takes a debtor only if that belongs to the partition.
func (d *Partition) getPairList(number int32, side int) *pairListHead {
	if side == SideDebtor {
		return &d.getDebtor(number).pairs
	}
	return d.creditors.Extend(number)
}

// GetNettableAmount returns the largest amount that one pair leg can have.
func (p *Pair) GetNettableAmount() int64 { return p.windowAmount.GetCapped(swap.MaxAmount) }

// isRemoved is true for a free slot, because an account has no debt to itself.
func (p *Pair) isRemoved() bool { return p.accounts[SideDebtor] == p.accounts[SideCreditor] }

// IsEmpty is true from the closing of the last obligation until RemoveClosedObligations.
func (p *Pair) IsEmpty() bool { return p.nettableRoot == compact.None && p.otherRoot == compact.None }

// pairTable holds each pair of one partition that has an open obligation.
type pairTable struct {
	records compact.SharedSlab[Pair]
	index   compact.ShardedIndex
}

// HashPair takes the accounts of a pair, indexed by side.
func HashPair(parties [SideCount]int32) uint64 {
	return compact.HashPair(uint64(parties[SideDebtor]), uint64(parties[SideCreditor]))
}

// findIndex returns the index of a pair, or compact.None.
func (t *pairTable) findIndex(debtor, creditor int32) int32 {
	for index := range t.index.Find(HashPair([SideCount]int32{debtor, creditor})) {
		if found := &t.records.Get(index).accounts; found[SideDebtor] == debtor && found[SideCreditor] == creditor {
			return index
		}
	}
	return compact.None
}

// modifyPair returns a pair for reading and writing, until the current entry ends.
func (d *Partition) modifyPair(index int32) *Pair { return d.pairs.records.Modify(index) }

// openPair returns the index of a pair, which it creates if needed.
func (d *Partition) openPair(debtor, creditor int32) int32 {
	if index := d.pairs.findIndex(debtor, creditor); index != compact.None {
		return index
	}
	index, added := d.pairs.records.Allocate()
	added.accounts[SideDebtor], added.accounts[SideCreditor] = debtor, creditor
	added.nettableRoot, added.otherRoot, added.windowEnd = compact.None, compact.None, compact.None
	d.pairs.index.Insert(HashPair([SideCount]int32{debtor, creditor}), index)
	for side, number := range [SideCount]int32{debtor, creditor} {
		list := d.getPairList(number, side)
		added.links[side] = pairLinks{previous: compact.None, next: list.getFirst()}
		if list.getFirst() != compact.None {
			d.modifyPair(list.getFirst()).links[side].previous = index
		}
		list.setFirst(index)
	}
	return index
}

func (d *Partition) removePairIfEmpty(index int32) {
	removed := d.modifyPair(index)
	if removed.isRemoved() || !removed.IsEmpty() {
		return
	}
	for side, links := range removed.links {
		if links.previous == compact.None {
			d.getPairList(removed.accounts[side], side).setFirst(links.next)
		} else {
			d.modifyPair(links.previous).links[side].next = links.next
		}
		if links.next != compact.None {
			d.modifyPair(links.next).links[side].previous = links.previous
		}
	}
	d.pairs.index.Remove(HashPair(removed.accounts), index)
	d.pairs.records.Remove(index)
}

// PairView is the pairs of a Table as they were between two entries.
type PairView [PartitionCount]*compact.View[Pair]

// CapturePairs copies no record. The caller calls ReleaseViews.
func (t *Table) CapturePairs() (view PairView) {
	for number := range view {
		view[number] = t.partitions[number].pairs.records.Capture()
	}
	return view
}

// ReleaseViews ends the use of v.
func (v PairView) ReleaseViews() {
	for _, partition := range v {
		partition.Release()
	}
}

// FindPair returns the index of a pair that has an obligation, or compact.None.
func (d *Partition) FindPair(debtor, creditor int32) int32 {
	return d.pairs.findIndex(debtor, creditor)
}

// GetPair takes a result of FindPair.
func (d *Partition) GetPair(index int32) *Pair { return d.pairs.records.Get(index) }

// GetPending returns the sum of the pending amounts, modulo 2^64.
func (p *Pair) GetPending() uint64 { return p.pending }

// GetParty returns the account on side.
func (p *Pair) GetParty(side int) int32 { return p.accounts[side] }

// ListPairs yields the pairs of debtor, the newest first. Those that the current entry has emptied may be among them.
func (d *Partition) ListPairs(debtor int32) iter.Seq[*Pair] {
	return func(yield func(*Pair) bool) {
		for index := d.getDebtor(debtor).pairs.getFirst(); index != compact.None && yield(d.GetPair(index)); {
			index = d.GetPair(index).links[SideDebtor].next
		}
	}
}

// FindNextNettable returns the oldest nettable obligation of owner that is newer than the one at index, or
// compact.None. With index = compact.None it returns the oldest.
func (d *Partition) FindNextNettable(owner *Pair, index int32) int32 {
	return d.obligations.findNext(owner.nettableRoot, index)
}

// ListNettable yields the pairs that have a nettable amount, in no fixed order.
func (v PairView) ListNettable() iter.Seq[*Pair] {
	return func(yield func(*Pair) bool) {
		for _, partition := range v {
			for _, source := range partition.ListElements() {
				if source.windowCount > 0 && !yield(source) {
					return
				}
			}
		}
	}
}
