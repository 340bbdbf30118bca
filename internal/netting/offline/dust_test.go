package offline_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/offline"
)

// findCoveredEdge returns an edge that lies on a cycle whose payers all have the cash for that edge.
func findCoveredEdge(problem graph.Problem) (edge graph.Edge, isFound bool) {
	balances := problem.Cash
	for index, edge := range problem.Edges {
		problem.Cash = slices.Clone(balances)
		for accountIndex, balance := range balances {
			if balance < edge.Capacity {
				problem.Cash[accountIndex] = 0
			}
		}
		network := problem.NewNetwork()
		for _, added := range problem.Edges {
			network.AddEdge(added)
		}
		query := graph.Query{Payer: edge.GetPayerAccount(), Edge: int32(index), Ledgers: graph.AllLedgers,
			MinAmount: 1, ScanLimit: graph.MaxScanLimit}
		if graph.NewSearcher(network).FindCycle(query).Outcome == graph.OutcomeFound {
			return edge, true
		}
	}
	return graph.Edge{}, false
}

func TestDustRuleLeavesNoCycleThatCashCovers(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		book := offline.NewBook(offline.Config{Currencies: []string{"USD", "USD", "USD"}, SetOff: seed%2 > 0})
		participantCount := 4 + random.IntN(8)
		for index := range 4 * participantCount {
			debtor := random.IntN(participantCount)
			creditor := (debtor + 1 + random.IntN(participantCount-1)) % participantCount
			book.AddObligation(1+random.Uint32N(3), fmt.Sprint(index), fmt.Sprint(debtor), fmt.Sprint(creditor),
				1+random.Int64N([]int64{100, 1e9}[random.IntN(2)]))
			book.SetBalance(1+random.Uint32N(3), fmt.Sprint(debtor), random.Int64N(2)*random.Int64N(200))
		}
		planAmounts(t, book)
		problem := book.BuildProblem(1)
		if edge, isFound := findCoveredEdge(*problem); isFound || slices.Min(problem.Cash) < 0 {
			t.Fatalf("seed=%d: edge=%+v is on a covered cycle, or one of balances=%v is negative",
				seed, edge, problem.Cash)
		}
	}
}
