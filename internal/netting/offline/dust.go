package offline

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
)

// listRestricted returns the accounts whose balances the dust rule withholds, largest first.
func (p *planner) listRestricted() []graph.Account {
	accounts := slices.DeleteFunc(slices.Collect(maps.Keys(p.dust)), func(account graph.Account) bool {
		return *p.book.getBalance(account) == p.network.GetCash(account)
	})
	slices.SortFunc(accounts, func(left, right graph.Account) int {
		return cmp.Or(cmp.Compare(*p.book.getBalance(right), *p.book.getBalance(left)),
			cmp.Compare(left.Participant, right.Participant), cmp.Compare(left.Ledger, right.Ledger))
	})
	return accounts
}

// settleSmallDebts searches through each edge with the restricted balances for which no cycle through that edge is
// dust. If allowsDust, it uses all of them for an edge that no dust cycle has paid. It reports whether it has settled
// a cycle.
func (p *planner) settleSmallDebts(ctx context.Context, allowsDust bool) (hasSettled bool) {
	restricted, edges := p.listRestricted(), make([]int32, len(p.pairIndexes))
	if len(restricted) == 0 {
		return false
	}
	// A capacity only falls during the pass, so a balance that it has released stays sufficient.
	// An element of 0 releases every balance.
	capacities := make([]int64, len(edges))
	for index := range int32(len(edges)) {
		edges[index] = index
		if !allowsDust || p.hasPaidDust[index] {
			capacities[index] = p.network.GetEdge(index).Capacity
		}
	}
	slices.SortStableFunc(edges, func(left, right int32) int { return cmp.Compare(capacities[right], capacities[left]) })
	searcher, releasedCount := graph.NewSearcher(p.network), 0
	for _, index := range edges {
		edge := p.network.GetEdge(index)
		if edge.Capacity == 0 || ctx.Err() != nil {
			continue
		}
		for ; releasedCount < len(restricted); releasedCount++ {
			balance := *p.book.getBalance(restricted[releasedCount])
			if graph.IsDust(balance, capacities[index]) {
				break
			}
			p.network.SetCash(restricted[releasedCount], balance)
		}
		if releasedCount == 0 {
			continue
		}
		if result := searcher.FindCycle(newQuery(edge.GetPayerAccount(), index)); result.Outcome == graph.OutcomeFound {
			p.settleFoundCycle(&result.Cycle)
			hasSettled = true
		}
	}
	for _, account := range restricted[:releasedCount] {
		p.network.SetCash(account, 0)
		p.publishCash(account)
	}
	return hasSettled
}
