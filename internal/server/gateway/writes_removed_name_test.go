package gateway_test

import (
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startWithRemovedMember funds "payer", and removes "acme", which keeps its empty accounts.
func startWithRemovedMember(t *testing.T) *fixture {
	f := startFixture(t, singleProcessGroups...)
	ctx := newTestContext(t)
	f.applyWrites(t, newDeposit(1, "payer", "funds", 100))
	requireNoError(t, getError(f.operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "open"})))
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "acme"})))
	return f
}

func newTransferTo(ledger uint32, payee string) *pb.Write {
	transfer := &pb.TransferRequest{Ledger: ledger, Payer: "payer", Payee: payee, Amount: 1, RequestId: "to " + payee}
	return &pb.Write{Kind: &pb.Write_Transfer{Transfer: transfer}}
}

// expectBatchCodes sends writes as one batch. The code of an accepted write is ERROR_CODE_UNSPECIFIED.
func (f *fixture) expectBatchCodes(t *testing.T, writes []*pb.Write, expected ...pb.ErrorCode) {
	t.Helper()
	response, err := f.operator.WriteBatch(newTestContext(t), &pb.WriteBatchRequest{Writes: writes})
	requireNoError(t, err)
	hasCode := func(result *pb.WriteResult, code pb.ErrorCode) bool { return result.Error.GetCode() == code }
	if !slices.EqualFunc(response.Results, expected, hasCode) {
		t.Errorf("results=%v, expected codes=%v", response.Results, expected)
	}
}

func TestRejectedDepositAdmitsNoTransferToARemovedMember(t *testing.T) {
	const invalidArgument = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	f := startWithRemovedMember(t)
	f.applyWrites(t, newDeposit(1, "Acme", "look-alike", 1))
	// "ACME" has never been a member, so the ledger rejects its transfer.
	f.expectBatchCodes(t, []*pb.Write{
		newDeposit(1, "acme", "removed", 1), newTransferTo(1, "acme"),
		newDeposit(1, "ACME", "unknown", 1), newTransferTo(1, "ACME"),
	}, invalidArgument, invalidArgument, invalidArgument, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
}

func TestBatchAddsARemovedNameBeforeALaterLookalike(t *testing.T) {
	const accepted, invalidArgument = pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	f := startWithRemovedMember(t)
	f.expectBatchCodes(t, []*pb.Write{
		newDeposit(1, "acme", "first", 1), newDeposit(1, "Acme", "second", 1), newDeposit(1, "other", "third", 1),
	}, accepted, invalidArgument, accepted)
	// A reference on another ledger does not change the order of the additions.
	f.expectBatchCodes(t, []*pb.Write{
		newTransferTo(2, "Beta"), newDeposit(1, "beta", "fourth", 1), newDeposit(1, "Beta", "fifth", 1),
	}, pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS, accepted, invalidArgument)
}
