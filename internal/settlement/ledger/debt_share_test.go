package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDebtorsShareShrinksAsTheLedgerFills(t *testing.T) {
	f := newFixture(t)
	f.ledger.RaiseOpenCount(ledger.MaxOpenObligations - 600)
	for debtor, expectedCount := range []int{100, 83} {
		name, count := string(rune('a'+debtor)), 0
		for ; count < 600; count++ {
			result := f.executeCommand(&pb.PostCommand{Debtor: name, Id: f.newRequestID(), Creditor: "z", Amount: 1})
			if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_OVERLOADED {
				break
			}
		}
		if count != expectedCount {
			t.Errorf("debtor=%q has posted %d obligations, expected %d", name, count, expectedCount)
		}
	}
}
