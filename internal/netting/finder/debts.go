package finder

import (
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// A debt's key has 29 bits for each participant and these for the ledger.
const ledgerBitCount = 6

// debt identifies everything that one participant owes another on one ledger. Its amount
// is what new cycles may take. It is negative if a cycle in flight has become stale.
//
// A debt with a positive amount is in the graph, unless it waits for the netting window.
type debt struct {
	pairgraph.Pair
	ledger graph.Ledger
}

func (d debt) getKey() uint64 {
	return (uint64(d.Debtor)<<29|uint64(d.Creditor))<<ledgerBitCount | uint64(d.ledger)
}

func (d debt) getPayer() graph.Account {
	return graph.Account{Participant: d.Debtor, Ledger: d.ledger}
}

func (f *Finder) getDebtAmount(owed debt) int64 {
	if amount := f.debts.Find(owed.getKey()); amount != nil {
		return max(*amount, 0)
	}
	return 0
}

// changeDebt adds to the amount of a debt, and reports whether that has made it
// positive. The caller publishes the payer's account.
func (f *Finder) changeDebt(changed debt, change int64) (isOpened bool) {
	if change == 0 {
		return false
	}
	amount := f.debts.Find(changed.getKey())
	if amount == nil {
		amount = f.debts.Insert(changed.getKey())
	}
	before, after := max(*amount, 0), max(*amount+change, 0)
	*amount += change
	if *amount == 0 {
		f.debts.Remove(changed.getKey())
	}
	f.getAccount(changed.getPayer()).addOwed(after - before)
	if before > 0 && after == 0 {
		f.graph.RemoveLedger(changed.Pair, changed.ledger)
	}
	return before == 0 && after > 0
}
