package ledger_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDebtorCannotWriteOffADebtThatItsCreditorHolds(t *testing.T) {
	f := newFundedFixture(t)
	buildAmendment := func(amount int64, operator string) *pb.AmendCommand {
		return &pb.AmendCommand{
			RequestId: f.newRequestID(), Debtor: "alice", Id: "x", Amount: amount, Operator: operator,
		}
	}
	buildCancellation := func(id, operator string) *pb.CancelObligationCommand {
		return &pb.CancelObligationCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: id, Operator: operator}
	}
	f.requireAccepted(f.buildHold("bob", "x", true))
	f.expectCode(buildAmendment(99, ""), pb.ErrorCode_ERROR_CODE_DISPUTED)
	f.expectCode(buildCancellation("x", ""), pb.ErrorCode_ERROR_CODE_DISPUTED)
	if actual := f.getObligation("alice", "x"); actual.Amount != 100 || actual.CancelRequested {
		t.Fatalf("obligation={%v}, expected amount=100 and no cancellation", actual)
	}
	f.requireAccepted(buildAmendment(120, ""))
	f.requireAccepted(buildPayment("pay", "x", 5))
	f.requireAccepted(buildAmendment(50, "operator"))
	f.requireAccepted(buildCancellation("x", "operator"))

	// The debtor's own hold restricts nothing.
	f.requireAccepted(f.buildHold("alice", "y", true))
	f.requireAccepted(buildCancellation("y", ""))
}
