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
	// links join the pairs that have the same account on a side.
	links [sideCount]pairLinks
}

type pairLinks struct{ previous, next int32 }

// getNettableAmount returns the largest amount that one pair leg can have.
func (p *pair) getNettableAmount() int64 { return p.windowAmount.GetCapped(swap.MaxAmount) }

// isRemoved is true for a free slot, because an account has no debt to itself.
func (p *pair) isRemoved() bool { return p.accounts[sideDebtor] == p.accounts[sideCreditor] }

func (p *pair) isEmpty() bool { return p.nettableRoot == compact.None && p.otherRoot == compact.None }

// pairTable holds each pair that has an open obligation.
type pairTable struct {
	records compact.SharedSlab[pair]
	index   compact.ShardedIndex
	// counterpartyLists is nil until a query needs it.
	counterpartyLists *counterpartyCache
}

func hashPair(debtor, creditor int32) uint64 {
	return compact.HashPair(uint64(debtor), uint64(creditor))
}

// findIndex returns the index of a pair, or compact.None.
func (t *pairTable) findIndex(debtor, creditor int32) int32 {
	for index := range t.index.Find(hashPair(debtor, creditor)) {
		if t.records.Get(index).accounts == [sideCount]int32{debtor, creditor} {
			return index
		}
	}
	return compact.None
}

// getPair returns a pair for reading and writing, until the current entry ends.
func (l *Ledger) getPair(index int32) *pair { return l.pairs.records.Modify(index) }

// openPair returns the index of a pair, which it creates if needed.
func (l *Ledger) openPair(debtor, creditor int32) int32 {
	if index := l.pairs.findIndex(debtor, creditor); index != compact.None {
		return index
	}
	index := l.pairs.records.Add(pair{
		accounts:     [sideCount]int32{debtor, creditor},
		nettableRoot: compact.None, otherRoot: compact.None, windowEnd: compact.None,
	})
	l.pairs.index.Insert(hashPair(debtor, creditor), index)
	added := l.getPair(index)
	for side, number := range added.accounts {
		first := &l.getAccount(number).firstPairs[side]
		added.links[side] = pairLinks{previous: compact.None, next: *first}
		if *first != compact.None {
			l.getPair(*first).links[side].previous = index
		}
		*first = index
	}
	return index
}

func (l *Ledger) removePairIfEmpty(index int32) {
	removed := l.getPair(index)
	if removed.isRemoved() || !removed.isEmpty() {
		return
	}
	for side, links := range removed.links {
		if links.previous == compact.None {
			l.getAccount(removed.accounts[side]).firstPairs[side] = links.next
		} else {
			l.getPair(links.previous).links[side].next = links.next
		}
		if links.next != compact.None {
			l.getPair(links.next).links[side].previous = links.previous
		}
	}
	l.pairs.index.Remove(hashPair(removed.accounts[sideDebtor], removed.accounts[sideCreditor]), index)
	l.pairs.records.Remove(index)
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
