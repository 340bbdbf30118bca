package gateway_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func issueOperatorToken(t *testing.T, api *client.Client, subject string) *pb.IssueTokenResponse {
	t.Helper()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: subject}
	issued, err := api.IssueToken(newTestContext(t), request)
	requireNoError(t, err)
	return issued
}

func expectRevoked(t *testing.T, api *client.Client, token string) {
	t.Helper()
	expectError(t, getError(api.WithToken(token).GetIdentity(t.Context(), &pb.GetIdentityRequest{})),
		unauthenticatedCode, "revoked")
}

func TestIssuedTokenIsRevocableOnAnyGateway(t *testing.T) {
	f := startFixture(t, twoGateways...)
	first, second := f.newGatewayClient(t, 0), f.newGatewayClient(t, 1)
	for _, subject := range []string{"contractor", "admin-1"} {
		issued := issueOperatorToken(t, first, subject)
		request := &pb.RevokeTokenRequest{TokenId: issued.Identity.TokenId}
		requireNoError(t, getError(second.RevokeToken(t.Context(), request)))
		expectRevoked(t, second, issued.Token)
	}
}

func TestRevocationCoversDerivedTokens(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	leaked, unrelated := issueOperatorToken(t, f.operator, "leaked"), issueOperatorToken(t, f.operator, "unrelated")
	child := issueOperatorToken(t, f.operator.WithToken(leaked.Token), "child")
	grandchild := issueOperatorToken(t, f.operator.WithToken(child.Token), "grandchild")
	requireNoError(t, getError(f.operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Token: leaked.Token})))
	expectRevoked(t, f.operator, child.Token)
	expectRevoked(t, f.operator, grandchild.Token)
	listed, err := f.operator.WithToken(unrelated.Token).ListTokens(t.Context(),
		&pb.ListTokensRequest{Subject: "grandchild"})
	if len(listed.GetTokens()) != 1 || !listed.Tokens[0].Revoked {
		t.Errorf("ListTokens = {%v}, %v; expected one revoked token", listed, err)
	}
}

func (f *fixture) listActions(t *testing.T, kind pb.ActionKind) (actions []*pb.OperatorAction) {
	t.Helper()
	request := &pb.ListOperatorActionsRequest{Kind: kind}
	for action, err := range f.operator.IterateOperatorActions(t.Context(), request) {
		requireNoError(t, err)
		actions = append(actions, action)
	}
	return actions
}

func TestRevocationWithoutRegistry(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	api, tokenID := f.newClientWithoutRetries(t), issueOperatorToken(t, f.operator, "leaked").Identity.TokenId
	restartShard := f.killNodes("coordinator")
	requireNoError(t, getError(api.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: tokenID})))
	t.Run("mistyped ID", func(t *testing.T) {
		request := &pb.RevokeTokenRequest{TokenId: tokenID[1:] + tokenID[:1]}
		expectError(t, getError(api.RevokeToken(ctx, request)), unavailableCode, "mistyped")
	})
	f.killNodes("gateway")()
	restartShard()
	f.RequireReady()
	clustertest.WaitUntil(t, func() error {
		actions := f.listActions(t, pb.ActionKind_ACTION_KIND_REVOKE_TOKEN)
		isOfToken := func(action *pb.OperatorAction) bool { return action.Details == "token_id="+tokenID }
		if !slices.ContainsFunc(actions, isOfToken) {
			return fmt.Errorf("actions=%v, expected the revocation of token_id=%s", actions, tokenID)
		}
		return nil
	})
}

func TestRevocationWithoutLedgersTakesEffect(t *testing.T) {
	f, ctx := startFixture(t, twoGateways...), newTestContext(t)
	first := f.newClient(t, func(config *client.Config) {
		config.Addresses, config.RetryTimeout = config.Addresses[:1], -1
	})
	token := issueOperatorToken(t, first, "leaked").Token
	restartLedger := f.killNodes("ledger/1")
	expectError(t, getError(first.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})), unavailableCode)
	expectRevoked(t, first, token)
	restartLedger()
	second := f.newGatewayClient(t, 1).WithToken(token)
	clustertest.WaitUntil(t, func() error {
		_, err := second.GetIdentity(ctx, &pb.GetIdentityRequest{})
		if client.GetError(err).GetCode() != unauthenticatedCode {
			return fmt.Errorf("the other gateway answers with error=%w, expected a revoked token", err)
		}
		return nil
	})
	status, err := first.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	requireNoError(t, err)
	if revocations := status.Ledgers[0].Status.GetRevokedTokens(); len(revocations) > 0 {
		t.Errorf("the cluster's status has revoked_tokens=%v, expected none", revocations)
	}
}

func TestPausedGatewayRefusesRemovedMember(t *testing.T) {
	f, ctx := startFixture(t, twoGateways...), newTestContext(t)
	first, bob := f.newGatewayClient(t, 0), f.newGatewayClient(t, 1).WithToken(f.IssueParticipantToken("bob"))
	f.addMembers(t, "leaver")
	requireNoError(t, getError(bob.PostObligation(ctx, newPost(1, "", "before", "leaver", 1).GetPost())))
	requireNoError(t, getError(bob.CancelObligation(ctx, newCancellation(1, "", "before", "cancel").GetCancel())))
	_, resume := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-2"})
	requireNoError(t, getError(first.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "leaver"})))
	errs := make(chan error, 1)
	go func() { errs <- getError(bob.PostObligation(ctx, newPost(1, "", "after", "leaver", 1).GetPost())) }()
	resume()
	expectError(t, <-errs, notFoundCode)
}

func TestUnlistedIssuerIsRevocableByID(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	// Like one that has expired, the command line's own token has no record.
	token, claims, err := f.IssueToken(auth.ScopeOperator, auth.AdminID.String(), time.Hour)
	requireNoError(t, err)
	child := issueOperatorToken(t, f.operator.WithToken(token), "child")
	requireNoError(t, getError(f.operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{TokenId: claims.TokenID})))
	expectRevoked(t, f.operator, child.Token)
}

func TestRevocationCoversRenewalWithoutAncestors(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	parent := issueOperatorToken(t, f.operator, "parent")
	child := issueOperatorToken(t, f.operator.WithToken(parent.Token), "child").Identity
	config, err := f.NewClientConfig()
	requireNoError(t, err)
	issuer, err := auth.LoadTokenIssuer(filepath.Dir(config.CAFile))
	requireNoError(t, err)
	// A gateway of release 0.3.0 renews a token with only the claims that it knows.
	renewal, _, err := issuer.RenewToken(auth.Claims{
		TokenID: child.TokenId, Scope: auth.ScopeOperator, Subject: child.Subject,
		ExpiresAt: time.UnixMilli(child.ExpiresAtMs).Add(time.Hour),
	})
	requireNoError(t, err)
	requireNoError(t, getError(f.operator.WithToken(renewal).GetIdentity(t.Context(), &pb.GetIdentityRequest{})))
	// The call may omit a token that a loaded registry reports too late.
	clustertest.WaitUntil(t, func() error {
		requireNoError(t, getError(f.operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Token: parent.Token})))
		if _, err := f.operator.WithToken(renewal).GetIdentity(t.Context(), &pb.GetIdentityRequest{}); err == nil {
			return errors.New("the renewal is still valid")
		}
		return nil
	})
}
