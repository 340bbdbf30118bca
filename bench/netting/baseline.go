package main

import (
	"math"
	"slices"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/netting/graph"
)

// buildProblem returns the day as a graph with one edge for each debt, in posting order.
func buildProblem(loaded *day, config finder.Config) *graph.Problem {
	problem := &graph.Problem{
		ParticipantCount: loaded.names.GetCount(), LedgerCount: len(config.Ledgers), SetOff: config.SetOff,
		Cash: slices.Clone(loaded.balances),
	}
	for _, debt := range loaded.postings {
		problem.Edges = append(problem.Edges,
			graph.Edge{Debtor: debt.debtor, Creditor: debt.creditor, Ledger: debt.ledger, Capacity: debt.amount})
	}
	return problem
}

// netShortestCycles is the baseline: after each posting, it settles the shortest
// fundable cycle through that debt until there is none.
func netShortestCycles(problem *graph.Problem) *measurement {
	result := &measurement{}
	network := problem.NewNetwork()
	searcher := graph.NewSearcher(network)
	for _, edge := range problem.Edges {
		query := graph.Query{
			Payer: edge.GetPayerAccount(), Edge: network.AddEdge(edge), Ledgers: graph.AllLedgers, MinAmount: 1,
			ScanLimit: math.MaxInt,
		}
		for network.GetEdge(query.Edge).Capacity > 0 {
			found := searcher.FindCycle(query)
			if found.Outcome != graph.OutcomeFound {
				break
			}
			cycle, amount := found.Cycle, found.Amount
			network.PayCycle(&cycle, amount, func(payee graph.Account) {
				network.SetCash(payee, network.GetCash(payee)+amount)
			})
			result.cycleCount++
			for _, index := range cycle.GetEdges() {
				result.legCount++
				result.value += float64(amount)
				if network.GetEdge(index).Capacity == 0 {
					result.dischargedCount++
				}
			}
		}
	}
	return result
}
