package gateway_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) addMembers(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		requireNoError(t, getError(f.operator.AddMember(newTestContext(t), &pb.AddMemberRequest{Participant: name})))
	}
}

func TestMemberPostsOnlyToMembers(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	ctx, alice := newTestContext(t), f.newParticipantClient("alice")
	f.applyWrites(t, newDeposit(2, "acme", "wire", 5))

	corrected := newPost(1, "", "1", "acme", 5)
	corrected.GetPost().Attempt = 1
	response, err := alice.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{
		newPost(1, "", "1", "amce", 5),
		newPost(1, "", "look-alike", "Acme", 5),
		corrected,
		newPost(1, "", "1", "acme", 6),
	}})
	requireNoError(t, err)
	expectError(t, response.Results[0].Error, pb.ErrorCode_ERROR_CODE_NOT_FOUND, `creditor="amce" is not a member`)
	expectError(t, response.Results[1].Error, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		`look-alike of the member "acme"`)
	if result := response.Results[2]; result.Error != nil {
		t.Errorf("the post to a member of another ledger returned {%v}, expected success", result)
	}
	expectError(t, response.Results[3].Error, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	account := &pb.GetAccountRequest{Ledger: 1, Participant: "amce"}
	expectError(t, getError(f.operator.GetAccount(ctx, account)), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	expectError(t, getError(alice.AddMember(ctx, &pb.AddMemberRequest{Participant: "amce"})),
		pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)

	early := newPost(1, "", "early", "bob", 5).GetPost()
	_, rejection := alice.PostObligation(ctx, early)
	tokenRequest := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "bob"}
	requireNoError(t, getError(f.operator.IssueToken(ctx, tokenRequest)))
	expectError(t, getError(alice.PostObligation(ctx, early)), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "attempt=1")
	requireNoError(t, getError(alice.PostObligation(ctx, client.NewPostAttempt(early, client.GetError(rejection)))))
	requireNoError(t, getError(alice.PostObligation(ctx, newPost(1, "", "2", "bob", 5).GetPost())))
}

func TestLookalikeNamesAreRefused(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	ctx, api := newTestContext(t), f.operator
	f.addMembers(t, "café", "bob")
	cursorsBefore := f.getEventCursors(t)
	for index, name := range []string{"café ", "Café", "café\u00a0", "ca\u200bfé", "cafe\u0301"} {
		for _, err := range []error{
			getError(api.Deposit(ctx, newDeposit(1, name, fmt.Sprint("wire-", index), 5).GetDeposit())),
			getError(api.PostObligation(ctx, newPost(2, name, "1", "bob", 5).GetPost())),
			getError(api.PostObligation(ctx, newPost(3, "bob", fmt.Sprint(index), name, 5).GetPost())),
			getError(api.ConfigureParticipant(ctx,
				&pb.ConfigureParticipantRequest{RequestId: "open", Participant: name})),
			getError(api.IssueToken(ctx, &pb.IssueTokenRequest{
				Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: name,
			})),
			getError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: name})),
			getError(f.newParticipantClient(name).PostObligation(ctx, newPost(1, "", "1", "bob", 5).GetPost())),
		} {
			expectError(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, `look-alike of the member "caf\u00e9"`)
		}
	}
	expectError(t, getError(api.Deposit(ctx, newDeposit(1, "new ", "wire", 5).GetDeposit())),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "begins or ends with a space")
	if cursorsAfter := f.getEventCursors(t); fmt.Sprint(cursorsAfter) != fmt.Sprint(cursorsBefore) {
		t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
	}
}

func TestConcurrentLookalikesOpenOneAccount(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "gateway_count=2")...)
	const firmCount = 500
	var responses [2]*pb.WriteBatchResponse
	var errs [2]error
	var calls sync.WaitGroup
	for index, prefix := range []string{"firm-", "FIRM-"} {
		api, request := f.newGatewayClient(t, index), &pb.WriteBatchRequest{}
		for number := range firmCount {
			name := fmt.Sprint(prefix, number)
			request.Writes = append(request.Writes, newDeposit(uint32(index+1), name, name, 1))
		}
		calls.Go(func() { responses[index], errs[index] = api.WriteBatch(newTestContext(t), request) })
	}
	calls.Wait()
	requireNoError(t, errs[0])
	requireNoError(t, errs[1])
	for number := range firmCount {
		first, second := responses[0].Results[number], responses[1].Results[number]
		if (first.Error == nil) == (second.Error == nil) {
			t.Fatalf("the deposits returned {%v} and {%v}, expected exactly one to succeed", first, second)
		}
	}
}

func TestKnownMembersWriteWithoutRegistry(t *testing.T) {
	f := startFixture(t, "finder_count=0")
	ctx, alice := newTestContext(t), f.newParticipantClient("alice")
	f.applyWrites(t, newDeposit(1, "alice", "wire", 5), newDeposit(2, "bob", "wire", 5))
	restartShard := f.killNodes("coordinator")

	// The new name's result comes last, although its write is sent first.
	writer := f.newClientWithoutRetries(t).NewWriter(client.PipelineOptions{})
	defer writer.Close()
	results := make(chan *pb.Error, 2)
	for _, write := range []*pb.Write{newDeposit(1, "carol", "new", 5), newPost(1, "alice", "1", "bob", 5)} {
		requireNoError(t, writer.Send(ctx, write, func(result *pb.WriteResult) { results <- result.Error }))
	}
	requireNoError(t, writer.Flush(ctx))
	if err := <-results; err != nil {
		t.Fatalf("the first result is %v, expected the known members' post to succeed", err)
	}
	expectError(t, <-results, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "member registry")

	// A new gateway learns the names from the ledgers.
	f.killNodes("gateway")()
	requireNoError(t, getError(alice.PostObligation(ctx, newPost(3, "", "2", "bob", 5).GetPost())))

	restartShard()
	clustertest.WaitUntil(
		t,
		func() error { return getError(f.operator.Deposit(ctx, newDeposit(1, "carol", "new", 5).GetDeposit())) },
	)
	expectError(t, getError(f.operator.Deposit(ctx, newDeposit(1, "Bob", "typo", 5).GetDeposit())),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, `"bob"`)
}

func listMemberNames(t *testing.T, api *client.Client) (names []string) {
	t.Helper()
	for member, err := range api.IterateMembers(newTestContext(t), &pb.ListMembersRequest{Limit: 1}) {
		requireNoError(t, err)
		names = append(names, member.Participant)
	}
	return names
}

func TestOperatorPostAddsNoMember(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "operator_posts_add_members=false")...)
	ctx := newTestContext(t)
	f.addMembers(t, "visa", "hsbc")
	for _, post := range []*pb.PostObligationRequest{
		newPost(1, "visa", "1", "hbsc", 5).GetPost(), newPost(1, "vsia", "2", "hsbc", 5).GetPost(),
		newPost(1, "new", "3", "newer", 5).GetPost(),
	} {
		checked, err := f.operator.CheckObligations(ctx,
			&pb.PostObligationsRequest{Obligations: []*pb.PostObligationRequest{post}})
		requireNoError(t, err)
		expectError(t, checked.Results[0].Error, pb.ErrorCode_ERROR_CODE_NOT_FOUND, "is not a member")
		expectError(t, getError(f.operator.PostObligation(ctx, post)),
			pb.ErrorCode_ERROR_CODE_NOT_FOUND, "participant add")
	}
	for _, name := range []string{"\u03bdisa", "\u04bbsbc"} {
		expectError(t, getError(f.operator.AddMember(ctx, &pb.AddMemberRequest{Participant: name})),
			pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "look-alike")
	}
	// A deposit admits a name for the whole batch.
	f.applyWrites(t, newPost(1, "visa", "4", "dbs", 5), newDeposit(2, "dbs", "wire", 5))
	if actual := fmt.Sprint(listMemberNames(t, f.operator)); actual != "[visa hsbc dbs]" {
		t.Errorf("members=%s, expected [visa hsbc dbs]", actual)
	}
}

func TestRejectedDepositAddsNoMember(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	ctx := newTestContext(t)
	deposit := func(name, requestID string, amount int64) error {
		return getError(f.operator.Deposit(ctx,
			&pb.FundsRequest{Ledger: 1, Participant: name, RequestId: requestID, Amount: amount}))
	}
	for index := range 4 {
		requireNoError(t, deposit("alice", fmt.Sprint("wire-", index), 1e18))
	}
	expectError(t, deposit("alcie", "wire-0", 1e18), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	expectError(t, deposit("bob", "beyond-the-supply", 1e18), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	if actual := fmt.Sprint(listMemberNames(t, f.operator)); actual != "[alice]" {
		t.Errorf("members=%s, expected [alice]", actual)
	}
}

func TestUnusedMemberIsRemovedOnEveryGateway(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "gateway_count=2", "operator_posts_add_members=false")...)
	ctx, first, second := newTestContext(t), f.newGatewayClient(t, 0), f.newGatewayClient(t, 1)
	removeMember := func(name string) error {
		return getError(first.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name}))
	}
	f.addMembers(t, "ACME", "alice")
	token, err := first.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "ACME"})
	requireNoError(t, err)
	f.applyWrites(t, newDeposit(1, "alice", "wire", 5))
	requireNoError(t, getError(second.PostObligation(ctx, newPost(1, "alice", "1", "ACME", 5).GetPost())))
	expectError(t, removeMember("ACME"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "open_obligation_count=1")
	cancellation := &pb.CancelObligationRequest{Ledger: 1, Debtor: "alice", Id: "1", RequestId: "cancel"}
	requireNoError(t, getError(first.CancelObligation(ctx, cancellation)))
	expectError(t, removeMember("alice"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "balance=5")
	expectError(t, removeMember("nobody"), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	requireNoError(t, removeMember("ACME"))
	requireNoError(t, removeMember("ACME"))
	expectError(t, getError(first.WithToken(token.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})),
		pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED)

	probe := &pb.PostObligationsRequest{
		Obligations: []*pb.PostObligationRequest{newPost(1, "alice", "2", "ACME", 5).GetPost()},
	}
	transfer := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "ACME", Amount: 1, RequestId: "transfer"}
	for _, api := range []*client.Client{first, second} {
		clustertest.WaitUntil(t, func() error {
			if checked, err := api.CheckObligations(ctx, probe); err != nil || checked.Results[0].Error == nil {
				return fmt.Errorf("CheckObligations = {%v}, %w; expected a rejection", checked, err)
			}
			return nil
		})
		expectError(t, getError(api.Transfer(ctx, transfer)),
			pb.ErrorCode_ERROR_CODE_NOT_FOUND, `payee="ACME" is not a member`)
	}
	expectError(t, getError(second.PostObligation(ctx, probe.Obligations[0])), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	f.addMembers(t, "Acme")
	if actual := fmt.Sprint(listMemberNames(t, second)); actual != "[alice Acme]" {
		t.Errorf("members=%s, expected [alice Acme]", actual)
	}
}

func TestDepositThatItsBatchInvalidatesAddsNoMember(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	f.addMembers(t, "alice")
	response, err := f.operator.WriteBatch(newTestContext(t), &pb.WriteBatchRequest{Writes: []*pb.Write{
		newDeposit(1, "alice", "wire-1", 1e18), newDeposit(1, "alcie", "wire-1", 1e18),
		newDeposit(1, "bob", "wire-2", 1e18), newDeposit(1, "bbo", "wire-2", 1e18),
		newDeposit(1, "bob", "wire-2", 1e18),
		newDeposit(1, "alice", "wire-3", 1e18), newDeposit(1, "alice", "wire-4", 1e18),
		newDeposit(1, "carol", "beyond-the-supply", 1e18),
	}})
	requireNoError(t, err)
	expectedCodes := map[int]pb.ErrorCode{
		1: pb.ErrorCode_ERROR_CODE_ID_CONFLICT, 3: pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
		7: pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS,
	}
	for index, result := range response.Results {
		if result.Error.GetCode() != expectedCodes[index] {
			t.Errorf("results[%d] = {%v}, expected code=%s", index, result, expectedCodes[index])
		}
	}
	if actual := fmt.Sprint(listMemberNames(t, f.operator)); actual != "[alice bob]" {
		t.Errorf("members=%s, expected [alice bob]", actual)
	}
}

func TestGatewayWithoutRegistryRefusesRemovedMember(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "operator_posts_add_members=false")...)
	ctx, api := newTestContext(t), f.newClientWithoutRetries(t)
	f.applyWrites(t, newDeposit(1, "alice", "wire-1", 5), newDeposit(1, "bob", "wire-2", 5),
		newDeposit(1, "acme", "wire-3", 5))
	requireNoError(t, getError(f.operator.Withdraw(ctx, newDeposit(1, "acme", "return", 5).GetDeposit())))
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "acme"})))
	f.killNodes("coordinator")
	f.killNodes("gateway")()
	clustertest.WaitUntil(t, func() error {
		return getError(api.PostObligation(ctx, newPost(1, "alice", "1", "bob", 5).GetPost()))
	})
	transfer := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "acme", Amount: 1, RequestId: "transfer"}
	for _, err := range []error{
		getError(api.PostObligation(ctx, newPost(1, "alice", "2", "acme", 5).GetPost())),
		getError(api.Transfer(ctx, transfer)),
	} {
		expectError(t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "member registry")
	}
}
