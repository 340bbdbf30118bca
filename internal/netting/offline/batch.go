package offline

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/packing"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// The packing solver runs if more than this share of the circulation is left in
	// cycles that are too long. On a large, dense graph it would take minutes for 1%.
	maxSmallUncutShare = 0.01
	maxLargeUncutShare = 0.03
	// It ignores cash, so it does not run if cash falls short of the debts by more than maxShortfallShare.
	maxShortfallShare  = 0.05
	prefetchCycleCount = 32
)

// GetHopLimitedBound returns a bound on what cycles of at most swap.MaxHops hops
// could clear in currency with unlimited cash, if Plan has computed one.
func (b *Book) GetHopLimitedBound(currency string) (bound money.Total, isKnown bool) {
	bound, isKnown = b.hopLimitedBounds[currency]
	return bound, isKnown
}

// settleBatch plans all debts of currency together, and settles that plan.
func (p *planner) settleBatch(ctx context.Context, currency string) error {
	var problem *graph.Problem
	problem, p.pairIndexes = p.book.buildProblem(currency)
	isCashAmple := computeShortfallShare(problem) <= maxShortfallShare
	cycles, uncutValue, err := cutCirculation(ctx, problem, p.book.config.WorkerCount)
	if err != nil {
		return err
	}
	value, maxUncutShare := packing.SumValue(cycles), maxSmallUncutShare
	if len(p.pairIndexes) >= graph.MinLargeEdgeCount {
		maxUncutShare = maxLargeUncutShare
	}
	if isCashAmple && uncutValue > maxUncutShare*(value+uncutValue) {
		sufficientValue := (1 - maxSmallUncutShare) * (value + uncutValue)
		problem, _ = p.book.buildProblem(currency)
		solution := packing.Solve(ctx, problem, cycles, sufficientValue, p.book.config.WorkerCount)
		// The bound of a problem that caps a pair does not hold for the book.
		isCapped := func(edge graph.Edge) bool { return edge.Capacity == swap.MaxAmount }
		if solution.HasBound && !slices.ContainsFunc(problem.Edges, isCapped) {
			p.book.hopLimitedBounds[currency] = solution.Bound
		}
		if funded := limitToCash(problem, solution.Cycles); packing.SumValue(funded) > value {
			cycles = funded
		}
	}
	for batch := range slices.Chunk(cycles, prefetchCycleCount) {
		if ctx.Err() != nil {
			break
		}
		p.prefetchCycles(batch)
		for index := range batch {
			p.settleCycle(&batch[index].Cycle, batch[index].Amount)
		}
	}
	return ctx.Err()
}

// cutCirculation returns as soon as ctx ends, although graph.CutCirculation continues.
func cutCirculation(
	ctx context.Context, problem *graph.Problem, workerCount int,
) ([]graph.PlannedCycle, float64, error) {
	var parts [][]graph.PlannedCycle
	uncutValues := make(chan float64, 1)
	go func() {
		uncutValues <- graph.CutCirculation(problem, workerCount, func(part []graph.PlannedCycle) {
			parts = append(parts, part)
		})
	}()
	select {
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	case uncutValue := <-uncutValues:
		return slices.Concat(parts...), uncutValue, nil
	}
}

// computeShortfallShare returns the share of the debts that exceeds the cash of their accounts.
func computeShortfallShare(problem *graph.Problem) float64 {
	cash := slices.Clone(problem.Cash)
	var shortfall, total float64
	for _, edge := range problem.Edges {
		remaining := &cash[problem.GetAccountIndex(edge.GetPayerAccount())]
		paid := min(*remaining, edge.Capacity)
		*remaining -= paid
		shortfall, total = shortfall+float64(edge.Capacity-paid), total+float64(edge.Capacity)
	}
	return shortfall / max(total, 1)
}

// limitToCash lowers each amount to the cash that the cycles before it leave. It consumes problem and cycles.
func limitToCash(problem *graph.Problem, cycles []graph.PlannedCycle) []graph.PlannedCycle {
	network := problem.NewNetwork()
	for _, edge := range problem.Edges {
		network.AddEdge(edge)
	}
	for index := range cycles {
		planned := &cycles[index]
		_, cashLimit := network.GetLimits(&planned.Cycle)
		planned.Amount = min(planned.Amount, cashLimit)
		network.PayCycle(&planned.Cycle, planned.Amount, func(payee graph.Account) {
			network.SetCash(payee, network.GetCash(payee)+planned.Amount)
		})
	}
	return cycles
}
