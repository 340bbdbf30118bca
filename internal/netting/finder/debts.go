package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// debt identifies everything that one participant owes another on one ledger. Its amount
// is what new cycles may take. It is negative if a cycle in flight has become stale, or while
// it is withheld as rejections.go describes.
//
// A debt with a positive amount is in the graph, unless it waits for the netting window or in a release.
type debt struct {
	pairgraph.Pair
	ledger graph.Ledger
}

func (d debt) getPayer() graph.Account {
	return graph.Account{Participant: d.Debtor, Ledger: d.ledger}
}

func (d debt) getPayee() graph.Account {
	return graph.Account{Participant: d.Creditor, Ledger: d.ledger}
}

// debtTable holds the amounts of each ledger's debts. Goroutines may change different ledgers
// concurrently, or different partitions of pairs.
type debtTable struct {
	amounts []compact.PartitionedMap[int64]
	// keepsZeros leaves a debt that becomes 0 in its table, so that goroutines may change any different debts that exist.
	keepsZeros bool
}

func (t *debtTable) getCount() (count int) {
	for ledger := range t.amounts {
		count += t.amounts[ledger].GetCount()
	}
	return count
}

func (t *debtTable) prefetchAmount(prefetcher *compact.Prefetcher, owed debt) {
	t.amounts[owed.ledger].Prefetch(prefetcher, owed.GetPartition(), owed.GetKey())
}

// addAmount returns the sum, which may be negative. It moves no other debt unless changed is new or becomes 0.
func (t *debtTable) addAmount(changed debt, change int64) int64 {
	amounts, partition, key := &t.amounts[changed.ledger], changed.GetPartition(), changed.GetKey()
	amount := amounts.Find(partition, key)
	if amount == nil {
		amount = amounts.Insert(partition, key)
	}
	sum := *amount + change
	*amount = sum
	if sum == 0 && !t.keepsZeros {
		amounts.Remove(partition, key)
	}
	return sum
}

func (f *Finder) getDebtAmount(owed debt) int64 {
	if amount := f.debts.amounts[owed.ledger].Find(owed.GetPartition(), owed.GetKey()); amount != nil {
		return max(*amount, 0)
	}
	return 0
}

// figureChange is what an event or a hold adds to a debt, and to the account of its debtor.
type figureChange struct {
	debt, free, committed int64
	// owed is added to the account's sum of debts, besides the change of the debt.
	owed int64
}

// addGrant adds the cash of a granted leg or, with a negative amount, of a returned one.
func (c *figureChange) addGrant(cash int64) {
	c.free -= cash
	c.committed += cash
}

// changeFigures applies change to the tables of one ledger, and leaves the graph to the caller.
// It returns the amounts of the debt, or zeros if that does not change.
func (f *Finder) changeFigures(changed debt, change *figureChange) (before, after int64) {
	record := f.getAccount(changed.getPayer())
	record.free += change.free
	record.committed += change.committed
	record.addOwed(change.owed)
	if change.debt != 0 {
		after = f.debts.addAmount(changed, change.debt)
		before = after - change.debt
		record.addOwed(max(after, 0) - max(before, 0))
	}
	return before, after
}

// applyLegChange is changeFigures with its effects on the graph.
func (f *Finder) applyLegChange(paid debt, change figureChange) {
	before, after := f.changeFigures(paid, &change)
	if before > 0 && after <= 0 {
		f.graph.RemoveLedger(paid.Pair, paid.ledger)
	}
	f.publishAccount(paid.getPayer())
	if before <= 0 && after > 0 {
		f.linkDebt(paid, after, false)
	}
}
