package tokens_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestTokenAdministration(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "finder_count=0", "replica_count=1", "gateway_count=2")
	t.Run("auditor", func(t *testing.T) { testAuditor(f, t) })
	t.Run("renewal", func(t *testing.T) { testRenewal(f, t) })
	t.Run("revocation of a member", func(t *testing.T) { testMemberRevocation(f, t) })
	t.Run("members", func(t *testing.T) { testMemberList(f, t) })
	t.Run("unknown ID", func(t *testing.T) { testUnknownTokenID(f, t) })
}

func testAuditor(f *apitest.Fixture, t *testing.T) {
	ctx, submission := t.Context(), f.PrepareCycle(t, "audited", 10, 1, 2)
	f.SubmitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	// The name is that of a member, whose rights the auditor must not get.
	payer := submission.Legs[0].Payer
	auditor := f.Operator.WithToken(
		f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_AUDITOR, Subject: payer}).Token)
	cycle, err := auditor.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: submission.SubmissionId})
	if err != nil || len(cycle.Legs[0].Allocations) == 0 || len(cycle.Legs[1].Allocations) == 0 {
		t.Errorf("GetCycle = %v, %v; expected every leg", cycle, err)
	}
	if _, err := auditor.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{}); err != nil {
		t.Errorf("GetClusterStatus: %v", err)
	}
	for _, err := range []error{
		apitest.GetError(auditor.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, Participant: payer, Amount: 1, RequestId: "audit"})),
		apitest.GetError(auditor.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{apitest.NewDeposit(1, payer, "audit", 1)}})),
		apitest.GetError(auditor.SubmitCycle(ctx, submission)),
		apitest.GetError(auditor.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{Participant: payer, RequestId: "audit"})),
		apitest.GetError(auditor.IssueToken(ctx, &pb.IssueTokenRequest{
			Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "root",
		})),
		apitest.GetError(auditor.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: payer})),
	} {
		apitest.ExpectError(t, err, apierror.PermissionDenied)
	}
}

func testRenewal(f *apitest.Fixture, t *testing.T) {
	ctx, cancel := context.WithCancel(apitest.NewTestContext(t))
	defer cancel()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "renewer", LifetimeMs: 5000}
	renewable := f.IssueThroughGateway(t, request)
	request.RenewableMs = new(int64(0))
	fixed := f.IssueThroughGateway(t, request)
	member, streamErrors := f.Operator.WithToken(renewable.Token), make(chan error, 1)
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
	unchanged, err := f.Operator.WithToken(fixed.Token).RenewToken(ctx, &pb.RenewTokenRequest{})
	if unchanged.GetIdentity().GetExpiresAtMs() != fixed.Identity.ExpiresAtMs {
		t.Errorf("RenewToken = %v, %v; expected the expiry of %v", unchanged, err, fixed.Identity)
	}

	time.Sleep(time.Until(time.UnixMilli(renewable.Identity.ExpiresAtMs + 1000)))
	apitest.ExpectError(t, apitest.GetError(f.Operator.WithToken(renewable.Token).RenewToken(ctx, &pb.RenewTokenRequest{})),
		apierror.Unauthenticated)
	f.ApplyWrites(t, apitest.NewDeposit(1, "renewer", "after-expiry", 1))
	if err := <-streamErrors; !errors.Is(err, errReceived) {
		t.Errorf("the stream ended with %v, expected it to outlast the first token", err)
	}
	if _, err := f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: renewable.Identity.TokenId}); err != nil {
		t.Fatal(err)
	}
	apitest.ExpectError(t, apitest.GetError(member.GetIdentity(ctx, &pb.GetIdentityRequest{})), apierror.Unauthenticated, "revoked")
}

func testMemberRevocation(f *apitest.Fixture, t *testing.T) {
	ctx := t.Context()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "leaky"}
	namesake := f.IssueThroughGateway(t,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "leaky"})
	// The second round replaces the first revocation.
	for range 2 {
		issued, unseen := f.IssueThroughGateway(t, request), f.IssueParticipantToken("leaky")
		if _, err := f.Operator.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{}); err != nil {
			t.Fatalf("a new token: %v", err)
		}
		if _, err := f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "leaky"}); err != nil {
			t.Fatal(err)
		}
		f.RestartNodes(t, "gateway-2")
		for _, token := range []string{issued.Token, unseen} {
			for index := range 2 {
				revoked := f.NewGatewayClient(t, index).WithToken(token)
				apitest.ExpectError(t, apitest.GetError(revoked.GetIdentity(ctx, &pb.GetIdentityRequest{})),
					apierror.Unauthenticated, "revoked")
			}
		}
	}
	current := f.IssueThroughGateway(t, request)
	var validIDs []string
	revokedCount, member := 0, f.Operator.WithToken(current.Token)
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
	apitest.ExpectError(t, apitest.GetError(member.ListTokens(ctx, &pb.ListTokensRequest{Subject: "renewer"})), apierror.PermissionDenied)
	if _, err := f.Operator.WithToken(namesake.Token).GetIdentity(ctx, &pb.GetIdentityRequest{}); err != nil {
		t.Errorf("an operator with the member's name: %v", err)
	}
}

func testMemberList(f *apitest.Fixture, t *testing.T) {
	ctx := t.Context()
	added, err := f.Operator.AddMembers(ctx,
		&pb.AddMembersRequest{Participants: []string{"first", "FIRST", "second", "first"}})
	if rejections := added.GetRejections(); len(rejections) != 1 || rejections[0].Index != 1 {
		t.Fatalf("AddMembers = %v, %v; expected a rejection at index=1", added, err)
	}
	var names []string
	for member, err := range f.Operator.IterateMembers(ctx, &pb.ListMembersRequest{Limit: 2}) {
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, member.Participant)
	}
	if len(names) < 2 || !slices.Equal(names[len(names)-2:], []string{"first", "second"}) {
		t.Errorf("members=%q, expected them to end with first and second", names)
	}
	apitest.ExpectError(t, apitest.GetError(f.NewParticipantClient("first").ListMembers(ctx, &pb.ListMembersRequest{})), apierror.PermissionDenied)
}

func testUnknownTokenID(f *apitest.Fixture, t *testing.T) {
	ctx, notFound := t.Context(), pb.ErrorCode_ERROR_CODE_NOT_FOUND
	token, claims, err := f.IssueToken(auth.ScopeOperator, "offline", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	request := &pb.RevokeTokenRequest{TokenId: claims.TokenID}
	apitest.ExpectError(t, apitest.GetError(f.Operator.RevokeToken(ctx, request)), notFound, claims.TokenID)
	apitest.ExpectError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "nobody"})), notFound)

	defer f.KillNodes("coordinator")()
	if response, err := f.Operator.RevokeToken(ctx, request); !response.GetUnchecked() {
		t.Fatalf("RevokeToken without the registry = %v, %v; expected an unchecked revocation", response, err)
	}
	_, err = f.Operator.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})
	if client.GetError(err).GetCode() != apierror.Unauthenticated {
		t.Errorf("GetIdentity = %v, expected a revoked token", err)
	}
}
