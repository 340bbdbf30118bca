package writes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const codeApprovalPending = pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING

// approvalFixture has a threshold of 100 on ledgers 2 and 3.
type approvalFixture struct {
	*apitest.Fixture
	t        *testing.T
	approver *client.Client
}

func startApprovalFixture(t *testing.T) *approvalFixture {
	f := &approvalFixture{Fixture: apitest.StartFixture(t, "replica_count=1", "finder_count=0", "operator_posts_add_members=false"), t: t}
	for _, ledger := range []uint32{2, 3} {
		request := &pb.SetApprovalThresholdRequest{Ledger: ledger, Amount: 100, RequestId: "threshold"}
		require.NoError(t, apitest.GetError(f.Operator.SetApprovalThreshold(t.Context(), request)))
	}
	token, _, err := f.IssueToken(auth.ScopeOperator, "approver", time.Hour)
	require.NoError(t, err)
	f.approver = f.Operator.WithToken(token)
	return f
}

// decideAll decides every pending write.
func (f *approvalFixture) decideAll(state pb.ApprovalState) {
	f.t.Helper()
	for approval, err := range f.Operator.IterateApprovals(f.t.Context(), &pb.ListApprovalsRequest{}) {
		require.NoError(f.t, err)
		request := &pb.DecideApprovalRequest{Ledger: approval.Ledger, Id: approval.Id, State: state, RequestId: approval.Id}
		require.NoError(f.t, apitest.GetError(f.approver.DecideApproval(f.t.Context(), request)))
	}
}

func TestThresholdOfATradesSecondLedgerApplies(t *testing.T) {
	t.Parallel()
	f, ctx := startApprovalFixture(t), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	post := &pb.PostTradeRequest{Id: "fx", Party: "alice", Counterparty: "bob", PayLedger: 2, PayAmount: 9000, ReceiveLedger: 1, ReceiveAmount: 1}
	apitest.ExpectError(t, apitest.GetError(f.Operator.PostTrade(ctx, post)), codeApprovalPending)
	f.decideAll(pb.ApprovalApproved)
	result, err := f.Operator.PostTrade(ctx, post)
	expectDuplicate(t, result, err)
	cancellation := &pb.CancelTradeRequest{Key: &pb.TradeKey{Ledger: 1, Party: "alice", Counterparty: "bob", Id: "fx"}, RequestId: "cancel"}
	apitest.ExpectError(t, apitest.GetError(f.Operator.CancelTrade(ctx, cancellation)), codeApprovalPending)
	f.decideAll(pb.ApprovalApproved)
	result, err = f.Operator.CancelTrade(ctx, cancellation)
	expectDuplicate(t, result, err)
}

func TestOnlyTheApprovalOfADepositAddsItsMember(t *testing.T) {
	t.Parallel()
	f, ctx := startApprovalFixture(t), apitest.NewTestContext(t)
	for _, step := range []struct {
		name  string
		state pb.ApprovalState
	}{{"ACME", pb.ApprovalRejected}, {"Acme", pb.ApprovalApproved}} {
		deposit := &pb.FundsRequest{Ledger: 2, Participant: step.name, Amount: 500, RequestId: step.name}
		apitest.ExpectError(t, apitest.GetError(f.Operator.Deposit(ctx, deposit)), codeApprovalPending)
		f.decideAll(step.state)
		if isMember := f.IsMember(t, step.name); isMember != (step.state == pb.ApprovalApproved) {
			t.Fatalf("name=%s has is_member=%t after state=%s", step.name, isMember, step.state)
		}
	}
	lookalike := &pb.FundsRequest{Ledger: 2, Participant: "acme", Amount: 500, RequestId: "lookalike"}
	apitest.ExpectError(t, apitest.GetError(f.Operator.Deposit(ctx, lookalike)), apierror.InvalidArgument, "Acme")
}

func TestBatchWaitsForTheMemberThatAnApprovalAdds(t *testing.T) {
	t.Parallel()
	f, ctx := startApprovalFixture(t), apitest.NewTestContext(t)
	f.AddMembers(t, "bob")
	writes := []*pb.Write{apitest.NewDeposit(2, "new", "wire", 500), apitest.NewPost(2, "bob", "fee", "new", 5), apitest.NewCancellation(2, "bob", "fee", "cancel")}
	response, err := f.Operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: writes})
	require.NoError(t, err)
	for _, result := range response.Results {
		apitest.ExpectError(t, result.Error, codeApprovalPending)
	}
	f.decideAll(pb.ApprovalApproved)
	f.ApplyWrites(t, writes...)
}

func TestIndependentItemsDoNotWaitForTheMemberThatAnApprovalAdds(t *testing.T) {
	t.Parallel()
	f, ctx := startApprovalFixture(t), apitest.NewTestContext(t)
	f.AddMembers(t, "bob")
	f.ApplyWrites(t, apitest.NewDeposit(2, "bob", "earlier", 1))
	writes := []*pb.Write{
		apitest.NewDeposit(2, "new", "wire", 500), apitest.NewPost(2, "bob", "fee", "new", 5), apitest.NewPost(1, "bob", "fee", "new", 5),
		apitest.NewDeposit(2, "bob", "earlier", 1), apitest.NewDeposit(2, "bob", "unrelated", 1), apitest.NewDeposit(1, "bob", "unrelated", 1),
	}
	response, err := f.Operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: writes})
	require.NoError(t, err)
	for _, result := range response.Results[:3] {
		apitest.ExpectError(t, result.Error, codeApprovalPending)
	}
	for offset, result := range response.Results[3:] {
		if isDuplicate := offset == 0; result.Error != nil || result.Duplicate != isDuplicate {
			t.Errorf("result={%v}, expected no error and duplicate=%t", result, isDuplicate)
		}
	}
	f.decideAll(pb.ApprovalApproved)
	f.ApplyWrites(t, writes...)
}

func TestBatchKeepsItsOrderAroundAMissingAccount(t *testing.T) {
	t.Parallel()
	f := startApprovalFixture(t)
	f.AddMembers(t, "payer", "bob", "carol", "dave")
	f.ApplyWrites(t, apitest.NewDeposit(2, "payer", "funds", 50), apitest.NewDeposit(1, "payer", "funds", 50))
	const success, pending = pb.ErrorCode(0), codeApprovalPending
	for _, testCase := range []struct {
		name                    string
		writes                  []*pb.Write
		firstCodes, repeatCodes []pb.ErrorCode
	}{{
		"transfer after a deposit",
		[]*pb.Write{apitest.NewDeposit(2, "erin", "erin", 500), newTransferTo(2, "erin"), apitest.NewPost(2, "dave", "erin", "bob", 5)},
		[]pb.ErrorCode{pending, pending, success}, []pb.ErrorCode{success, success, success},
	}, {
		"transfer after a held post",
		[]*pb.Write{apitest.NewDeposit(2, "frank", "frank", 500), apitest.NewPost(1, "bob", "frank", "frank", 5), newTransferTo(1, "frank")},
		[]pb.ErrorCode{pending, pending, pending}, []pb.ErrorCode{success, success, success},
	}, {
		"post before a small deposit",
		[]*pb.Write{apitest.NewDeposit(2, "grace", "grace", 500), apitest.NewPost(2, "bob", "grace", "grace", 5), apitest.NewDeposit(2, "grace", "small", 1)},
		[]pb.ErrorCode{pending, pending, success}, []pb.ErrorCode{success, success, success},
	}, {
		"post after a held transfer",
		[]*pb.Write{apitest.NewDeposit(2, "payer", "payer", 500), newTransferTo(2, "carol"), apitest.NewPost(2, "dave", "carol", "carol", 5)},
		[]pb.ErrorCode{pending, pending, pending}, []pb.ErrorCode{success, apierror.NotFound, success},
	}} {
		for _, expectedCodes := range [][]pb.ErrorCode{testCase.firstCodes, testCase.repeatCodes} {
			response, err := f.Operator.WriteBatch(apitest.NewTestContext(t), &pb.WriteBatchRequest{Writes: testCase.writes})
			require.NoError(t, err)
			for index, expectedCode := range expectedCodes {
				if err := response.Results[index].Error; err.GetCode() != expectedCode {
					t.Errorf("%s: index=%d has error={%v}, expected code=%s", testCase.name, index, err, expectedCode)
				}
			}
			f.decideAll(pb.ApprovalApproved)
		}
	}
}

func TestKnownIssueLaterDepositDoesNotOvertakeAHeldPost(t *testing.T) {
	t.Parallel()
	f := startApprovalFixture(t)
	f.AddMembers(t, "payer")
	f.ApplyWrites(t, apitest.NewDeposit(2, "payer", "funds", 50))
	transfer := newTransferTo(2, "carol")
	transfer.GetTransfer().Amount = 500
	request := &pb.WriteBatchRequest{Writes: []*pb.Write{
		transfer, apitest.NewPost(2, "carol", "invoice", "payer", 5), apitest.NewDeposit(2, "carol", "small", 1),
	}}
	expectBatchCodes(f.Fixture, t, request.Writes, codeApprovalPending, codeApprovalPending, codeApprovalPending)
	f.decideAll(pb.ApprovalRejected)
	response, err := f.Operator.WriteBatch(t.Context(), request)
	require.NoError(t, err)
	if code := response.Results[1].Error.GetCode(); code != apierror.NotFound {
		err = fmt.Errorf("the post has code=%s, expected NOT_FOUND", code)
	}
	knownissue.ExpectFailure(t, "code=ERROR_CODE_UNSPECIFIED", err)
}

func TestVaultWhoseBindingIsPendingBacksNoOtherLedger(t *testing.T) {
	t.Parallel()
	f, ctx := startApprovalFixture(t), apitest.NewTestContext(t)
	vault := &pb.Vault{Id: "v", Attestors: []string{"a", "b", "c"}, AddressPattern: "0x.*", MinPayout: 1}
	bindVault := func(ledger uint32) error {
		return apitest.GetError(f.Operator.BindVault(ctx, &pb.BindVaultRequest{Ledger: ledger, Vault: vault, RequestId: "bind"}))
	}
	apitest.ExpectError(t, bindVault(2), codeApprovalPending)
	apitest.ExpectError(t, bindVault(3), apierror.InvalidArgument, "awaits its approval")
	apitest.ExpectError(t, bindVault(1), apierror.InvalidArgument, "awaits its approval")
	f.decideAll(pb.ApprovalApproved)
	apitest.ExpectError(t, bindVault(3), apierror.InvalidArgument, "already backs ledger=2")
}

func TestTokenWithoutFundsTriggersNoPayment(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	urgent := apitest.NewPost(1, "alice", "margin", "bob", 5)
	urgent.GetPost().Urgent = true
	f.ApplyWrites(t, urgent)
	for party, expectedCode := range map[string]pb.ErrorCode{"alice": apierror.PermissionDenied, "bob": pb.ErrorCode_ERROR_CODE_UNSPECIFIED} {
		request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: party, Permissions: []string{"read", "post"}}
		trader := f.Operator.WithToken(f.IssueThroughGateway(t, request).Token)
		hold := &pb.HoldObligationRequest{Ledger: 1, Debtor: "alice", Id: "margin", RequestId: "hold"}
		require.NoError(t, apitest.GetError(trader.HoldObligation(ctx, hold)))
		hold.Release, hold.RequestId = true, "release"
		if err := apitest.GetError(trader.HoldObligation(ctx, hold)); client.GetError(err).GetCode() != expectedCode {
			t.Errorf("the release by party=%s has error=%v, expected %s", party, err, expectedCode)
		}
		revocation := &pb.CancelTradeRequest{Key: &pb.TradeKey{Ledger: 1, Counterparty: "carol", Id: "fx"}, RequestId: "revoke", Revoke: true}
		apitest.ExpectError(t, apitest.GetError(trader.CancelTrade(ctx, revocation)), apierror.PermissionDenied)
	}
}
