package graph

import (
	"math"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
)

// maxTotalCapacity keeps every sum of flows within an int64.
const maxTotalCapacity = math.MaxInt64 / 2

// ComputeCirculation returns the amount to clear on each of problem.Edges that
// maximises the total, such that each participant pays as much as it receives
// and no account pays out more than its cash plus its receipts. Cycle length is
// not restricted, so the total is an upper bound for any sequence of cycles.
//
// If the cyclic debts sum to more than 2^62, or the solver exceeds its work
// limit, isExact is false and the result is the capacity of every edge that lies
// on a cycle, which is still an upper bound.
//
// The debt that stays open must carry each participant's net position from net
// debtors to net creditors. Clearing the most therefore means routing those
// positions over the fewest hops: a minimum-cost flow with cost 1 on each edge.
func ComputeCirculation(problem *Problem) (amounts []int64, isExact bool) {
	return computeAmounts(problem, 0)
}

// computeAmounts is ComputeCirculation, except that it stops once the accounts
// are in balance to within tolerance, a share of the cyclic debts.
func computeAmounts(problem *Problem, tolerance float64) (amounts []int64, isSolved bool) {
	found := findComponents(problem.ParticipantCount, problem.Edges)
	amounts = make([]int64, len(problem.Edges))
	var total int64
	for index, edge := range problem.Edges {
		if found.isCyclic(edge) {
			amounts[index] = edge.Capacity
			total += min(edge.Capacity, maxTotalCapacity-total)
		}
	}
	if total == maxTotalCapacity {
		return amounts, false
	}
	nodes := assignAccountNodes(problem, amounts)
	flow := newFlowGraph(nodes.count, func(addArc func(flowArcSpec)) {
		for index, edge := range problem.Edges {
			if amounts[index] > 0 {
				payer, payee := nodes.getNode(edge.GetPayerAccount()), nodes.getNode(edge.GetPayeeAccount())
				addArc(flowArcSpec{
					id: int32(index), tail: payer, head: payee, capacity: amounts[index], cost: 1,
					supply: amounts[index],
				})
			}
		}
		// An account may pay up to its cash more than it receives, and may receive any amount more than it pays.
		for _, account := range nodes.constrained {
			node, hub := nodes.getNode(account), nodes.byParticipant[account.Participant]
			addArc(flowArcSpec{
				id: compact.None, tail: node, head: hub, capacity: problem.Cash[problem.GetAccountIndex(account)],
			})
			addArc(flowArcSpec{id: compact.None, tail: hub, head: node, capacity: total})
		}
	})
	if !flow.routeExcess(int64(tolerance * float64(total))) {
		return amounts, false
	}
	flow.copyResiduals(amounts)
	return amounts, true
}

// ComputeBound returns the total of ComputeCirculation.
func ComputeBound(problem *Problem) (total money.Total, isExact bool) {
	amounts, isExact := ComputeCirculation(problem)
	for _, amount := range amounts {
		total.Add(amount)
	}
	return total, isExact
}

// accountNodes maps accounts to flow nodes. An account whose cash covers all
// its debts constrains nothing and shares its participant's node. The nodes of
// one participant are consecutive, because most paths pass through several of them.
type accountNodes struct {
	problem       *Problem
	count         int
	byParticipant []int32
	// byAccount is indexed like Problem.Cash.
	byAccount   []int32
	constrained []Account
}

func assignAccountNodes(problem *Problem, amounts []int64) accountNodes {
	nodes := accountNodes{
		problem:       problem,
		byParticipant: make([]int32, problem.ParticipantCount),
		byAccount:     make([]int32, len(problem.Cash)),
	}
	debts := make([]int64, len(problem.Cash))
	if problem.Cash != nil {
		for index, edge := range problem.Edges {
			debts[problem.GetAccountIndex(edge.GetPayerAccount())] += amounts[index]
		}
	}
	for participant := range int32(problem.ParticipantCount) {
		nodes.byParticipant[participant] = int32(nodes.count)
		nodes.count++
		for ledger := 0; ledger < problem.LedgerCount && problem.Cash != nil; ledger++ {
			account := Account{participant, Ledger(ledger)}
			index := problem.GetAccountIndex(account)
			nodes.byAccount[index] = nodes.byParticipant[participant]
			if debts[index] > problem.Cash[index] {
				nodes.byAccount[index] = int32(nodes.count)
				nodes.count++
				nodes.constrained = append(nodes.constrained, account)
			}
		}
	}
	return nodes
}

func (a *accountNodes) getNode(account Account) int32 {
	if len(a.constrained) == 0 {
		return account.Participant
	}
	return a.byAccount[a.problem.GetAccountIndex(account)]
}
