package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) buildDateAmendment(valueDate uint32) *pb.AmendCommand {
	return &pb.AmendCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: "dated", ValueDate: valueDate}
}

func TestAmendedValueDateDecidesWhenADebtIsNettable(t *testing.T) {
	f := newFundedFixture(t)
	today, undated := uint32(f.timeMS/swap.DayMS), f.getNettableTotal()
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "dated", Creditor: "bob", Amount: 7, ValueDate: today + 1})

	amended := f.requireAccepted(f.buildDateAmendment(today + 3)).Obligation
	events := f.listParticipantEvents("bob")
	if event := events[len(events)-1].GetObligation(); amended.ValueDate != swap.FormatDate(today+3) ||
		amended.Amount != 7 || !proto.Equal(event.GetObligation(), amended) {
		t.Errorf("obligation={%v} and event={%v}, expected the new value_date and amount=7 in both", amended, event)
	}
	f.advanceTo(int64(today+3)*swap.DayMS - 1)
	f.expectNettable(undated)
	f.advanceTo(int64(today+3) * swap.DayMS)
	f.expectNettable(undated + 7)

	f.requireAccepted(f.buildDateAmendment(today + 5))
	f.restartLedger()
	f.expectNettable(undated)
	f.requireAccepted(f.buildDateAmendment(today + 3))
	f.expectNettable(undated + 7)
	f.advanceTo(int64(today+5) * swap.DayMS)
	f.expectNettable(undated + 7)
}

func TestPostRemainsADuplicateAfterItsValueDateIsAmended(t *testing.T) {
	for _, postedDate := range []uint32{0, 30_000} {
		f := newFundedFixture(t)
		post := &pb.PostCommand{Debtor: "alice", Id: "dated", Creditor: "bob", Amount: 7, ValueDate: postedDate}
		other := &pb.PostCommand{Debtor: "alice", Id: "dated", Creditor: "bob", Amount: 7, ValueDate: 30_002}
		f.requireAccepted(post)
		f.requireAccepted(f.buildDateAmendment(30_001))
		f.requireAccepted(f.buildDateAmendment(30_002))
		f.restartLedger()
		f.expectDuplicate(post, 0)
		f.expectCode(other, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
		f.requireAccepted(buildPayment("pay", "dated", 0))
		f.expectDuplicate(post, 0)
		f.expectCode(other, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	}
}

func TestDebtorCannotPostponeADebtThatItsCreditorHolds(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "dated", Creditor: "bob", Amount: 7, ValueDate: 30_000})
	f.requireAccepted(f.buildHold("bob", "dated", true))
	f.expectCode(f.buildDateAmendment(30_001), pb.ErrorCode_ERROR_CODE_DISPUTED)
	f.requireAccepted(f.buildDateAmendment(29_999))
	byOperator := f.buildDateAmendment(30_001)
	byOperator.Operator = "root"
	f.requireAccepted(byOperator)
}
