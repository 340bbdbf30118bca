package gateway_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	conflictCode    = pb.ErrorCode_ERROR_CODE_ID_CONFLICT
	invalidCode     = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	notFoundCode    = pb.ErrorCode_ERROR_CODE_NOT_FOUND
	unavailableCode = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
)

func (f *fixture) isMember(t *testing.T, name string) bool {
	t.Helper()
	response, err := f.operator.ListMembers(newTestContext(t), &pb.ListMembersRequest{Participant: name})
	requireNoError(t, err)
	return response.MemberCount == 1
}

func newCancellation(ledger uint32, debtor, id, requestID string) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Cancel{
		Cancel: &pb.CancelObligationRequest{Ledger: ledger, Debtor: debtor, Id: id, RequestId: requestID},
	}}
}

func expectDuplicate(t *testing.T, result *pb.WriteResult, err error) {
	t.Helper()
	if !result.GetDuplicate() {
		t.Errorf("the repetition returned {%v} and error=%v, expected a duplicate", result, err)
	}
}

func TestVerdictSurvivesChangeOfMembership(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	api := f.operator
	onboarding := &pb.ConfigureParticipantRequest{Participant: "bob", RequestId: "onboarding"}
	paid := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "bob", Amount: 1, RequestId: "paid"}
	refused := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "bob", Amount: 1, RequestId: "refused"}
	post, lookalikePost := newPost(1, "alice", "1", "bob", 5), newPost(1, "alice", "2", "Bob", 5).GetPost()
	requireNoError(t, getError(api.ConfigureParticipant(ctx, onboarding)))
	f.applyWrites(t, newDeposit(1, "alice", "wire", 10), &pb.Write{Kind: &pb.Write_Transfer{Transfer: paid}}, post,
		newCancellation(1, "alice", "1", "cancel"),
		&pb.Write{Kind: &pb.Write_Withdraw{
			Withdraw: &pb.FundsRequest{Ledger: 1, Participant: "bob", Amount: 1, RequestId: "withdrawal"},
		}})
	expectError(t, getError(api.PostObligation(ctx, lookalikePost)), invalidCode)
	requireNoError(t, getError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "bob"})))

	result, err := api.Transfer(ctx, paid)
	expectDuplicate(t, result, err)
	result, err = api.PostObligation(ctx, post.GetPost())
	expectDuplicate(t, result, err)
	if response, err := api.ConfigureParticipant(ctx, onboarding); len(response.GetDuplicateLedgers()) != 3 {
		t.Errorf("the repeated configuration returned {%v} and error=%v, expected 3 duplicates", response, err)
	}
	if f.isMember(t, "bob") {
		t.Fatal("a repetition has added the removed member")
	}
	expectError(t, getError(api.Transfer(ctx, refused)), notFoundCode)

	f.addMembers(t, "Bob")
	result, err = api.PostObligation(ctx, post.GetPost())
	expectDuplicate(t, result, err)
	expectError(t, getError(api.PostObligation(ctx, lookalikePost)), invalidCode)
	requireNoError(t, getError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "Bob"})))
	f.addMembers(t, "bob")
	expectError(t, getError(api.Transfer(ctx, refused)), notFoundCode)
}

func TestDepositToNewNameHasOneVerdict(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	for index := range 4 {
		f.applyWrites(t, newDeposit(1, "acme", fmt.Sprint("wire-", index), swap.MaxAmount))
	}
	excess := newDeposit(1, "bob", "excess", swap.MaxAmount).GetDeposit()
	expectError(t, getError(f.operator.Deposit(ctx, excess)), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	requireNoError(t, getError(f.operator.Withdraw(ctx,
		&pb.FundsRequest{Ledger: 1, Participant: "acme", Amount: swap.MaxAmount, RequestId: "withdrawal"})))
	expectError(t, getError(f.operator.Deposit(ctx, excess)), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)

	lookalike := newDeposit(2, "ACME", "twice", 5)
	response, err := f.operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{lookalike, lookalike}})
	requireNoError(t, err)
	for _, result := range response.Results {
		expectError(t, result.Error, invalidCode, "look-alike")
	}
}

func TestConcurrentDepositsWithOneIDAddOneMember(t *testing.T) {
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger.1.commit_delay=1s")...), newTestContext(t)
	api, names := f.newClientWithoutRetries(t), []string{"first", "second"}
	var calls sync.WaitGroup
	for _, name := range names {
		// Either call may fail.
		calls.Go(func() { _, _ = api.Deposit(ctx, newDeposit(1, name, "wire", 5).GetDeposit()) })
	}
	calls.Wait()
	if f.isMember(t, names[0]) && f.isMember(t, names[1]) {
		t.Errorf("names=%q are both members, expected at most one", names)
	}
}

func TestBatchKeepsOrderWithoutRegistry(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.applyWrites(t, newDeposit(1, "alice", "wire", 5))
	writes := []*pb.Write{
		newPost(1, "alice", "1", "bob", 5),
		newCancellation(1, "alice", "1", "cancel"),
		newDeposit(2, "alice", "wire", 5),
	}
	restartShard := f.killNodes("coordinator")
	response, err := f.newClientWithoutRetries(t).WriteBatch(ctx, &pb.WriteBatchRequest{Writes: writes})
	requireNoError(t, err)
	expectError(t, response.Results[0].Error, unavailableCode)
	expectError(t, response.Results[1].Error, unavailableCode)
	if err := response.Results[2].Error; err != nil {
		t.Errorf("the write to another ledger failed: %v", err)
	}
	restartShard()
	f.RequireReady()
	f.addMembers(t, "carol")
	f.applyWrites(t, writes...)
}

func (f *fixture) listSuspensions(t *testing.T, participant string) (suspensions []bool) {
	t.Helper()
	request := &pb.ListAccountsRequest{Participant: participant}
	for account, err := range f.operator.IterateAccounts(t.Context(), request) {
		requireNoError(t, err)
		suspensions = append(suspensions, account.Suspended)
	}
	return suspensions
}

func TestConflictingConfigurationChangesNoLedger(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.applyWrites(t, newDeposit(1, "acme", "wire", 5), newDeposit(2, "acme", "wire", 5))
	requireNoError(t, getError(f.operator.Withdraw(ctx,
		&pb.FundsRequest{Ledger: 1, Participant: "acme", Amount: 1, RequestId: "1001"})))
	request := &pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "1001", Suspended: new(true)}
	expectError(t, getError(f.operator.ConfigureParticipant(ctx, request)), conflictCode)
	if suspensions := f.listSuspensions(t, "acme"); slices.Contains(suspensions, true) {
		t.Errorf("suspensions=%v, expected none", suspensions)
	}
}

func TestRepetitionIsAnsweredBeyondQuota(t *testing.T) {
	f, ctx := startFixture(t, append(singleProcessGroups, "participant_id_limit=2")...), newTestContext(t)
	f.applyWrites(t, newDeposit(1, "alice", "wire", 100), newDeposit(1, "bob", "other", 1))
	alice := f.newClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
	newTransfer := func(index int) *pb.TransferRequest {
		return &pb.TransferRequest{Ledger: 1, Payee: "bob", Amount: 1, RequestId: fmt.Sprint(index)}
	}
	for index := range 2 {
		requireNoError(t, getError(alice.Transfer(ctx, newTransfer(index))))
	}
	expectError(t, getError(alice.Transfer(ctx, newTransfer(2))), pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "retry in")
	result, err := alice.Transfer(ctx, newTransfer(1))
	expectDuplicate(t, result, err)
}

func TestRepeatedConfigurationSkipsAddedLedger(t *testing.T) {
	f, ctx := startFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0"), newTestContext(t)
	resumption := &pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "resume", Suspended: new(false)}
	requireNoError(t, getError(f.operator.ConfigureParticipant(ctx, resumption)))
	requireNoError(t, getError(f.operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "suspend", Suspended: new(true)})))
	f.addGroup(t, config.RoleLedger, nil)
	clustertest.WaitUntil(t, func() error {
		return getError(f.operator.Deposit(ctx, newDeposit(2, "acme", "wire", 5).GetDeposit()))
	})
	requireNoError(t, getError(f.operator.ConfigureParticipant(ctx, resumption)))
	if suspensions := f.listSuspensions(t, "acme"); !slices.Equal(suspensions, []bool{true, true}) {
		t.Errorf("suspensions=%v, expected both ledgers", suspensions)
	}
}

func TestDuplicateOfResentWriteIsMarked(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	api, deposit := f.newClientWithoutRetries(t), newDeposit(1, "alice", "wire", 1)
	f.applyWrites(t, deposit)
	if result, err := api.Deposit(ctx, deposit.GetDeposit()); !result.GetDuplicate() || result.Resent {
		t.Errorf("the repetition returned {%v} and error=%v, expected duplicate without resent", result, err)
	}
	f.InjectFault(fault.Fault{Action: fault.ActionDuplicate, Target: "gateway", Percent: 100})
	if result, err := api.Deposit(ctx, deposit.GetDeposit()); !result.GetDuplicate() || !result.Resent {
		t.Errorf("a write that was sent twice returned {%v} and error=%v, expected duplicate and resent", result, err)
	}
}
