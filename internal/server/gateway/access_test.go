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
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	PermissionDenied = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	Unauthenticated  = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	NotFound         = pb.ErrorCode_ERROR_CODE_NOT_FOUND
	InvalidArgument  = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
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
	f := startFixture(t, singleProcessGroups...)
	settled := f.submitAndExpect(t, f.prepareCycle(t, "ring", 70, 1, 2, 3, 1), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.applyWrites(t, newDeposit(1, "alice", "fund-alice", 900), newDeposit(1, "mallory", "fund-mallory", 5),
		newPost(1, "alice", "first", "bob", 5), newPost(1, "alice", "second", "bob", 5))
	cursorsBefore := f.getEventCursors(t)
	mallory := f.newParticipantClient("mallory")

	t.Run("forbidden calls", func(t *testing.T) {
		for name, err := range makeForbiddenCalls(newTestContext(t), mallory) {
			t.Run(name, func(t *testing.T) { expectError(t, err, PermissionDenied) })
		}
		if cursorsAfter := f.getEventCursors(t); !slices.Equal(cursorsAfter, cursorsBefore) {
			t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
		}
	})
	t.Run("foreign records look absent", func(t *testing.T) { testForeignRecords(t, f, mallory, settled) })
	t.Run("cycle is redacted", func(t *testing.T) { testCycleRedaction(t, f) })
	t.Run("events are redacted", func(t *testing.T) { testEventRedaction(t, f) })
}

func makeForbiddenCalls(ctx context.Context, c *client.Client) map[string]error {
	obligation := &pb.PostObligationRequest{Ledger: 1, Debtor: "alice", Id: "x", Creditor: "mallory", Amount: 1}
	funds := newDeposit(1, "mallory", "x", 1)
	account := &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}
	return map[string]error{
		"post": getError(c.PostObligation(ctx, obligation)),
		"post batch": getError(c.PostObligations(ctx, &pb.PostObligationsRequest{
			Obligations: []*pb.PostObligationRequest{obligation},
		})),
		"amend": getError(c.AmendObligation(ctx, &pb.AmendObligationRequest{
			Ledger: 1, Debtor: "alice", Id: "first", Amount: 9, RequestId: "x",
		})),
		"cancel": getError(c.CancelObligation(ctx, &pb.CancelObligationRequest{
			Ledger: 1, Debtor: "alice", Id: "first", RequestId: "x",
		})),
		"transfer": getError(c.Transfer(ctx, &pb.TransferRequest{
			Ledger: 1, Payer: "alice", Payee: "mallory", Amount: 1, RequestId: "x",
		})),
		"issuer transfer": getError(c.Transfer(ctx, &pb.TransferRequest{
			Ledger: 1, Payer: "$issuer", Payee: "mallory", Amount: 1, RequestId: "x",
		})),
		"withdraw":         getError(c.Withdraw(ctx, newDeposit(1, "alice", "x", 1).GetDeposit())),
		"deposit":          getError(c.Deposit(ctx, funds.GetDeposit())),
		"deposit in batch": getError(c.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{funds}})),
		"submit":           getError(c.SubmitCycle(ctx, newSubmission("x", 1, 1, 2))),
		"get account":      getError(c.GetAccount(ctx, account)),
		"watch account":    getStreamError(c.WatchAccount(ctx, account)),
		"list accounts":    getError(c.ListAccounts(ctx, &pb.ListAccountsRequest{Participant: "alice"})),
		"list obligations": getError(c.ListObligations(ctx, &pb.ListObligationsRequest{Participant: "alice"})),
		"list cycles":      getError(c.ListCycles(ctx, &pb.ListCyclesRequest{Participant: "ring-0"})),
		"funding advice":   getError(c.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{Participant: "alice"})),
		"list legs":        getError(c.ListOpenLegs(ctx, &pb.ListOpenLegsRequest{Participant: "alice"})),
		"statement":        getError(c.GetStatement(ctx, &pb.GetStatementRequest{Ledger: 1, Participant: "alice"})),
		"lock": getError(c.LockLeg(ctx, &pb.LockLegRequest{
			Ledger: 1, CycleId: strings.Repeat("0", 64), Payer: "alice",
		})),
		"participant event": getStreamError(c.StreamParticipantEvents(ctx,
			&pb.StreamParticipantEventsRequest{Participant: "alice"})),
		"ledger events": getStreamError(c.StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1})),
		"cycle stream":  getStreamError(c.StreamCycles(ctx, &pb.StreamCyclesRequest{Shard: 1})),
		"status":        getError(c.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})),
		"foreign mandate": getError(c.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
			RequestId: "x", Participant: "alice", SelfLocking: new(true),
		})),
		"lift suspension": getError(c.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{RequestId: "x", Suspended: new(false)})),
		"lift escrow cap": getError(c.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{RequestId: "x", EscrowCap: new(int64(0))})),
		"pause": getError(c.PauseLedger(ctx,
			&pb.PauseLedgerRequest{RequestId: "x", Ledger: 1, Paused: true})),
		"issue token": getError(c.IssueToken(ctx, &pb.IssueTokenRequest{
			Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "mallory",
		})),
		"revoke token": getError(c.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: "x"})),
		"inject fault": getError(c.InjectFault(ctx, &pb.InjectFaultRequest{
			Action: "pause", Target: "ledger/1", DurationMs: 1,
		})),
	}
}

func testForeignRecords(t *testing.T, f *fixture, mallory *client.Client, settled *pb.Cycle) {
	ctx, obligation := newTestContext(t), &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "first"}
	expectError(t, getError(mallory.GetObligation(ctx, obligation)), NotFound)
	expectError(t, getError(mallory.ExplainObligation(ctx, obligation)), NotFound)
	expectError(t, getStreamError(mallory.WatchObligation(ctx, obligation)), NotFound)
	expectError(t, getError(mallory.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "ring"})), NotFound)
	expectError(t, getStreamError(mallory.WatchCycle(ctx, &pb.GetCycleRequest{CycleId: settled.CycleId})), NotFound)
	requireNoError(t, getError(f.newParticipantClient("bob").GetObligation(ctx, obligation)))

	operatorPage, err := f.operator.ListObligations(ctx, &pb.ListObligationsRequest{Ledger: 1, Limit: 1})
	requireNoError(t, err)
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

func testCycleRedaction(t *testing.T, f *fixture) {
	ctx, member := newTestContext(t), f.newParticipantClient("ring-1")
	single, err := member.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "ring"})
	requireNoError(t, err)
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

func testEventRedaction(t *testing.T, f *fixture) {
	ctx := newTestContext(t)
	requireNoError(t, getError(f.newParticipantClient("alice").Transfer(ctx, &pb.TransferRequest{
		Ledger: 1, Payee: "ring-1", Amount: 1, RequestId: "gift",
	})))
	for _, event := range collectEvents(t, f.newParticipantClient("ring-1"), &pb.StreamParticipantEventsRequest{}) {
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
	f := startFixture(t, append(singleProcessGroups, "gateway_count=2")...)
	ctx := newTestContext(t)
	secondGateway := f.newGatewayClient(t, 1)
	issueToken := func(lifetimeMS int64) *pb.IssueTokenResponse {
		issued, err := f.operator.IssueToken(ctx,
			&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice", LifetimeMs: lifetimeMS})
		requireNoError(t, err)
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
		expectError(t, getError(getIdentity(token)), Unauthenticated)
	}

	holder := secondGateway.WithToken(issued.Token)
	events, err := holder.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{})
	if err != nil || !events.Receive() {
		t.Fatalf("open the event stream: %v, %v", err, events.Err())
	}
	writes, err := holder.WriteStream(ctx)
	requireNoError(t, err)
	requireNoError(t, writes.Send(&pb.WriteBatchRequest{Writes: []*pb.Write{newPost(1, "", "debt", "bob", 1)}}))
	requireNoError(t, getError(writes.Receive()))
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: issued.Identity.TokenId})))
	expectError(t, getStreamError(events, nil), Unauthenticated, "revoked")
	expectError(t, getError(writes.Receive()), Unauthenticated, "revoked")

	f.restartNodes(t, "gateway")
	expectError(t, getError(getIdentity(issued.Token)), Unauthenticated, "revoked")

	shortLived := f.operator.WithToken(issueToken(3000).Token)
	expectError(t, getStreamError(shortLived.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{})),
		Unauthenticated, "expired")
	expectError(t, getError(shortLived.GetIdentity(ctx, &pb.GetIdentityRequest{})), Unauthenticated, "expired")
}

func TestRateLimitIsPerParticipant(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "participant_rate_limit=10")...)
	ctx, alice := newTestContext(t), f.newClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
	batch := &pb.WriteBatchRequest{}
	for index := range 5000 {
		batch.Writes = append(batch.Writes, newPost(1, "alice", fmt.Sprint(index), "bob", 1))
	}
	requireNoError(t, getError(alice.WriteBatch(ctx, batch)))

	err := getError(alice.GetIdentity(ctx, &pb.GetIdentityRequest{}))
	expectError(t, err, pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "participant_rate_limit=10")
	if !client.GetError(err).Retryable {
		t.Errorf("error %v is not retryable", err)
	}
	expectError(t, getError(alice.ClaimLeg(ctx, &pb.ClaimLegRequest{Ledger: 1, Secret: make([]byte, 32)})),
		NotFound)
	requireNoError(t, getError(f.newParticipantClient("bob").GetIdentity(ctx, &pb.GetIdentityRequest{})))
	requireNoError(t, getError(f.operator.WriteBatch(ctx, batch)))
}
