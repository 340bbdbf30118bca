package offline_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/offline"
	"github.com/cervane/cervane/internal/settlement/swap"
)

func TestBoundCoversPairsAboveMaxAmount(t *testing.T) {
	// The debts of the larger book exceed 2^63.
	for _, debtCount := range []int{3, 30} {
		book := offline.NewBook(offline.Config{Currencies: []string{"USD"}, SetOff: true})
		for index := range debtCount {
			book.AddObligation(1, fmt.Sprint(index), "a", "b", swap.MaxAmount/10*6)
			book.AddObligation(1, fmt.Sprint(index), "b", "a", swap.MaxAmount/10*6)
		}
		bound, _ := graph.ComputeBound(book.BuildProblem(1))
		var cleared money.Total
		err := book.Plan(t.Context(), func(cycle *offline.SettledCycle) {
			for _, payment := range cycle.Payments {
				cleared.Add(payment.Amount)
			}
		})
		if err != nil || bound != cleared {
			t.Errorf("debtCount=%d: err=%v bound=%s, expected cleared=%s",
				debtCount, err, bound.Format(0), cleared.Format(0))
		}
	}
}

// Most of the circulation of a random graph of degree 4 lies on cycles that are too long.
func TestPlanOfSparseGraphApproachesHopLimitedBound(t *testing.T) {
	const participantCount = 1000
	for _, shortAccountCount := range []int{0, 20} {
		random := rand.New(rand.NewPCG(1, 2))
		book := offline.NewBook(offline.Config{Currencies: []string{"USD"}})
		for index := range 4 * participantCount {
			debtor := random.IntN(participantCount)
			creditor := (debtor + 1 + random.IntN(participantCount-1)) % participantCount
			book.AddObligation(1, fmt.Sprint(index), fmt.Sprint(debtor), fmt.Sprint(creditor),
				1+random.Int64N(1_000_000))
			if debtor >= shortAccountCount {
				book.SetBalance(1, fmt.Sprint(debtor), 1e9)
			}
		}
		circulation, _ := graph.ComputeBound(book.BuildProblem(1))
		balances, cleared := book.BuildProblem(1).Cash, 0.0
		err := book.Plan(t.Context(), func(cycle *offline.SettledCycle) {
			for _, payment := range cycle.Payments {
				cleared += float64(payment.Amount)
				// Every receipt equals a payment on the same ledger, so an empty account stays empty.
				if balances[payment.Payer] == 0 {
					t.Fatalf("participant %d pays without cash", payment.Payer)
				}
			}
		})
		bound, isKnown := book.GetHopLimitedBound("USD")
		minShare := 0.99 - 0.005*float64(shortAccountCount)
		if err != nil || !isKnown || cleared > bound.ToFloat() || cleared < minShare*bound.ToFloat() {
			t.Errorf("shortAccountCount=%d: err=%v isKnown=%t cleared=%g, expected %g to 1 times bound=%g",
				shortAccountCount, err, isKnown, cleared, minShare, bound.ToFloat())
		}
		if shortAccountCount == 0 && bound.ToFloat() > 0.95*circulation.ToFloat() {
			t.Errorf("bound=%g, expected it well below circulation=%g", bound.ToFloat(), circulation.ToFloat())
		}
	}
}
