package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getStreamError reads a stream to its end and returns its error.
func getStreamError[Message any](stream *connect.ServerStreamForClient[Message], err error) error {
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
	}
	return stream.Err()
}

func TestParticipantScope(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	settled := f.SubmitAndExpect(t, f.PrepareCycle(t, "ring", 70, 1, 2, 3, 1), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "fund-alice", 900), apitest.NewDeposit(1, "mallory", "fund-mallory", 5),
		apitest.NewPost(1, "alice", "first", "bob", 5), apitest.NewPost(1, "alice", "second", "bob", 5))
	cursorsBefore := f.GetEventCursors(t)
	mallory := f.NewParticipantClient("mallory")

	t.Run("forbidden calls", func(t *testing.T) {
		for name, err := range makeForbiddenCalls(apitest.NewTestContext(t), mallory) {
			t.Run(name, func(t *testing.T) { apitest.ExpectError(t, err, apierror.PermissionDenied) })
		}
		if cursorsAfter := f.GetEventCursors(t); !slices.Equal(cursorsAfter, cursorsBefore) {
			t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
		}
	})
	t.Run("foreign records look absent", func(t *testing.T) { testForeignRecords(t, f, mallory, settled) })
	t.Run("cycle is redacted", func(t *testing.T) { testCycleRedaction(t, f) })
	t.Run("events are redacted", func(t *testing.T) { testEventRedaction(t, f) })
}

func makeForbiddenCalls(ctx context.Context, c *client.Client) map[string]error {
	obligation := &pb.PostObligationRequest{Ledger: 1, Debtor: "alice", Id: "x", Creditor: "mallory", Amount: 1}
	funds := apitest.NewDeposit(1, "mallory", "x", 1)
	account := &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}
	return map[string]error{
		"post": apitest.GetError(c.PostObligation(ctx, obligation)),
		"post batch": apitest.GetError(c.PostObligations(ctx, &pb.PostObligationsRequest{
			Obligations: []*pb.PostObligationRequest{obligation},
		})),
		"amend": apitest.GetError(c.AmendObligation(ctx, &pb.AmendObligationRequest{
			Ledger: 1, Debtor: "alice", Id: "first", Amount: 9, RequestId: "x",
		})),
		"cancel": apitest.GetError(c.CancelObligation(ctx, &pb.CancelObligationRequest{
			Ledger: 1, Debtor: "alice", Id: "first", RequestId: "x",
		})),
		"transfer": apitest.GetError(c.Transfer(ctx, &pb.TransferRequest{
			Ledger: 1, Payer: "alice", Payee: "mallory", Amount: 1, RequestId: "x",
		})),
		"issuer transfer": apitest.GetError(c.Transfer(ctx, &pb.TransferRequest{
			Ledger: 1, Payer: "$issuer", Payee: "mallory", Amount: 1, RequestId: "x",
		})),
		"withdraw":         apitest.GetError(c.Withdraw(ctx, apitest.NewDeposit(1, "alice", "x", 1).GetDeposit())),
		"deposit":          apitest.GetError(c.Deposit(ctx, funds.GetDeposit())),
		"deposit in batch": apitest.GetError(c.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{funds}})),
		"submit":           apitest.GetError(c.SubmitCycle(ctx, apitest.NewSubmission("x", 1, 1, 2))),
		"get account":      apitest.GetError(c.GetAccount(ctx, account)),
		"watch account":    getStreamError(c.WatchAccount(ctx, account)),
		"list accounts":    apitest.GetError(c.ListAccounts(ctx, &pb.ListAccountsRequest{Participant: "alice"})),
		"list obligations": apitest.GetError(c.ListObligations(ctx, &pb.ListObligationsRequest{Participant: "alice"})),
		"list cycles":      apitest.GetError(c.ListCycles(ctx, &pb.ListCyclesRequest{Participant: "ring-0"})),
		"funding advice":   apitest.GetError(c.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{Participant: "alice"})),
		"list legs":        apitest.GetError(c.ListOpenLegs(ctx, &pb.ListOpenLegsRequest{Participant: "alice"})),
		"statement":        apitest.GetError(c.GetStatement(ctx, &pb.GetStatementRequest{Ledger: 1, Participant: "alice"})),
		"lock": apitest.GetError(c.LockLeg(ctx, &pb.LockLegRequest{
			Ledger: 1, CycleId: strings.Repeat("0", 64), Payer: "alice",
		})),
		"participant event": getStreamError(c.StreamParticipantEvents(ctx,
			&pb.StreamParticipantEventsRequest{Participant: "alice"})),
		"ledger events": getStreamError(c.StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1})),
		"cycle stream":  getStreamError(c.StreamCycles(ctx, &pb.StreamCyclesRequest{Shard: 1})),
		"status":        apitest.GetError(c.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})),
		"foreign mandate": apitest.GetError(c.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
			RequestId: "x", Participant: "alice", SelfLocking: new(true),
		})),
		"lift suspension": apitest.GetError(c.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{RequestId: "x", Suspended: new(false)})),
		"lift escrow cap": apitest.GetError(c.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{RequestId: "x", EscrowCap: new(int64(0))})),
		"pause": apitest.GetError(c.PauseLedger(ctx,
			&pb.PauseLedgerRequest{RequestId: "x", Ledger: 1, Paused: true})),
		"retire": apitest.GetError(c.RetireLedger(ctx, &pb.RetireLedgerRequest{Ledger: 1})),
		"issue token": apitest.GetError(c.IssueToken(ctx, &pb.IssueTokenRequest{
			Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "mallory",
		})),
		"revoke token": apitest.GetError(c.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})),
		"inject fault": apitest.GetError(c.InjectFault(ctx, &pb.InjectFaultRequest{
			Action: "pause", Target: "ledger/1", DurationMs: 1,
		})),
	}
}

func testForeignRecords(t *testing.T, f *apitest.Fixture, mallory *client.Client, settled *pb.Cycle) {
	ctx, obligation := apitest.NewTestContext(t), &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "first"}
	apitest.ExpectError(t, apitest.GetError(mallory.GetObligation(ctx, obligation)), apierror.NotFound)
	apitest.ExpectError(t, apitest.GetError(mallory.ExplainObligation(ctx, obligation)), apierror.NotFound)
	apitest.ExpectError(t, getStreamError(mallory.WatchObligation(ctx, obligation)), apierror.NotFound)
	apitest.ExpectError(t, apitest.GetError(mallory.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "ring"})), apierror.NotFound)
	apitest.ExpectError(t, getStreamError(mallory.WatchCycle(ctx, &pb.GetCycleRequest{CycleId: settled.CycleId})), apierror.NotFound)
	require.NoError(t, apitest.GetError(f.NewParticipantClient("bob").GetObligation(ctx, obligation)))

	operatorPage, err := f.Operator.ListObligations(ctx, &pb.ListObligationsRequest{Ledger: 1, Limit: 1})
	require.NoError(t, err)
	for _, request := range []*pb.ListObligationsRequest{
		{}, {Debtor: "alice"}, {Id: "first"}, {PageToken: operatorPage.NextPageToken},
	} {
		for listed, err := range mallory.IterateObligations(ctx, request) {
			t.Errorf("ListObligations{%v} returned {%v}, %v, expected nothing", request, listed, err)
		}
	}
	for listed, err := range mallory.IterateCycles(ctx, &pb.ListCyclesRequest{}) {
		t.Errorf("ListCycles returned {%v}, %v, expected nothing", listed, err)
	}
	accounts, err := mallory.ListAccounts(ctx, &pb.ListAccountsRequest{})
	if err != nil || len(accounts.Accounts) != 1 || accounts.Accounts[0].Participant != "mallory" {
		t.Errorf("ListAccounts returned {%v}, %v, expected only the caller's account", accounts, err)
	}
}

func testCycleRedaction(t *testing.T, f *apitest.Fixture) {
	ctx, member := apitest.NewTestContext(t), f.NewParticipantClient("ring-1")
	single, err := member.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "ring"})
	require.NoError(t, err)
	listed, err := member.ListCycles(ctx, &pb.ListCyclesRequest{})
	if err != nil || len(listed.Cycles) != 1 {
		t.Fatalf("ListCycles returned {%v}, %v, expected one cycle", listed, err)
	}
	for _, cycle := range []*pb.Cycle{single, listed.Cycles[0]} {
		visible := slices.DeleteFunc(slices.Clone(cycle.Legs), func(leg *pb.Leg) bool { return proto.Size(leg) == 0 })
		if len(cycle.Legs) != 4 || len(visible) != 2 || strings.Contains(cycle.String(), "ring-3") {
			t.Errorf("cycle is {%v}, expected 4 legs of which only the caller's 2 are filled", cycle)
		}
	}
}

func testEventRedaction(t *testing.T, f *apitest.Fixture) {
	ctx := apitest.NewTestContext(t)
	require.NoError(t, apitest.GetError(f.NewParticipantClient("alice").Transfer(ctx, &pb.TransferRequest{
		Ledger: 1, Payee: "ring-1", Amount: 1, RequestId: "gift",
	})))
	for _, event := range apitest.CollectEvents(t, f.NewParticipantClient("ring-1"), &pb.StreamParticipantEventsRequest{}) {
		first, second := event.GetParties()
		transfer, leg := event.GetTransfer(), event.GetLeg()
		isPayee := second == "ring-1"
		if !isPayee && first != "ring-1" ||
			isPayee && transfer.GetPayerBalance()+leg.GetPayerBalance()+leg.GetPayerReserved() != 0 ||
			!isPayee && transfer.GetPayeeBalance()+leg.GetPayeeBalance() != 0 {
			t.Errorf("event {%v} reveals another party's data to ring-1", event)
		}
	}
}

func TestTokenLifeCycle(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "gateway_count=2")...)
	ctx := apitest.NewTestContext(t)
	secondGateway := f.NewGatewayClient(t, 1)
	issueToken := func(lifetimeMS int64) *pb.IssueTokenResponse {
		issued, err := f.Operator.IssueToken(ctx,
			&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice", LifetimeMs: lifetimeMS})
		require.NoError(t, err)
		return issued
	}
	getIdentity := func(token string) (*pb.Identity, error) {
		return secondGateway.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})
	}

	issued := issueToken(0)
	if identity, err := getIdentity(issued.Token); err != nil || !proto.Equal(identity, issued.Identity) {
		t.Fatalf("GetIdentity returned {%v}, %v, expected {%v}", identity, err, issued.Identity)
	}
	signatureStart := strings.LastIndex(issued.Token, ".")
	otherToken := f.IssueParticipantToken("bob")
	for _, token := range []string{
		"", "nonsense", otherToken[:strings.LastIndex(otherToken, ".")] + issued.Token[signatureStart:],
	} {
		apitest.ExpectError(t, apitest.GetError(getIdentity(token)), apierror.Unauthenticated)
	}

	holder := secondGateway.WithToken(issued.Token)
	events, err := holder.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{})
	if err != nil || !events.Receive() {
		t.Fatalf("open the event stream: %v, %v", err, events.Err())
	}
	writes, err := holder.WriteStream(ctx)
	require.NoError(t, err)
	require.NoError(t, writes.Send(&pb.WriteBatchRequest{Writes: []*pb.Write{apitest.NewPost(1, "", "debt", "bob", 1)}}))
	require.NoError(t, apitest.GetError(writes.Receive()))
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: issued.Identity.TokenId})))
	apitest.ExpectError(t, getStreamError(events, nil), apierror.Unauthenticated, "revoked")
	apitest.ExpectError(t, apitest.GetError(writes.Receive()), apierror.Unauthenticated, "revoked")

	f.RestartNodes(t, "gateway")
	apitest.ExpectError(t, apitest.GetError(getIdentity(issued.Token)), apierror.Unauthenticated, "revoked")

	shortLived := f.Operator.WithToken(issueToken(3000).Token)
	apitest.ExpectError(t, getStreamError(shortLived.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{})),
		apierror.Unauthenticated, "expired")
	apitest.ExpectError(t, apitest.GetError(shortLived.GetIdentity(ctx, &pb.GetIdentityRequest{})), apierror.Unauthenticated, "expired")
}

func TestRateLimitIsPerParticipant(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "participant_rate_limit=10")...)
	ctx, alice := apitest.NewTestContext(t), f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
	batch := &pb.WriteBatchRequest{}
	for index := range 5000 {
		batch.Writes = append(batch.Writes, apitest.NewPost(1, "alice", fmt.Sprint(index), "bob", 1))
	}
	require.NoError(t, apitest.GetError(alice.WriteBatch(ctx, batch)))

	err := apitest.GetError(alice.GetIdentity(ctx, &pb.GetIdentityRequest{}))
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "participant_rate_limit=10")
	if !client.GetError(err).Retryable {
		t.Errorf("error %v is not retryable", err)
	}
	apitest.ExpectError(t, apitest.GetError(alice.ClaimLeg(ctx, &pb.ClaimLegRequest{Ledger: 1, Secret: make([]byte, 32)})),
		apierror.NotFound)
	require.NoError(t, apitest.GetError(f.NewParticipantClient("bob").GetIdentity(ctx, &pb.GetIdentityRequest{})))
	require.NoError(t, apitest.GetError(f.Operator.WriteBatch(ctx, batch)))
}
