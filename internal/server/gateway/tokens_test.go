package gateway_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	deniedCode          = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	unauthenticatedCode = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED
)

func TestTokenAdministration(t *testing.T) {
	f := startFixture(t, "finder_count=0", "replica_count=1", "gateway_count=2")
	t.Run("auditor", f.testAuditor)
	t.Run("renewal", f.testRenewal)
	t.Run("revocation of a member", f.testMemberRevocation)
	t.Run("members", f.testMemberList)
	t.Run("unknown ID", f.testUnknownTokenID)
}

func (f *fixture) issueThroughGateway(t *testing.T, request *pb.IssueTokenRequest) *pb.IssueTokenResponse {
	t.Helper()
	issued, err := f.operator.IssueToken(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	return issued
}

func (f *fixture) testAuditor(t *testing.T) {
	ctx, submission := t.Context(), f.prepareCycle(t, "audited", 10, 1, 2)
	f.submitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	// The name is that of a member, whose rights the auditor must not get.
	payer := submission.Legs[0].Payer
	auditor := f.operator.WithToken(
		f.issueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_AUDITOR, Subject: payer}).Token)
	cycle, err := auditor.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: submission.SubmissionId})
	if err != nil || len(cycle.Legs[0].Allocations) == 0 || len(cycle.Legs[1].Allocations) == 0 {
		t.Errorf("GetCycle = %v, %v; expected every leg", cycle, err)
	}
	if _, err := auditor.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{}); err != nil {
		t.Errorf("GetClusterStatus: %v", err)
	}
	for _, err := range []error{
		getError(auditor.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, Participant: payer, Amount: 1, RequestId: "audit"})),
		getError(auditor.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{newDeposit(1, payer, "audit", 1)}})),
		getError(auditor.SubmitCycle(ctx, submission)),
		getError(auditor.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{Participant: payer, RequestId: "audit"})),
		getError(auditor.IssueToken(ctx, &pb.IssueTokenRequest{
			Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "root",
		})),
		getError(auditor.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: payer})),
	} {
		expectError(t, err, deniedCode)
	}
}

func (f *fixture) testRenewal(t *testing.T) {
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "renewer", LifetimeMs: 5000}
	renewable := f.issueThroughGateway(t, request)
	request.RenewableMs = new(int64(0))
	fixed := f.issueThroughGateway(t, request)
	member, streamErrors := f.operator.WithToken(renewable.Token), make(chan error, 1)
	errReceived := errors.New("received the deposit")
	go func() {
		streamErrors <- member.FollowParticipant(ctx, &pb.StreamParticipantEventsRequest{},
			func(batch *pb.LedgerEventBatch) error {
				if len(batch.Events) > 0 {
					return errReceived
				}
				return nil
			})
	}()
	go func() { _ = member.KeepTokenRenewed(ctx, nil) }()
	time.Sleep(1100 * time.Millisecond)
	unchanged, err := f.operator.WithToken(fixed.Token).RenewToken(ctx, &pb.RenewTokenRequest{})
	if unchanged.GetIdentity().GetExpiresAtMs() != fixed.Identity.ExpiresAtMs {
		t.Errorf("RenewToken = %v, %v; expected the expiry of %v", unchanged, err, fixed.Identity)
	}

	time.Sleep(time.Until(time.UnixMilli(renewable.Identity.ExpiresAtMs + 1000)))
	expectError(t, getError(f.operator.WithToken(renewable.Token).RenewToken(ctx, &pb.RenewTokenRequest{})),
		unauthenticatedCode)
	f.applyWrites(t, newDeposit(1, "renewer", "after-expiry", 1))
	if err := <-streamErrors; !errors.Is(err, errReceived) {
		t.Errorf("the stream ended with %v, expected it to outlast the first token", err)
	}
	if _, err := f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: renewable.Identity.TokenId}); err != nil {
		t.Fatal(err)
	}
	expectError(t, getError(member.GetIdentity(ctx, &pb.GetIdentityRequest{})), unauthenticatedCode, "revoked")
}

func (f *fixture) testMemberRevocation(t *testing.T) {
	ctx := t.Context()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "leaky"}
	namesake := f.issueThroughGateway(t,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "leaky"})
	// The second round replaces the first revocation.
	for range 2 {
		issued, unseen := f.issueThroughGateway(t, request), f.IssueParticipantToken("leaky")
		if _, err := f.operator.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{}); err != nil {
			t.Fatalf("a new token: %v", err)
		}
		if _, err := f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "leaky"}); err != nil {
			t.Fatal(err)
		}
		f.restartNodes(t, "gateway-2")
		for _, token := range []string{issued.Token, unseen} {
			for index := range 2 {
				revoked := f.newGatewayClient(t, index).WithToken(token)
				expectError(t, getError(revoked.GetIdentity(ctx, &pb.GetIdentityRequest{})),
					unauthenticatedCode, "revoked")
			}
		}
	}
	current := f.issueThroughGateway(t, request)
	var validIDs []string
	revokedCount, member := 0, f.operator.WithToken(current.Token)
	for token, err := range member.IterateTokens(ctx, &pb.ListTokensRequest{Limit: 2}) {
		if err != nil {
			t.Fatal(err)
		} else if token.Revoked {
			revokedCount++
		} else {
			validIDs = append(validIDs, token.Identity.TokenId)
		}
	}
	if revokedCount != 4 || !slices.Equal(validIDs, []string{current.Identity.TokenId}) {
		t.Errorf("the member lists %d revoked tokens and valid=%v, expected 4 and its current one",
			revokedCount, validIDs)
	}
	expectError(t, getError(member.ListTokens(ctx, &pb.ListTokensRequest{Subject: "renewer"})), deniedCode)
	if _, err := f.operator.WithToken(namesake.Token).GetIdentity(ctx, &pb.GetIdentityRequest{}); err != nil {
		t.Errorf("an operator with the member's name: %v", err)
	}
}

func (f *fixture) testMemberList(t *testing.T) {
	ctx := t.Context()
	added, err := f.operator.AddMembers(ctx,
		&pb.AddMembersRequest{Participants: []string{"first", "FIRST", "second", "first"}})
	if rejections := added.GetRejections(); len(rejections) != 1 || rejections[0].Index != 1 {
		t.Fatalf("AddMembers = %v, %v; expected a rejection at index=1", added, err)
	}
	var names []string
	for member, err := range f.operator.IterateMembers(ctx, &pb.ListMembersRequest{Limit: 2}) {
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, member.Participant)
	}
	if len(names) < 2 || !slices.Equal(names[len(names)-2:], []string{"first", "second"}) {
		t.Errorf("members=%q, expected them to end with first and second", names)
	}
	expectError(t, getError(f.newParticipantClient("first").ListMembers(ctx, &pb.ListMembersRequest{})), deniedCode)
}

func (f *fixture) testUnknownTokenID(t *testing.T) {
	ctx, notFound := t.Context(), pb.ErrorCode_ERROR_CODE_NOT_FOUND
	token, claims, err := f.IssueToken(auth.ScopeOperator, "offline", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	request := &pb.RevokeTokenRequest{TokenId: claims.TokenID}
	expectError(t, getError(f.operator.RevokeToken(ctx, request)), notFound, claims.TokenID)
	expectError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "nobody"})), notFound)

	defer f.killNodes("coordinator")()
	if response, err := f.operator.RevokeToken(ctx, request); !response.GetUnchecked() {
		t.Fatalf("RevokeToken without the registry = %v, %v; expected an unchecked revocation", response, err)
	}
	_, err = f.operator.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})
	if client.GetError(err).GetCode() != unauthenticatedCode {
		t.Errorf("GetIdentity = %v, expected a revoked token", err)
	}
}
