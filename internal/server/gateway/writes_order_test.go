package gateway_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDepositAddsNoMemberForEarlierWritesOfItsLedger(t *testing.T) {
	f := startFixture(t, append([]string{"operator_posts_add_members=false"}, singleProcessGroups...)...)
	ctx := newTestContext(t)
	f.applyWrites(t, newDeposit(1, "payer", "funds", 100))
	requireNoError(t, getError(f.operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "removed", RequestId: "open"})))
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "removed"})))
	buildPost := func(ledger uint32, name string) *pb.Write { return newPost(ledger, "payer", name, name, 1) }
	buildDeposit := func(ledger uint32, name string) *pb.Write { return newDeposit(ledger, name, name, 1) }
	buildTransfer := func(requestID string) *pb.Write {
		return &pb.Write{Kind: &pb.Write_Transfer{
			Transfer: &pb.TransferRequest{Ledger: 1, Payer: "payer", Payee: "removed", Amount: 1, RequestId: requestID},
		}}
	}
	type codesByIndex = map[int]pb.ErrorCode
	const notFound, invalidArgument = pb.ErrorCode_ERROR_CODE_NOT_FOUND, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	for name, testCase := range map[string]struct {
		writes        []*pb.Write
		expectedCodes codesByIndex
	}{
		"new name": {
			[]*pb.Write{buildPost(1, "a"), buildDeposit(1, "a"), newPost(1, "payer", "later", "a", 1)},
			codesByIndex{0: notFound},
		},
		"removed member": {
			[]*pb.Write{buildTransfer("earlier"), buildDeposit(1, "removed"), buildTransfer("later")},
			codesByIndex{0: notFound},
		},
		"post first on each ledger": {
			[]*pb.Write{buildPost(1, "b"), buildDeposit(1, "b"), buildPost(2, "b"), buildDeposit(2, "b")},
			codesByIndex{0: notFound},
		},
		"look-alike": {
			[]*pb.Write{buildPost(1, "c"), buildDeposit(1, "C"), buildDeposit(1, "c")},
			codesByIndex{0: notFound, 2: invalidArgument},
		},
		"look-alike of an earlier deposit": {
			[]*pb.Write{buildDeposit(1, "E"), buildPost(1, "e"), buildDeposit(1, "e")},
			codesByIndex{1: invalidArgument, 2: invalidArgument},
		},
		"look-alike before and after a deposit": {
			[]*pb.Write{
				buildDeposit(1, "g"), buildPost(1, "f"), buildDeposit(1, "F"), newPost(1, "payer", "after", "f", 1),
				buildPost(1, "g"), buildDeposit(1, "h"),
			},
			codesByIndex{1: notFound, 3: invalidArgument},
		},
		"deposit on another ledger": {[]*pb.Write{buildPost(1, "d"), buildDeposit(2, "d")}, nil},
	} {
		for attempt := range 2 {
			response, err := f.operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: testCase.writes})
			requireNoError(t, err)
			for index, result := range response.Results {
				if expectedCode := testCase.expectedCodes[index]; result.Error.GetCode() != expectedCode {
					t.Errorf("%s: writes[%d] has error={%v} in attempt=%d, expected code=%s",
						name, index, result.Error, attempt, expectedCode)
				}
			}
		}
	}
}
