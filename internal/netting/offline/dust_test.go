package offline_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/offline"
	"github.com/cervane/cervane/test/longtest"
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
	longtest.SkipIfShort(t)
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

// The cash of "a" first circulates through the cycles of two hops, which are shorter than the one through "b".
func TestCashBelowTheDustRatioTakesANewCycle(t *testing.T) {
	book := offline.NewBook(offline.Config{Currencies: []string{"USD"}})
	for index, parties := range [][2]string{{"a", "partner"}, {"partner", "a"}, {"partner", "b"}, {"b", "a"}} {
		book.AddObligation(1, fmt.Sprint(index), parties[0], parties[1], []int64{1e9, 1e8}[index/2])
		book.SetBalance(1, parties[0], 1e9)
	}
	book.SetBalance(1, "a", 96)
	cycleCount := len(planAmounts(t, book))
	for _, edge := range book.BuildProblem(1).Edges {
		if edge.Capacity%1e8 == 0 || cycleCount > 100 {
			t.Errorf("edge=%+v after %d cycles, expected a payment within 100 cycles", edge, cycleCount)
		}
	}
}

func TestDustRuleLeavesNoFundableCycleOfAnUnpaidDebt(t *testing.T) {
	const amount, participantCount = 1e9, 6
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		book := offline.NewBook(offline.Config{Currencies: []string{"USD", "USD"}, SetOff: seed%2 > 0})
		for index := range 4 * participantCount {
			debtor := random.IntN(participantCount)
			creditor := (debtor + 1 + random.IntN(participantCount-1)) % participantCount
			book.AddObligation(1+random.Uint32N(2), fmt.Sprint(index), fmt.Sprint(debtor), fmt.Sprint(creditor), amount)
			book.SetBalance(1+random.Uint32N(2), fmt.Sprint(debtor), random.Int64N(200))
		}
		planAmounts(t, book)
		problem := book.BuildProblem(1)
		for index := range problem.Edges {
			// Any positive balance covers a capacity of 1.
			if edge := &problem.Edges[index]; edge.Capacity%amount == 0 {
				edge.Capacity = 1
			}
		}
		if edge, isFound := findCoveredEdge(*problem); isFound {
			t.Fatalf("seed=%d: edge=%+v is on a fundable cycle", seed, edge)
		}
	}
}

// Restricted cash covers two cycles, and the smaller one moves it to a ledger on which it funds nothing.
func TestRestrictedCashTakesTheLargestCoveredCycleFirst(t *testing.T) {
	book := offline.NewBook(offline.Config{Currencies: []string{"USD", "USD", "USD"}})
	for index, debt := range []struct {
		debtor, creditor string
		ledgerID         uint32
		amount           int64
	}{
		{"f10", "f2", 2, 239676875},
		{"f0", "f11", 1, 356985},
		{"f11", "f10", 2, 3051779},
		{"f3", "f10", 3, 268207},
		{"f2", "f11", 1, 2143838},
		{"f8", "f10", 3, 6265795},
		{"f11", "f3", 1, 33943},
		{"f11", "f0", 1, 109187254},
		{"f2", "f4", 2, 12945},
		{"f11", "f2", 1, 55679},
		{"f2", "f8", 1, 2985444},
		{"f4", "f11", 2, 1050988},
	} {
		book.AddObligation(debt.ledgerID, fmt.Sprint(index), debt.debtor, debt.creditor, debt.amount)
	}
	book.SetBalance(1, "f0", 2072)
	book.SetBalance(1, "f2", 41942)
	book.SetBalance(2, "f2", 49)
	book.SetBalance(3, "f3", 61749)
	book.SetBalance(2, "f4", 3504)
	book.SetBalance(3, "f8", 74)
	book.SetBalance(2, "f10", 1245)
	book.SetBalance(2, "f11", 1701)
	sumDebts := func() (sum int64) {
		for _, edge := range book.BuildProblem(1).Edges {
			sum += edge.Capacity
		}
		return sum
	}
	initialSum := sumDebts()
	planAmounts(t, book)
	if cleared := initialSum - sumDebts(); cleared < 157_996 {
		t.Errorf("cleared=%d, expected at least 157996", cleared)
	}
}
