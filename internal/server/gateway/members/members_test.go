package members_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestMemberPostsOnlyToMembers(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx, alice := apitest.NewTestContext(t), f.NewParticipantClient("alice")
	f.ApplyWrites(t, apitest.NewDeposit(2, "acme", "wire", 5))

	corrected := apitest.NewPost(1, "", "1", "acme", 5)
	corrected.GetPost().Attempt = 1
	response, err := alice.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{
		apitest.NewPost(1, "", "1", "amce", 5),
		apitest.NewPost(1, "", "look-alike", "Acme", 5),
		corrected,
		apitest.NewPost(1, "", "1", "acme", 6),
	}})
	require.NoError(t, err)
	apitest.ExpectError(t, response.Results[0].Error, pb.ErrorCode_ERROR_CODE_NOT_FOUND, `creditor="amce" is not a member`)
	apitest.ExpectError(t, response.Results[1].Error, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		`look-alike of the member "acme"`)
	if result := response.Results[2]; result.Error != nil {
		t.Errorf("the post to a member of another ledger returned {%v}, expected success", result)
	}
	apitest.ExpectError(t, response.Results[3].Error, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	account := &pb.GetAccountRequest{Ledger: 1, Participant: "amce"}
	apitest.ExpectError(t, apitest.GetError(f.Operator.GetAccount(ctx, account)), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	apitest.ExpectError(t, apitest.GetError(alice.AddMember(ctx, &pb.AddMemberRequest{Participant: "amce"})),
		pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)

	early := apitest.NewPost(1, "", "early", "bob", 5).GetPost()
	_, rejection := alice.PostObligation(ctx, early)
	tokenRequest := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "bob"}
	require.NoError(t, apitest.GetError(f.Operator.IssueToken(ctx, tokenRequest)))
	apitest.ExpectError(t, apitest.GetError(alice.PostObligation(ctx, early)), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "attempt=1")
	require.NoError(t, apitest.GetError(alice.PostObligation(ctx, client.NewPostAttempt(early, client.GetError(rejection)))))
	require.NoError(t, apitest.GetError(alice.PostObligation(ctx, apitest.NewPost(1, "", "2", "bob", 5).GetPost())))
}

func TestLookalikeNamesAreRefused(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx, api := apitest.NewTestContext(t), f.Operator
	f.AddMembers(t, "café", "bob")
	cursorsBefore := f.GetEventCursors(t)
	for index, name := range []string{"café ", "Café", "café\u00a0", "ca\u200bfé", "cafe\u0301"} {
		for _, err := range []error{
			apitest.GetError(api.Deposit(ctx, apitest.NewDeposit(1, name, fmt.Sprint("wire-", index), 5).GetDeposit())),
			apitest.GetError(api.PostObligation(ctx, apitest.NewPost(2, name, "1", "bob", 5).GetPost())),
			apitest.GetError(api.PostObligation(ctx, apitest.NewPost(3, "bob", fmt.Sprint(index), name, 5).GetPost())),
			apitest.GetError(api.ConfigureParticipant(ctx,
				&pb.ConfigureParticipantRequest{RequestId: "open", Participant: name})),
			apitest.GetError(api.IssueToken(ctx, &pb.IssueTokenRequest{
				Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: name,
			})),
			apitest.GetError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: name})),
			apitest.GetError(f.NewParticipantClient(name).PostObligation(ctx, apitest.NewPost(1, "", "1", "bob", 5).GetPost())),
		} {
			apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, `look-alike of the member "caf\u00e9"`)
		}
	}
	apitest.ExpectError(t, apitest.GetError(api.Deposit(ctx, apitest.NewDeposit(1, "new ", "wire", 5).GetDeposit())),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "begins or ends with a space")
	if cursorsAfter := f.GetEventCursors(t); fmt.Sprint(cursorsAfter) != fmt.Sprint(cursorsBefore) {
		t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
	}
}

func TestConcurrentLookalikesOpenOneAccount(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "gateway_count=2")...)
	const firmCount = 500
	var responses [2]*pb.WriteBatchResponse
	var errs [2]error
	var calls sync.WaitGroup
	for index, prefix := range []string{"firm-", "FIRM-"} {
		api, request := f.NewGatewayClient(t, index), &pb.WriteBatchRequest{}
		for number := range firmCount {
			name := fmt.Sprint(prefix, number)
			request.Writes = append(request.Writes, apitest.NewDeposit(uint32(index+1), name, name, 1))
		}
		calls.Go(func() { responses[index], errs[index] = api.WriteBatch(apitest.NewTestContext(t), request) })
	}
	calls.Wait()
	require.NoError(t, errs[0])
	require.NoError(t, errs[1])
	for number := range firmCount {
		first, second := responses[0].Results[number], responses[1].Results[number]
		if (first.Error == nil) == (second.Error == nil) {
			t.Fatalf("the deposits returned {%v} and {%v}, expected exactly one to succeed", first, second)
		}
	}
}

func TestKnownMembersWriteWithoutRegistry(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "finder_count=0")
	ctx, alice := apitest.NewTestContext(t), f.NewParticipantClient("alice")
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5), apitest.NewDeposit(2, "bob", "wire", 5))
	restartShard := f.KillNodes("coordinator")

	// The new name's result comes last, although its write is sent first.
	writer := f.NewClientWithoutRetries(t).NewWriter(client.PipelineOptions{})
	defer writer.Close()
	results := make(chan *pb.Error, 2)
	for _, write := range []*pb.Write{apitest.NewDeposit(1, "carol", "new", 5), apitest.NewPost(1, "alice", "1", "bob", 5)} {
		require.NoError(t, writer.Send(ctx, write, func(result *pb.WriteResult) { results <- result.Error }))
	}
	require.NoError(t, writer.Flush(ctx))
	if err := <-results; err != nil {
		t.Fatalf("the first result is %v, expected the known members' post to succeed", err)
	}
	apitest.ExpectError(t, <-results, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "member registry")

	// A new gateway learns the names from the ledgers.
	f.KillNodes("gateway")()
	require.NoError(t, apitest.GetError(alice.PostObligation(ctx, apitest.NewPost(3, "", "2", "bob", 5).GetPost())))

	restartShard()
	clustertest.WaitUntil(
		t,
		func() error {
			return apitest.GetError(f.Operator.Deposit(ctx, apitest.NewDeposit(1, "carol", "new", 5).GetDeposit()))
		},
	)
	apitest.ExpectError(t, apitest.GetError(f.Operator.Deposit(ctx, apitest.NewDeposit(1, "Bob", "typo", 5).GetDeposit())),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, `"bob"`)
}

func listMemberNames(t *testing.T, api *client.Client) (names []string) {
	t.Helper()
	for member, err := range api.IterateMembers(apitest.NewTestContext(t), &pb.ListMembersRequest{Limit: 1}) {
		require.NoError(t, err)
		names = append(names, member.Participant)
	}
	return names
}

func TestOperatorPostAddsNoMember(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "operator_posts_add_members=false")...)
	ctx := apitest.NewTestContext(t)
	f.AddMembers(t, "visa", "hsbc")
	for _, post := range []*pb.PostObligationRequest{
		apitest.NewPost(1, "visa", "1", "hbsc", 5).GetPost(), apitest.NewPost(1, "vsia", "2", "hsbc", 5).GetPost(),
		apitest.NewPost(1, "new", "3", "newer", 5).GetPost(),
	} {
		checked, err := f.Operator.CheckObligations(ctx,
			&pb.PostObligationsRequest{Obligations: []*pb.PostObligationRequest{post}})
		require.NoError(t, err)
		apitest.ExpectError(t, checked.Results[0].Error, pb.ErrorCode_ERROR_CODE_NOT_FOUND, "is not a member")
		apitest.ExpectError(t, apitest.GetError(f.Operator.PostObligation(ctx, post)),
			pb.ErrorCode_ERROR_CODE_NOT_FOUND, "participant add")
	}
	for _, name := range []string{"\u03bdisa", "\u04bbsbc"} {
		apitest.ExpectError(t, apitest.GetError(f.Operator.AddMember(ctx, &pb.AddMemberRequest{Participant: name})),
			pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "look-alike")
	}
	// A deposit admits a name for the whole batch.
	f.ApplyWrites(t, apitest.NewPost(1, "visa", "4", "dbs", 5), apitest.NewDeposit(2, "dbs", "wire", 5))
	if actual := fmt.Sprint(listMemberNames(t, f.Operator)); actual != "[visa hsbc dbs]" {
		t.Errorf("members=%s, expected [visa hsbc dbs]", actual)
	}
}

func TestRejectedDepositAddsNoMember(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx := apitest.NewTestContext(t)
	deposit := func(name, requestID string, amount int64) error {
		return apitest.GetError(f.Operator.Deposit(ctx,
			&pb.FundsRequest{Ledger: 1, Participant: name, RequestId: requestID, Amount: amount}))
	}
	for index := range 4 {
		require.NoError(t, deposit("alice", fmt.Sprint("wire-", index), 1e18))
	}
	apitest.ExpectError(t, deposit("alcie", "wire-0", 1e18), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	apitest.ExpectError(t, deposit("bob", "beyond-the-supply", 1e18), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	if actual := fmt.Sprint(listMemberNames(t, f.Operator)); actual != "[alice]" {
		t.Errorf("members=%s, expected [alice]", actual)
	}
}

func TestUnusedMemberIsRemovedOnEveryGateway(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "gateway_count=2", "operator_posts_add_members=false")...)
	ctx, first, second := apitest.NewTestContext(t), f.NewGatewayClient(t, 0), f.NewGatewayClient(t, 1)
	removeMember := func(name string) error {
		return apitest.GetError(first.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name}))
	}
	f.AddMembers(t, "ACME", "alice")
	token, err := first.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "ACME"})
	require.NoError(t, err)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5))
	require.NoError(t, apitest.GetError(second.PostObligation(ctx, apitest.NewPost(1, "alice", "1", "ACME", 5).GetPost())))
	apitest.ExpectError(t, removeMember("ACME"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "open_obligation_count=1")
	cancellation := &pb.CancelObligationRequest{Ledger: 1, Debtor: "alice", Id: "1", RequestId: "cancel"}
	require.NoError(t, apitest.GetError(first.CancelObligation(ctx, cancellation)))
	apitest.ExpectError(t, removeMember("alice"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "balance=5")
	apitest.ExpectError(t, removeMember("nobody"), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	require.NoError(t, removeMember("ACME"))
	require.NoError(t, removeMember("ACME"))
	apitest.ExpectError(t, apitest.GetError(first.WithToken(token.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})),
		pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED)

	probe := &pb.PostObligationsRequest{
		Obligations: []*pb.PostObligationRequest{apitest.NewPost(1, "alice", "2", "ACME", 5).GetPost()},
	}
	transfer := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "ACME", Amount: 1, RequestId: "transfer"}
	for _, api := range []*client.Client{first, second} {
		clustertest.WaitUntil(t, func() error {
			if checked, err := api.CheckObligations(ctx, probe); err != nil || checked.Results[0].Error == nil {
				return fmt.Errorf("CheckObligations = {%v}, %w; expected a rejection", checked, err)
			}
			return nil
		})
		apitest.ExpectError(t, apitest.GetError(api.Transfer(ctx, transfer)),
			pb.ErrorCode_ERROR_CODE_NOT_FOUND, `payee="ACME" is not a member`)
	}
	apitest.ExpectError(t, apitest.GetError(second.PostObligation(ctx, probe.Obligations[0])), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	f.AddMembers(t, "Acme")
	if actual := fmt.Sprint(listMemberNames(t, second)); actual != "[alice Acme]" {
		t.Errorf("members=%s, expected [alice Acme]", actual)
	}
}

func TestDepositThatItsBatchInvalidatesAddsNoMember(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	f.AddMembers(t, "alice")
	response, err := f.Operator.WriteBatch(apitest.NewTestContext(t), &pb.WriteBatchRequest{Writes: []*pb.Write{
		apitest.NewDeposit(1, "alice", "wire-1", 1e18), apitest.NewDeposit(1, "alcie", "wire-1", 1e18),
		apitest.NewDeposit(1, "bob", "wire-2", 1e18), apitest.NewDeposit(1, "bbo", "wire-2", 1e18),
		apitest.NewDeposit(1, "bob", "wire-2", 1e18),
		apitest.NewDeposit(1, "alice", "wire-3", 1e18), apitest.NewDeposit(1, "alice", "wire-4", 1e18),
		apitest.NewDeposit(1, "carol", "beyond-the-supply", 1e18),
	}})
	require.NoError(t, err)
	expectedCodes := map[int]pb.ErrorCode{
		1: pb.ErrorCode_ERROR_CODE_ID_CONFLICT, 3: pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
		7: pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS,
	}
	for index, result := range response.Results {
		if result.Error.GetCode() != expectedCodes[index] {
			t.Errorf("results[%d] = {%v}, expected code=%s", index, result, expectedCodes[index])
		}
	}
	if actual := fmt.Sprint(listMemberNames(t, f.Operator)); actual != "[alice bob]" {
		t.Errorf("members=%s, expected [alice bob]", actual)
	}
}

func TestGatewayWithoutRegistryRefusesRemovedMember(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "operator_posts_add_members=false")...)
	ctx, api := apitest.NewTestContext(t), f.NewClientWithoutRetries(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire-1", 5), apitest.NewDeposit(1, "bob", "wire-2", 5),
		apitest.NewDeposit(1, "acme", "wire-3", 5))
	require.NoError(t, apitest.GetError(f.Operator.Withdraw(ctx, apitest.NewDeposit(1, "acme", "return", 5).GetDeposit())))
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "acme"})))
	f.KillNodes("coordinator")
	f.KillNodes("gateway")()
	clustertest.WaitUntil(t, func() error {
		return apitest.GetError(api.PostObligation(ctx, apitest.NewPost(1, "alice", "1", "bob", 5).GetPost()))
	})
	transfer := &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "acme", Amount: 1, RequestId: "transfer"}
	for _, err := range []error{
		apitest.GetError(api.PostObligation(ctx, apitest.NewPost(1, "alice", "2", "acme", 5).GetPost())),
		apitest.GetError(api.Transfer(ctx, transfer)),
	} {
		apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "member registry")
	}
}

func TestGatewayRenewsMemberNotes(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"replica_count=1", "ledger_count=1", "id_retention=1s"}, apitest.ShortHistory...)...)
	ctx := apitest.NewTestContext(t)
	f.AddMembers(t, "no-account", "removed")
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "removed"})))
	// The deposit follows the first note, so that has expired when the request ID has.
	deposit := &pb.FundsRequest{Ledger: 1, Participant: "payer", Amount: 1, RequestId: "deposit"}
	require.NoError(t, apitest.GetError(f.Operator.Deposit(ctx, deposit)))
	clustertest.WaitUntil(t, func() error {
		response, err := f.Operator.Deposit(ctx, deposit)
		if response.GetDuplicate() {
			return errors.New("duplicate=true, expected the expiry of the request ID")
		}
		return err
	})
	ledger := f.NewGroupClient(config.RoleLedger, 1)
	defer ledger.Close()
	kind := &pb.LedgerQuery_MemberNotes{MemberNotes: &pb.MemberNotes{ClusterId: f.Config.ID, Names: []string{"no-account"}}}
	var result pb.LedgerQueryResult
	clustertest.WaitUntil(t, func() error {
		result.Reset()
		answer, err := ledger.QueryLinearizable(ctx, pb.Encode(&pb.LedgerQuery{Kind: kind}))
		if err = errors.Join(err, result.UnmarshalVT(answer)); err == nil && len(result.MemberNotes) == 0 {
			return errors.New("note_count=0, expected 1")
		}
		return err
	})
	// After a rollback, the registry can assign a higher sequence to the removal of this member.
	if sequence := result.MemberNotes[0].RemovalSequence; sequence != 0 {
		t.Errorf("removal_sequence=%d after a renewal, expected 0 as at the addition", sequence)
	}
}

func TestFinishedMemberCallUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	operators := []*client.Client{f.NewGatewayClient(t, 0), f.NewGatewayClient(t, 1)}
	for index, step := range []struct {
		method, requestID   string
		expectedMemberCount uint32
	}{
		{"AddMember", "first", 1}, {"AddMembers", "first", 1}, {"RemoveMember", "first", 0},
		{"AddMember", "first", 0}, {"AddMembers", "first", 0},
		{"AddMember", "second", 1}, {"RemoveMember", "first", 1}, {"RemoveMember", "second", 0},
	} {
		var err error
		switch operator := operators[index%2]; step.method {
		case "AddMember":
			_, err = operator.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice", RequestId: step.requestID})
		case "AddMembers":
			_, err = operator.AddMembers(ctx, &pb.AddMembersRequest{Participants: []string{"alice"}, RequestId: step.requestID})
		case "RemoveMember":
			_, err = operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice", RequestId: step.requestID})
		}
		require.NoError(t, err)
		listed, err := operators[0].ListMembers(ctx, &pb.ListMembersRequest{})
		if err != nil || listed.MemberCount != step.expectedMemberCount {
			t.Errorf("ListMembers = {%v}, %v after index=%d, step=%+v", listed, err, index, step)
		}
	}
}
