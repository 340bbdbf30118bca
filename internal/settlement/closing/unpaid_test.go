package closing_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDebtSettledByLaterDayKeepsItsHold(t *testing.T) {
	// An empty holder leaves the debt without a hold.
	for _, holder := range []string{"alice", "bob", ""} {
		for _, isPaidByLeg := range []bool{false, true} {
			t.Run(fmt.Sprintf("holder=%s,is_paid_by_leg=%t", holder, isPaidByLeg), func(t *testing.T) {
				f := newFixture(t)
				_, beginError := closing.BeginClose(t.Context(), f, &pb.LedgerDay{Date: monday})
				_, cutOffError := f.closer.AdvanceCutOffs(t.Context())
				if beginError != nil || cutOffError != nil {
					t.Fatal(beginError, cutOffError)
				}
				if isPaidByLeg {
					f.lockLeg(1, "later", monday+1, 100)
				}
				if holder != "" {
					f.applyText(1, fmt.Sprintf(
						`hold_obligation {request_id: "hold" debtor: "alice" id: "debt" party: %q held: true}`, holder))
				}
				if isPaidByLeg {
					f.claimLeg(1, "later")
				} else {
					f.applyText(1, `pay_obligation {request_id: "pay" debtor: "alice" id: "debt" amount: 100}`)
				}
				f.advanceCloses()
				var unpaid []*pb.UnpaidDebt
				dates := []string{swap.FormatDate(monday)}
				for part, err := range archive.Source(f.readArchive).IterateStatements(t.Context(), dates, "alice") {
					require.NoError(t, err)
					unpaid = append(unpaid, part.Unpaid...)
				}
				if len(unpaid) != 2 || unpaid[0].Amount != 100 || unpaid[0].IsHeld != (holder != "") {
					t.Errorf("unpaid=%v, expected 2 debts, the first with amount=100 and is_held=%t", unpaid, holder != "")
				}
			})
		}
	}
}
