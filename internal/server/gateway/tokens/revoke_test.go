package tokens_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func issueOperatorToken(t *testing.T, api *client.Client, subject string) *pb.IssueTokenResponse {
	t.Helper()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: subject}
	issued, err := api.IssueToken(apitest.NewTestContext(t), request)
	require.NoError(t, err)
	return issued
}

func TestIssuedTokenIsRevocableOnAnyGateway(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.TwoGateways...)
	first, second := f.NewGatewayClient(t, 0), f.NewGatewayClient(t, 1)
	for _, subject := range []string{"contractor", "admin-1"} {
		issued := issueOperatorToken(t, first, subject)
		request := &pb.RevokeTokenRequest{TokenId: issued.Identity.TokenId}
		require.NoError(t, apitest.GetError(second.RevokeToken(t.Context(), request)))
		apitest.ExpectRevoked(t, second, issued.Token)
	}
}

func TestRevocationCoversDerivedTokens(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	leaked, unrelated := issueOperatorToken(t, f.Operator, "leaked"), issueOperatorToken(t, f.Operator, "unrelated")
	child := issueOperatorToken(t, f.Operator.WithToken(leaked.Token), "child")
	grandchild := issueOperatorToken(t, f.Operator.WithToken(child.Token), "grandchild")
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Token: leaked.Token})))
	apitest.ExpectRevoked(t, f.Operator, child.Token)
	apitest.ExpectRevoked(t, f.Operator, grandchild.Token)
	listed, err := f.Operator.WithToken(unrelated.Token).ListTokens(t.Context(),
		&pb.ListTokensRequest{Subject: "grandchild"})
	if len(listed.GetTokens()) != 1 || !listed.Tokens[0].Revoked {
		t.Errorf("ListTokens = {%v}, %v; expected one revoked token", listed, err)
	}
}

func listActions(f *apitest.Fixture, t *testing.T, kind pb.ActionKind) (actions []*pb.OperatorAction) {
	t.Helper()
	request := &pb.ListOperatorActionsRequest{Kind: kind}
	for action, err := range f.Operator.IterateOperatorActions(t.Context(), request) {
		require.NoError(t, err)
		actions = append(actions, action)
	}
	return actions
}

func TestRevocationWithoutRegistry(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	api, tokenID := f.NewClientWithoutRetries(t), issueOperatorToken(t, f.Operator, "leaked").Identity.TokenId
	restartShard := f.KillNodes("coordinator")
	require.NoError(t, apitest.GetError(api.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: tokenID})))
	t.Run("mistyped ID", func(t *testing.T) {
		request := &pb.RevokeTokenRequest{TokenId: tokenID[1:] + tokenID[:1]}
		apitest.ExpectError(t, apitest.GetError(api.RevokeToken(ctx, request)), apierror.Unavailable, "mistyped")
	})
	f.KillNodes("gateway")()
	restartShard()
	f.RequireReady()
	clustertest.WaitUntil(t, func() error {
		actions := listActions(f, t, pb.ActionKind_ACTION_KIND_REVOKE_TOKEN)
		isOfToken := func(action *pb.OperatorAction) bool { return action.Details == "token_id="+tokenID }
		if !slices.ContainsFunc(actions, isOfToken) {
			return fmt.Errorf("actions=%v, expected the revocation of token_id=%s", actions, tokenID)
		}
		return nil
	})
}

func TestRevocationWithoutLedgersTakesEffect(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	first := f.NewClient(t, func(config *client.Config) {
		config.Addresses, config.RetryTimeout = config.Addresses[:1], -1
	})
	token := issueOperatorToken(t, first, "leaked").Token
	restartLedger := f.KillNodes("ledger/1")
	apitest.ExpectError(t, apitest.GetError(first.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})), apierror.Unavailable)
	apitest.ExpectRevoked(t, first, token)
	restartLedger()
	second := f.NewGatewayClient(t, 1).WithToken(token)
	clustertest.WaitUntil(t, func() error {
		_, err := second.GetIdentity(ctx, &pb.GetIdentityRequest{})
		if client.GetError(err).GetCode() != apierror.Unauthenticated {
			return fmt.Errorf("the other gateway answers with error=%w, expected a revoked token", err)
		}
		return nil
	})
	status, err := first.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	require.NoError(t, err)
	if revocations := status.Ledgers[0].Status.GetRevokedTokens(); len(revocations) > 0 {
		t.Errorf("the cluster's status has revoked_tokens=%v, expected none", revocations)
	}
}

func TestPausedGatewayRefusesRemovedMember(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	first, bob := f.NewGatewayClient(t, 0), f.NewGatewayClient(t, 1).WithToken(f.IssueParticipantToken("bob"))
	f.AddMembers(t, "leaver")
	require.NoError(t, apitest.GetError(bob.PostObligation(ctx, apitest.NewPost(1, "", "before", "leaver", 1).GetPost())))
	require.NoError(t, apitest.GetError(bob.CancelObligation(ctx, apitest.NewCancellation(1, "", "before", "cancel").GetCancel())))
	_, resume := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-2"})
	require.NoError(t, apitest.GetError(first.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "leaver"})))
	errs := make(chan error, 1)
	go func() {
		errs <- apitest.GetError(bob.PostObligation(ctx, apitest.NewPost(1, "", "after", "leaver", 1).GetPost()))
	}()
	resume()
	apitest.ExpectError(t, <-errs, apierror.NotFound)
}

func TestUnlistedIssuerIsRevocableByID(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	// Like one that has expired, the command line's own token has no record.
	token, claims, err := f.IssueToken(auth.ScopeOperator, auth.AdminID.String(), time.Hour)
	require.NoError(t, err)
	child := issueOperatorToken(t, f.Operator.WithToken(token), "child")
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{TokenId: claims.TokenID})))
	apitest.ExpectRevoked(t, f.Operator, child.Token)
}

func TestRevocationCoversRenewalWithoutAncestors(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	parent := issueOperatorToken(t, f.Operator, "parent")
	child := issueOperatorToken(t, f.Operator.WithToken(parent.Token), "child").Identity
	config, err := f.NewClientConfig()
	require.NoError(t, err)
	issuer, err := auth.LoadTokenIssuer(filepath.Dir(config.CAFile))
	require.NoError(t, err)
	// A gateway of release 0.3.0 renews a token with only the claims that it knows.
	renewal, _, err := issuer.RenewToken(auth.Claims{
		TokenID: child.TokenId, Scope: auth.ScopeOperator, Subject: child.Subject,
		ExpiresAt: time.UnixMilli(child.ExpiresAtMs).Add(time.Hour),
	})
	require.NoError(t, err)
	require.NoError(t, apitest.GetError(f.Operator.WithToken(renewal).GetIdentity(t.Context(), &pb.GetIdentityRequest{})))
	// The call may omit a token that a loaded registry reports too late.
	clustertest.WaitUntil(t, func() error {
		require.NoError(t, apitest.GetError(f.Operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Token: parent.Token})))
		if _, err := f.Operator.WithToken(renewal).GetIdentity(t.Context(), &pb.GetIdentityRequest{}); err == nil {
			return errors.New("the renewal is still valid")
		}
		return nil
	})
}

// See journal/bugs/tokens/late-member-revocation.md.
func TestRevocationThatIsDelayedBeforeItsGatewayEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 1)
	delayedAPI := f.NewGatewayClient(t, 0)
	require.NoError(t, apitest.GetError(delayedAPI.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	request, delayedErrors := &pb.RevokeTokenRequest{Participant: "alice", RequestId: "revocation"}, make(chan error, 1)

	// The first attempt stays in the socket buffer of the paused gateway.
	resumeGateway := f.PauseFirstGateway(t, delayedAPI)
	go func() { delayedErrors <- apitest.GetError(delayedAPI.RevokeToken(ctx, request)) }()
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, request)))
	issued, err := f.Operator.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
	require.NoError(t, err)
	require.NoError(t, apitest.GetError(f.Operator.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	resumeGateway()

	t.Logf("the delayed attempt has error=%v", <-delayedErrors)
	require.NoError(t, apitest.GetError(delayedAPI.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
}
