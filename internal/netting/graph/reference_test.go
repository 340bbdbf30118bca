package graph_test

import (
	"math/rand/v2"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// drawProblem returns a random graph. About half of its accounts have no cash.
func drawProblem(random *rand.Rand, participantCount, edgeCount int, maxAmount int64) *graph.Problem {
	problem := &graph.Problem{
		ParticipantCount: participantCount,
		LedgerCount:      1 + random.IntN(3),
		SetOff:           random.IntN(4) > 0,
	}
	for range edgeCount {
		debtor := random.IntN(participantCount)
		problem.Edges = append(problem.Edges, graph.Edge{
			Debtor: int32(debtor), Creditor: int32((debtor + 1 + random.IntN(participantCount-1)) % participantCount),
			Ledger: graph.Ledger(random.IntN(problem.LedgerCount)), Capacity: 1 + random.Int64N(maxAmount),
		})
	}
	fundedShare := random.Float64()
	for range participantCount * problem.LedgerCount {
		var cash int64
		if random.Float64() < fundedShare {
			cash = 1 + random.Int64N(2*maxAmount)
		}
		problem.Cash = append(problem.Cash, cash)
	}
	return problem
}

func cloneProblem(problem *graph.Problem) *graph.Problem {
	clone := *problem
	clone.Edges, clone.Cash = slices.Clone(problem.Edges), slices.Clone(problem.Cash)
	return &clone
}

func getCash(problem *graph.Problem, account graph.Account) *int64 {
	return &problem.Cash[int(account.Participant)*problem.LedgerCount+int(account.Ledger)]
}

// buildNetwork returns a network with the same indexes as problem.
func buildNetwork(problem *graph.Problem) *graph.Network {
	network := cloneProblem(problem).NewNetwork()
	for _, edge := range problem.Edges {
		network.AddEdge(edge)
	}
	return network
}

// listCycles returns, by brute force, every simple cycle of any length that starts with the edge first.
func listCycles(problem *graph.Problem, first int32) [][]int32 {
	var cycles [][]int32
	var extendPath func(path []int32)
	extendPath = func(path []int32) {
		payee := problem.Edges[path[len(path)-1]].Creditor
		if payee == problem.Edges[first].Debtor {
			cycles = append(cycles, slices.Clone(path))
			return
		}
		if slices.ContainsFunc(path, func(index int32) bool { return problem.Edges[index].Debtor == payee }) {
			return
		}
		for index, edge := range problem.Edges {
			if edge.Debtor == payee && edge.Capacity > 0 {
				extendPath(append(path, int32(index)))
			}
		}
	}
	if problem.Edges[first].Capacity > 0 {
		extendPath([]int32{first})
	}
	return cycles
}

func isSetOff(problem *graph.Problem, cycle []int32, hopIndex int) bool {
	previous := cycle[(hopIndex+len(cycle)-1)%len(cycle)]
	return problem.SetOff && problem.Edges[previous].Ledger == problem.Edges[cycle[hopIndex%len(cycle)]].Ledger
}

// canCarry reports whether cycle is short enough, and has the debts and the cash, for amount.
func canCarry(problem *graph.Problem, cycle []int32, amount int64) bool {
	for hopIndex, index := range cycle {
		edge := problem.Edges[index]
		if edge.Capacity < amount ||
			!isSetOff(problem, cycle, hopIndex) && *getCash(problem, edge.GetPayerAccount()) < amount {
			return false
		}
	}
	return len(cycle) <= swap.MaxHops
}

func containsCycle(cycles [][]int32, cycle []int32) bool {
	return slices.ContainsFunc(cycles, func(candidate []int32) bool { return slices.Equal(candidate, cycle) })
}

// isFeasible reports whether amounts is a circulation that overdraws no account.
func isFeasible(problem *graph.Problem, amounts []int64) bool {
	positions, rest := make([]int64, problem.ParticipantCount), cloneProblem(problem)
	for index, edge := range problem.Edges {
		if amounts[index] < 0 || amounts[index] > edge.Capacity {
			return false
		}
		positions[edge.Debtor] -= amounts[index]
		positions[edge.Creditor] += amounts[index]
		if rest.Cash != nil {
			*getCash(rest, edge.GetPayerAccount()) -= amounts[index]
			*getCash(rest, edge.GetPayeeAccount()) += amounts[index]
		}
	}
	return !slices.ContainsFunc(positions, func(position int64) bool { return position != 0 }) &&
		!slices.ContainsFunc(rest.Cash, func(cash int64) bool { return cash < 0 })
}

// findBestTotal tries every amount on each edge after those that amounts already holds.
func findBestTotal(problem *graph.Problem, amounts []int64) int64 {
	if len(amounts) == len(problem.Edges) {
		if !isFeasible(problem, amounts) {
			return 0
		}
		return sumAmounts(amounts)
	}
	var best int64
	for amount := range problem.Edges[len(amounts)].Capacity + 1 {
		best = max(best, findBestTotal(problem, append(amounts, amount)))
	}
	return best
}

func sumAmounts(amounts []int64) (total int64) {
	for _, amount := range amounts {
		total += amount
	}
	return total
}
