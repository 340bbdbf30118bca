package writes_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func expectDuplicate(t *testing.T, result *pb.WriteResult, err error) {
	t.Helper()
	if !result.GetDuplicate() {
		t.Errorf("the repetition returned {%v} and error=%v, expected a duplicate", result, err)
	}
}

func TestVerdictSurvivesChangeOfMembership(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	api := f.Operator
	onboarding := &pb.ConfigureParticipantRequest{Participant: "bob", RequestId: "onboarding"}
	paid := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "bob", Amount: 1, RequestId: "paid"}
	refused := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "bob", Amount: 1, RequestId: "refused"}
	post, lookalikePost := apitest.NewPost(1, "alice", "1", "bob", 5), apitest.NewPost(1, "alice", "2", "Bob", 5).GetPost()
	require.NoError(t, apitest.GetError(api.ConfigureParticipant(ctx, onboarding)))
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 10), &pb.Write{Kind: &pb.Write_Transfer{Transfer: paid}}, post,
		apitest.NewCancellation(1, "alice", "1", "cancel"),
		&pb.Write{Kind: &pb.Write_Withdraw{
			Withdraw: &pb.FundsRequest{Ledger: 1, Participant: "bob", Amount: 1, RequestId: "withdrawal"},
		}})
	apitest.ExpectError(t, apitest.GetError(api.PostObligation(ctx, lookalikePost)), apierror.InvalidArgument)
	require.NoError(t, apitest.GetError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "bob"})))

	result, err := api.Transfer(ctx, paid)
	expectDuplicate(t, result, err)
	result, err = api.PostObligation(ctx, post.GetPost())
	expectDuplicate(t, result, err)
	if response, err := api.ConfigureParticipant(ctx, onboarding); len(response.GetDuplicateLedgers()) != 3 {
		t.Errorf("the repeated configuration returned {%v} and error=%v, expected 3 duplicates", response, err)
	}
	if f.IsMember(t, "bob") {
		t.Fatal("a repetition has added the removed member")
	}
	apitest.ExpectError(t, apitest.GetError(api.Transfer(ctx, refused)), apierror.NotFound)

	f.AddMembers(t, "Bob")
	result, err = api.PostObligation(ctx, post.GetPost())
	expectDuplicate(t, result, err)
	apitest.ExpectError(t, apitest.GetError(api.PostObligation(ctx, lookalikePost)), apierror.InvalidArgument)
	require.NoError(t, apitest.GetError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "Bob"})))
	f.AddMembers(t, "bob")
	apitest.ExpectError(t, apitest.GetError(api.Transfer(ctx, refused)), apierror.NotFound)
}

func TestDepositToNewNameHasOneVerdict(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	for index := range 4 {
		f.ApplyWrites(t, apitest.NewDeposit(1, "acme", fmt.Sprint("wire-", index), swap.MaxAmount))
	}
	excess := apitest.NewDeposit(1, "bob", "excess", swap.MaxAmount).GetDeposit()
	apitest.ExpectError(t, apitest.GetError(f.Operator.Deposit(ctx, excess)), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	require.NoError(t, apitest.GetError(f.Operator.Withdraw(ctx,
		&pb.FundsRequest{Ledger: 1, Participant: "acme", Amount: swap.MaxAmount, RequestId: "withdrawal"})))
	apitest.ExpectError(t, apitest.GetError(f.Operator.Deposit(ctx, excess)), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)

	lookalike := apitest.NewDeposit(2, "ACME", "twice", 5)
	response, err := f.Operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{lookalike, lookalike}})
	require.NoError(t, err)
	for _, result := range response.Results {
		apitest.ExpectError(t, result.Error, apierror.InvalidArgument, "look-alike")
	}
}

func TestConcurrentDepositsWithOneIDAddOneMember(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.1.commit_delay=1s")...), apitest.NewTestContext(t)
	api, names := f.NewClientWithoutRetries(t), []string{"first", "second"}
	var calls sync.WaitGroup
	for _, name := range names {
		// Either call may fail.
		calls.Go(func() { _, _ = api.Deposit(ctx, apitest.NewDeposit(1, name, "wire", 5).GetDeposit()) })
	}
	calls.Wait()
	if f.IsMember(t, names[0]) && f.IsMember(t, names[1]) {
		t.Errorf("names=%q are both members, expected at most one", names)
	}
}

func TestBatchKeepsOrderWithoutRegistry(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5))
	writes := []*pb.Write{
		apitest.NewPost(1, "alice", "1", "bob", 5),
		apitest.NewCancellation(1, "alice", "1", "cancel"),
		apitest.NewDeposit(2, "alice", "wire", 5),
	}
	restartShard := f.KillNodes("coordinator")
	response, err := f.NewClientWithoutRetries(t).WriteBatch(ctx, &pb.WriteBatchRequest{Writes: writes})
	require.NoError(t, err)
	apitest.ExpectError(t, response.Results[0].Error, apierror.Unavailable)
	apitest.ExpectError(t, response.Results[1].Error, apierror.Unavailable)
	if err := response.Results[2].Error; err != nil {
		t.Errorf("the write to another ledger failed: %v", err)
	}
	restartShard()
	f.RequireReady()
	f.AddMembers(t, "carol")
	f.ApplyWrites(t, writes...)
}

func TestConflictingConfigurationChangesNoLedger(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "acme", "wire", 5), apitest.NewDeposit(2, "acme", "wire", 5))
	require.NoError(t, apitest.GetError(f.Operator.Withdraw(ctx,
		&pb.FundsRequest{Ledger: 1, Participant: "acme", Amount: 1, RequestId: "1001"})))
	request := &pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "1001", Suspended: new(true)}
	apitest.ExpectError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx, request)), apierror.IDConflict)
	if suspensions := f.ListSuspensions(t, "acme"); slices.Contains(suspensions, true) {
		t.Errorf("suspensions=%v, expected none", suspensions)
	}
}

func TestRepetitionIsAnsweredBeyondQuota(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "participant_id_limit=2")...), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 100), apitest.NewDeposit(1, "bob", "other", 1))
	alice := f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
	newTransfer := func(index int) *pb.TransferRequest {
		return &pb.TransferRequest{Ledger: 1, Payee: "bob", Amount: 1, RequestId: fmt.Sprint(index)}
	}
	for index := range 2 {
		require.NoError(t, apitest.GetError(alice.Transfer(ctx, newTransfer(index))))
	}
	apitest.ExpectError(t, apitest.GetError(alice.Transfer(ctx, newTransfer(2))), pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "retry in")
	result, err := alice.Transfer(ctx, newTransfer(1))
	expectDuplicate(t, result, err)
}

func TestRepeatedConfigurationSkipsAddedLedger(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0"), apitest.NewTestContext(t)
	resumption := &pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "resume", Suspended: new(false)}
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx, resumption)))
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "suspend", Suspended: new(true)})))
	f.AddGroup(t, config.RoleLedger, nil)
	clustertest.WaitUntil(t, func() error {
		return apitest.GetError(f.Operator.Deposit(ctx, apitest.NewDeposit(2, "acme", "wire", 5).GetDeposit()))
	})
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx, resumption)))
	if suspensions := f.ListSuspensions(t, "acme"); !slices.Equal(suspensions, []bool{true, true}) {
		t.Errorf("suspensions=%v, expected both ledgers", suspensions)
	}
}

func TestDuplicateOfResentWriteIsMarked(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	api, deposit := f.NewClientWithoutRetries(t), apitest.NewDeposit(1, "alice", "wire", 1)
	f.ApplyWrites(t, deposit)
	if result, err := api.Deposit(ctx, deposit.GetDeposit()); !result.GetDuplicate() || result.Resent {
		t.Errorf("the repetition returned {%v} and error=%v, expected duplicate without resent", result, err)
	}
	f.InjectFault(fault.Fault{Action: fault.ActionDuplicate, Target: "gateway", Percent: 100})
	if result, err := api.Deposit(ctx, deposit.GetDeposit()); !result.GetDuplicate() || !result.Resent {
		t.Errorf("a write that was sent twice returned {%v} and error=%v, expected duplicate and resent", result, err)
	}
}
