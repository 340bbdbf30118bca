package writes_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startWithRemovedMember funds "payer", and removes "acme", which keeps its empty accounts.
func startWithRemovedMember(t *testing.T) *apitest.Fixture {
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx := apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "payer", "funds", 100))
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "open"})))
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "acme"})))
	return f
}

func newTransferTo(ledger uint32, payee string) *pb.Write {
	transfer := &pb.TransferRequest{Ledger: ledger, Payer: "payer", Payee: payee, Amount: 1, RequestId: "to " + payee}
	return &pb.Write{Kind: &pb.Write_Transfer{Transfer: transfer}}
}

// expectBatchCodes sends writes as one batch. The code of an accepted write is ERROR_CODE_UNSPECIFIED.
func expectBatchCodes(f *apitest.Fixture, t *testing.T, writes []*pb.Write, expected ...pb.ErrorCode) {
	t.Helper()
	response, err := f.Operator.WriteBatch(apitest.NewTestContext(t), &pb.WriteBatchRequest{Writes: writes})
	require.NoError(t, err)
	hasCode := func(result *pb.WriteResult, code pb.ErrorCode) bool { return result.Error.GetCode() == code }
	if !slices.EqualFunc(response.Results, expected, hasCode) {
		t.Errorf("results=%v, expected codes=%v", response.Results, expected)
	}
}

func TestRejectedDepositAdmitsNoTransferToARemovedMember(t *testing.T) {
	t.Parallel()
	const invalidArgument = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	f := startWithRemovedMember(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "Acme", "look-alike", 1))
	// "ACME" has never been a member, so the ledger rejects its transfer.
	expectBatchCodes(f, t, []*pb.Write{
		apitest.NewDeposit(1, "acme", "removed", 1), newTransferTo(1, "acme"),
		apitest.NewDeposit(1, "ACME", "unknown", 1), newTransferTo(1, "ACME"),
	}, invalidArgument, invalidArgument, invalidArgument, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
}

func TestBatchAddsARemovedNameBeforeALaterLookalike(t *testing.T) {
	t.Parallel()
	const accepted, invalidArgument = pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	f := startWithRemovedMember(t)
	expectBatchCodes(f, t, []*pb.Write{
		apitest.NewDeposit(1, "acme", "first", 1), apitest.NewDeposit(1, "Acme", "second", 1), apitest.NewDeposit(1, "other", "third", 1),
	}, accepted, invalidArgument, accepted)
	// A reference on another ledger does not change the order of the additions.
	expectBatchCodes(f, t, []*pb.Write{
		newTransferTo(2, "Beta"), apitest.NewDeposit(1, "beta", "fourth", 1), apitest.NewDeposit(1, "Beta", "fifth", 1),
	}, pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS, accepted, invalidArgument)
}

func TestDepositAddsNoMemberForEarlierWritesOfItsLedger(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"operator_posts_add_members=false"}, apitest.SingleProcessGroups...)...)
	ctx := apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "payer", "funds", 100))
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "removed", RequestId: "open"})))
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "removed"})))
	buildPost := func(ledger uint32, name string) *pb.Write { return apitest.NewPost(ledger, "payer", name, name, 1) }
	buildDeposit := func(ledger uint32, name string) *pb.Write { return apitest.NewDeposit(ledger, name, name, 1) }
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
			[]*pb.Write{buildPost(1, "a"), buildDeposit(1, "a"), apitest.NewPost(1, "payer", "later", "a", 1)},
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
				buildDeposit(1, "g"), buildPost(1, "f"), buildDeposit(1, "F"), apitest.NewPost(1, "payer", "after", "f", 1),
				buildPost(1, "g"), buildDeposit(1, "h"),
			},
			codesByIndex{1: notFound, 3: invalidArgument},
		},
		"deposit on another ledger": {[]*pb.Write{buildPost(1, "d"), buildDeposit(2, "d")}, nil},
	} {
		for attempt := range 2 {
			response, err := f.Operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: testCase.writes})
			require.NoError(t, err)
			for index, result := range response.Results {
				if expectedCode := testCase.expectedCodes[index]; result.Error.GetCode() != expectedCode {
					t.Errorf("%s: writes[%d] has error={%v} in attempt=%d, expected code=%s",
						name, index, result.Error, attempt, expectedCode)
				}
			}
		}
	}
}
