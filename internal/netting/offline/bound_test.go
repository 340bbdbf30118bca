package offline_test

import (
	"fmt"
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
