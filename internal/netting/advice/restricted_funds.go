package advice

import (
	"math"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// restrictedScanLimit bounds one call of payRestrictedCycles.
const restrictedScanLimit = 100_000

func (b *Book) showRestrictedFunds(isShown bool) {
	b.showsRestrictedFunds = isShown
	for _, account := range b.restrictedAccounts {
		b.storeAccount(account, b.getAccount(account))
	}
}

// payRestrictedCycles is a last round, which pays the cycles of account that the finder's dust pass would start.
func (r *dryRun) payRestrictedCycles(account graph.Account) {
	if len(r.book.restrictedAccounts) == 0 || !r.canPay(account) {
		return
	}
	r.book.showRestrictedFunds(true)
	defer r.book.showRestrictedFunds(false)
	query := graph.Query{
		Payer: account, Edge: compact.None, Ledgers: r.request.CycleLedgers[account.Ledger], MinAmount: 1,
		ScanLimit: restrictedScanLimit,
	}
	for r.canPay(account) {
		cycle, isFound := r.book.findPermittedCycle(&query)
		if !isFound {
			return
		}
		r.payCycle(&cycle)
	}
}

// findPermittedCycle subtracts its work from query.ScanLimit. Any other cycle lacks an edge of one that the dust rule
// has stopped, so it repeats the search without each of those in turn.
func (b *Book) findPermittedCycle(query *graph.Query) (cycle graph.Cycle, isFound bool) {
	if query.ScanLimit <= 0 {
		return cycle, false
	}
	found := b.searcher.FindCycle(*query)
	query.ScanLimit -= found.ScanCount + hopScanCount
	if isFound = found.Outcome == graph.OutcomeFound; !isFound || b.isPermitted(&found.Cycle) {
		return found.Cycle, isFound
	}
	for _, edge := range found.Cycle.GetEdges() {
		changeCount := len(b.changes)
		b.reduceDebt(edge, b.network.GetEdge(edge).Capacity)
		cycle, isFound = b.findPermittedCycle(query)
		if b.undoChanges(changeCount); isFound {
			break
		}
	}
	return cycle, isFound
}

// isPermitted is the rule of the dust pass: the least restricted funds on cycle are no dust for one of its debts, or
// have not yet paid one of them.
func (b *Book) isPermitted(cycle *graph.Cycle) bool {
	funds := int64(math.MaxInt64)
	for hopIndex, index := range cycle.GetEdges() {
		state := b.getAccount(b.network.GetEdge(index).GetPayerAccount())
		if b.network.NeedsCash(cycle, hopIndex) && state.dust.LimitCash(state.funds) == 0 {
			funds = min(funds, state.restrictedFunds)
		}
	}
	return slices.ContainsFunc(cycle.GetEdges(), func(index int32) bool {
		edge := b.network.GetEdge(index)
		key := graph.Edge{Debtor: edge.Debtor, Creditor: edge.Creditor, Ledger: edge.Ledger}
		return !graph.IsDust(funds, edge.Capacity) || b.usedLengths[key]&(1<<bits.Len64(uint64(funds))) == 0
	})
}
