package main

import (
	"math"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/netting/graph"
)

// buildProblem returns the day as a graph with one edge for each debt, in posting order.
func buildProblem(loaded *day, config finder.Config) *graph.Problem {
	problem := &graph.Problem{LedgerCount: len(config.Ledgers), SetOff: config.SetOff}
	indexes := map[string]int32{}
	intern := func(name string) int32 {
		if _, found := indexes[name]; !found {
			indexes[name] = int32(problem.ParticipantCount)
			problem.ParticipantCount++
			problem.Cash = append(problem.Cash, make([]int64, problem.LedgerCount)...)
		}
		return indexes[name]
	}
	for _, debt := range loaded.debts {
		problem.Edges = append(problem.Edges, graph.Edge{
			Debtor: intern(debt.Debtor), Creditor: intern(debt.Creditor), Ledger: graph.Ledger(debt.Ledger - 1), Capacity: debt.Amount,
		})
	}
	for _, account := range loaded.accounts {
		index := int(intern(account.Participant))*problem.LedgerCount + int(account.Ledger-1)
		problem.Cash[index] = account.Balance
	}
	return problem
}

// netShortestCycles is the baseline: after each posting, it settles the shortest
// fundable cycle through that debt until there is none.
func netShortestCycles(problem *graph.Problem) *measurement {
	result, startTime := &measurement{}, time.Now()
	network := problem.NewNetwork()
	searcher := graph.NewSearcher(network)
	for _, edge := range problem.Edges {
		query := graph.Query{
			Payer: edge.GetPayerAccount(), Edge: network.AddEdge(edge), Ledgers: graph.AllLedgers, MinAmount: 1, ScanLimit: math.MaxInt,
		}
		for network.GetEdge(query.Edge).Capacity > 0 {
			found := searcher.FindCycle(query)
			if found.Outcome != graph.OutcomeFound {
				break
			}
			cycle, amount := found.Cycle, found.Amount
			network.PayCycle(&cycle, amount, func(payee graph.Account) { network.SetCash(payee, network.GetCash(payee)+amount) })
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
	result.duration = time.Since(startTime)
	return result
}
