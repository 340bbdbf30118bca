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
		newPost(1, "", "1", "Acme", 5),
		corrected,
		newPost(1, "", "1", "acme", 6),
	}})
	requireNoError(t, err)
	expectError(t, response.Results[0].Error, pb.ErrorCode_ERROR_CODE_NOT_FOUND, `creditor="amce" is not a member`)
	expectError(
		t,
		response.Results[1].Error,
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		`look-alike of the member "acme"`,
	)
	if result := response.Results[2]; result.Error != nil {
		t.Errorf("the post to a member of another ledger returned {%v}, expected success", result)
	}
	expectError(t, response.Results[3].Error, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	account := &pb.GetAccountRequest{Ledger: 1, Participant: "amce"}
	expectError(t, getError(f.operator.GetAccount(ctx, account)), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	expectError(
		t,
		getError(alice.AddMember(ctx, &pb.AddMemberRequest{Participant: "amce"})),
		pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
	)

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
	for _, name := range []string{"café ", "Café", "café\u00a0", "ca\u200bfé", "cafe\u0301"} {
		for _, err := range []error{
			getError(api.Deposit(ctx, newDeposit(1, name, "wire", 5).GetDeposit())),
			getError(api.PostObligation(ctx, newPost(2, name, "1", "bob", 5).GetPost())),
			getError(api.PostObligation(ctx, newPost(3, "bob", "1", name, 5).GetPost())),
			getError(api.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{RequestId: "open", Participant: name})),
			getError(api.IssueToken(ctx, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: name})),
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
		if first, second := responses[0].Results[number], responses[1].Results[number]; (first.Error == nil) == (second.Error == nil) {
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
