package offline_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/offline"
	"github.com/cervane/cervane/internal/settlement/swap"
)

func planAmounts(t *testing.T, book *offline.Book) (amounts []int64) {
	t.Helper()
	if err := book.Plan(
		t.Context(),
		func(cycle *offline.SettledCycle) { amounts = append(amounts, cycle.Amount) },
	); err != nil {
		t.Fatal(err)
	}
	return amounts
}

func TestResultDoesNotDependOnWorkerCount(t *testing.T) {
	var amounts [2][]int64
	for variant, workerCount := range []int{1, 4} {
		random := rand.New(rand.NewPCG(1, 1))
		book := offline.NewBook(offline.Config{Currencies: []string{"USD"}, SetOff: true, WorkerCount: workerCount})
		for index := range 20_000 {
			debtor := random.IntN(2000)
			creditor := (debtor + 1 + random.IntN(1999)) % 2000
			book.AddObligation(1, fmt.Sprint(index), fmt.Sprint(debtor), fmt.Sprint(creditor),
				1+random.Int64N(1_000_000))
		}
		amounts[variant] = planAmounts(t, book)
	}
	if len(amounts[0]) == 0 || !slices.Equal(amounts[0], amounts[1]) {
		t.Errorf("1 worker settled %d cycles and 4 settled %d, expected the same ones",
			len(amounts[0]), len(amounts[1]))
	}
}

func TestLegsRespectAllocationAndAmountLimits(t *testing.T) {
	book := offline.NewBook(offline.Config{Currencies: []string{"USD"}, SetOff: true})
	for index := range 2*swap.MaxAllocations + 1 {
		book.AddObligation(1, fmt.Sprint(index), "a", "b", 1)
	}
	book.AddObligation(1, "large", "b", "a", 1000)
	for index := range 20 {
		book.AddObligation(1, fmt.Sprint(index), "c", "d", swap.MaxAmount)
		book.AddObligation(1, fmt.Sprint(index), "d", "c", swap.MaxAmount)
	}
	expected := append(
		[]int64{1, swap.MaxAllocations, swap.MaxAllocations},
		slices.Repeat([]int64{swap.MaxAmount}, 20)...)
	if actual := slices.Sorted(slices.Values(planAmounts(t, book))); !slices.Equal(actual, expected) {
		t.Errorf("amounts=%v, expected %v", actual, expected)
	}
}

// One minor unit of cash could clear these debts one unit at a time.
func TestCirculatingDustStops(t *testing.T) {
	book := offline.NewBook(offline.Config{Currencies: []string{"USD", "USD"}})
	for _, parties := range [][2]string{{"a", "b"}, {"b", "c"}, {"c", "a"}} {
		book.AddObligation(1, parties[0], parties[0], parties[1], 1e12)
		book.AddObligation(2, parties[0], parties[1], parties[0], 1e12)
	}
	book.SetBalance(1, "a", 1)
	book.SetBalance(2, "b", 1)
	book.SetBalance(2, "c", 1)
	if cycleCount := len(planAmounts(t, book)); cycleCount == 0 || cycleCount > 150 {
		t.Errorf("%d cycles settled, expected 1 to 150", cycleCount)
	}
}

func TestPlanOverdrawsNothingAndLeavesNoFundableCycle(t *testing.T) {
	for seed := range uint64(300) {
		random, currencies := rand.New(rand.NewPCG(seed, 0)), []string{"USD", "USD", "EUR"}
		book := offline.NewBook(offline.Config{Currencies: currencies, SetOff: seed%3 > 0})
		participantCount := 3 + random.IntN(20)
		for index := range 80 {
			debtor := random.IntN(participantCount)
			creditor := (debtor + 1 + random.IntN(participantCount-1)) % participantCount
			book.AddObligation(1+random.Uint32N(3), fmt.Sprint(index), fmt.Sprint(debtor), fmt.Sprint(creditor),
				1+random.Int64N(12))
			book.SetBalance(1+random.Uint32N(3), fmt.Sprint(debtor), random.Int64N(2)*random.Int64N(12))
		}
		err := book.Plan(t.Context(), func(cycle *offline.SettledCycle) {
			if slices.Min(book.BuildProblem(1).Cash) < 0 {
				t.Fatalf("seed=%d: cycle %v overdraws an account", seed, cycle)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, ledgerID := range []uint32{1, 3} {
			problem := book.BuildProblem(ledgerID)
			network := problem.NewNetwork()
			for _, edge := range problem.Edges {
				network.AddEdge(edge)
			}
			for index, edge := range problem.Edges {
				result := graph.NewSearcher(network).FindCycle(graph.Query{
					Payer: edge.GetPayerAccount(), Edge: int32(index), Ledgers: graph.AllLedgers,
					MinAmount: 1, ScanLimit: graph.MaxScanLimit,
				})
				if result.Outcome != graph.OutcomeNone {
					t.Fatalf("seed=%d: the plan leaves the fundable cycle %v", seed, result.Cycle)
				}
			}
		}
	}
}
