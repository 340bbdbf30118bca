package offline

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// planner nets the debts of one currency.
type planner struct {
	book       *Book
	visitCycle func(*SettledCycle)
	settled    SettledCycle
	prefetcher compact.Prefetcher
	// pairIndexes maps the edges of the current problem to Book.pairs.
	pairIndexes []int32

	// network holds what the batch plan has left. Every fundable cycle
	// in it contains the edge or the account of one of queries.
	network *graph.Network
	queries graph.SizeQueue[graph.Query]
	dust    map[graph.Account]graph.DustRecord
	// hasPaidDust tells, for each edge, that a dust cycle has paid it.
	hasPaidDust []bool
}

// Plan settles cycles until no fundable one is left, and passes each to
// visitCycle, which must not retain it. It fails only if ctx ends.
func (b *Book) Plan(ctx context.Context, visitCycle func(*SettledCycle)) error {
	b.pairsByParties = compact.HashIndex{}
	for index, currency := range b.config.Currencies {
		if slices.Index(b.config.Currencies, currency) < index {
			continue
		}
		p := &planner{book: b, visitCycle: visitCycle, dust: map[graph.Account]graph.DustRecord{}}
		if err := p.settleBatch(ctx, currency); err != nil {
			return err
		}
		if err := p.settleRemainder(ctx, currency); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) getPair(edge int32) *pair {
	return p.book.pairs.Get(p.pairIndexes[edge])
}

// settleRemainder settles the shortest cycle through each edge that can still have one, largest edge first.
func (p *planner) settleRemainder(ctx context.Context, currency string) error {
	var problem *graph.Problem
	problem, p.pairIndexes = p.book.buildProblem(currency)
	feedbackEdges := graph.FindFeedbackEdges(problem)
	if len(feedbackEdges) == 0 {
		return nil
	}
	p.network, p.hasPaidDust = problem.NewNetwork(), make([]bool, len(problem.Edges))
	for _, edge := range problem.Edges {
		p.network.AddEdge(edge)
	}
	for _, index := range feedbackEdges {
		p.queueSearch(problem.Edges[index].GetPayerAccount(), index)
	}
	pool := graph.NewPool(p.network, p.book.config.WorkerCount)
	// Dust cycles go last, because one can take the restricted balance that covers a larger cycle.
	for _, allowsDust := range []bool{false, true} {
		for hasSettled := true; hasSettled; hasSettled = p.settleSmallDebts(ctx, allowsDust) {
			p.runSearches(ctx, pool)
		}
	}
	return ctx.Err()
}

func (p *planner) runSearches(ctx context.Context, pool *graph.Pool) {
	for p.queries.GetLength() > 0 && ctx.Err() == nil {
		queries := slices.DeleteFunc(p.queries.PopBatch(pool.GetBatchSize()), func(query graph.Query) bool {
			return query.Edge != compact.None && p.network.GetEdge(query.Edge).Capacity == 0
		})
		for index, result := range pool.FindCycles(queries) {
			if result.Outcome != graph.OutcomeFound {
				continue
			}
			if p.network.IsCurrent(&result) {
				p.settleFoundCycle(&result.Cycle)
			}
			p.queueSearch(queries[index].Payer, queries[index].Edge)
		}
	}
}

// queueSearch schedules a search through edge or, if that is compact.None, through any edge that payer pays.
func (p *planner) queueSearch(payer graph.Account, edge int32) {
	amount := p.network.GetCash(payer)
	if edge != compact.None {
		amount = p.network.GetEdge(edge).Capacity
	}
	p.queries.Push(newQuery(payer, edge), amount)
}

func newQuery(payer graph.Account, edge int32) graph.Query {
	return graph.Query{
		Payer:     payer,
		Edge:      edge,
		Ledgers:   graph.AllLedgers,
		MinAmount: 1,
		ScanLimit: graph.MaxScanLimit,
	}
}

func (p *planner) settleFoundCycle(cycle *graph.Cycle) {
	debtLimit, cashLimit := p.network.GetLimits(cycle)
	amount := min(debtLimit, cashLimit)
	p.settleCycle(cycle, amount)
	for hopIndex, index := range cycle.GetEdges() {
		p.hasPaidDust[index] = p.hasPaidDust[index] || graph.IsDust(amount, debtLimit)
		payer := p.network.GetEdge(index).GetPayerAccount()
		if graph.IsDust(amount, debtLimit) && p.network.NeedsCash(cycle, hopIndex) &&
			amount == p.network.GetCash(payer) {
			p.dust[payer] = p.dust[payer].AddCycle(debtLimit)
		}
	}
	for _, index := range cycle.GetEdges() {
		p.network.SetCapacity(index, p.getPair(index).getCapacity())
		p.publishCash(p.network.GetEdge(index).GetPayerAccount())
		p.publishCash(p.network.GetEdge(index).GetPayeeAccount())
	}
}

// publishCash copies a balance to the network, and retries the cycles that waited for it.
func (p *planner) publishCash(account graph.Account) {
	wasEmpty := p.network.GetCash(account) == 0
	p.network.SetCash(account, p.dust[account].LimitCash(*p.book.getBalance(account)))
	if wasEmpty && p.network.GetCash(account) > 0 {
		p.queueSearch(account, compact.None)
	}
}
