package tokens_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newLimitedRequest(participant string, permissions ...string) *pb.IssueTokenRequest {
	request := newIssueRequest(participant)
	request.Permissions = permissions
	return request
}

func TestMemberIssuesOnlyNarrowerTokensOfItsOwn(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	request := newLimitedRequest("alice", "post", "admin")
	request.LifetimeMs, request.RenewableMs = time.Hour.Milliseconds(), new(int64(0))
	parent, err := p.operators[0].IssueToken(ctx, request)
	require.NoError(t, err)
	alice := p.newTokenClient(0, parent.Token)

	child, err := alice.IssueToken(ctx, newLimitedRequest("", "post"))
	require.NoError(t, err)
	identity := child.Identity
	if identity.Subject != "alice" || !slices.Equal(identity.Permissions, []string{"post"}) ||
		max(identity.ExpiresAtMs, identity.RenewableUntilMs) != parent.Identity.ExpiresAtMs {
		t.Errorf("identity=%v, expected alice's with post, until expires_at_ms=%d", identity, parent.Identity.ExpiresAtMs)
	}
	inherited, err := alice.IssueToken(ctx, newIssueRequest("alice"))
	if err != nil || !slices.Equal(inherited.Identity.Permissions, request.Permissions) {
		t.Errorf("IssueToken without permissions = %v, %v; expected %v", inherited, err, request.Permissions)
	}
	trader := p.newTokenClient(1, child.Token)
	renewed, err := trader.RenewToken(ctx, &pb.RenewTokenRequest{})
	require.NoError(t, err)
	withdrawal := &pb.FundsRequest{Ledger: 1, Amount: 1, RequestId: "theft"}
	batch := &pb.WriteBatchRequest{Writes: []*pb.Write{{Kind: &pb.Write_Withdraw{Withdraw: withdrawal}}}}
	for _, err := range []error{
		apitest.GetError(p.newTokenClient(1, renewed.Token).Withdraw(ctx, withdrawal)),
		apitest.GetError(trader.WriteBatch(ctx, batch)),
		apitest.GetError(trader.ListAccounts(ctx, &pb.ListAccountsRequest{})),
		apitest.GetError(trader.IssueToken(ctx, newIssueRequest("alice"))),
		apitest.GetError(alice.IssueToken(ctx, newLimitedRequest("alice", "funds"))),
		apitest.GetError(alice.IssueToken(ctx, newIssueRequest("bob"))),
		apitest.GetError(alice.IssueToken(ctx, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "alice"})),
		apitest.GetError(alice.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})),
	} {
		expectCode(t, err, connect.CodePermissionDenied)
	}
	expectCode(t, apitest.GetError(alice.IssueToken(ctx, newLimitedRequest("alice", "write"))), connect.CodeInvalidArgument)

	require.NoError(t, apitest.GetError(p.operators[1].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	expectCode(t, checkToken(ctx, trader), connect.CodeUnauthenticated)
}

func TestMemberRevokesOnlyItsOwnTokensThatAreNoWider(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	issueToken := func(api serviceClient, request *pb.IssueTokenRequest) *pb.IssueTokenResponse {
		issued, err := api.IssueToken(ctx, request)
		require.NoError(t, err)
		return issued
	}
	root, other := issueToken(p.operators[0], newIssueRequest("alice")), issueToken(p.operators[0], newIssueRequest("bob"))
	alice := p.newTokenClient(0, root.Token)
	manager := issueToken(alice, newLimitedRequest("alice", "read", "admin"))
	managerClient := p.newTokenClient(0, manager.Token)
	reader := issueToken(managerClient, newLimitedRequest("alice", "read"))

	expectCode(t, apitest.GetError(alice.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: other.Token})), connect.CodeNotFound)
	expectCode(t, apitest.GetError(alice.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: other.Identity.TokenId})),
		connect.CodeNotFound)
	expectCode(t, apitest.GetError(managerClient.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: root.Identity.TokenId})),
		connect.CodePermissionDenied)
	require.NoError(t, apitest.GetError(alice.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: manager.Identity.TokenId})))
	p.gateways[1].PollOnce(t)
	for _, revoked := range []*pb.IssueTokenResponse{manager, reader} {
		expectCode(t, checkToken(ctx, p.newTokenClient(1, revoked.Token)), connect.CodeUnauthenticated)
	}
	require.NoError(t, checkToken(ctx, alice))
	require.NoError(t, checkToken(ctx, p.newTokenClient(1, other.Token)))
}

func TestMemberHasALimitOfTokens(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	alice := p.newClient(t, 0, auth.ScopeParticipant, "alice")
	for range 99 {
		require.NoError(t, checkToken(ctx, p.newClient(t, 0, auth.ScopeParticipant, "alice")))
	}
	expectCode(t, apitest.GetError(alice.IssueToken(ctx, newIssueRequest("alice"))), connect.CodePermissionDenied)
	require.NoError(t, apitest.GetError(p.operators[0].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	require.NoError(t, apitest.GetError(p.issueMemberClient(ctx, t).IssueToken(ctx, newIssueRequest("alice"))))
}

func TestExpiredTokensDoNotCountAgainstTheLimit(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	alice, request := p.newClient(t, 0, auth.ScopeParticipant, "alice"), newIssueRequest("alice")
	request.LifetimeMs = 1000
	for issuedCount := 0; issuedCount < 110 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if apitest.GetError(alice.IssueToken(ctx, request)) == nil {
			issuedCount++
		}
	}
	require.NoError(t, ctx.Err())
}

func TestConcurrentIssuesKeepTheLimitOfTokens(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	var calls sync.WaitGroup
	var issuedCount atomic.Int32
	for gatewayIndex := range 2 {
		alice := p.newClient(t, gatewayIndex, auth.ScopeParticipant, "alice")
		for range 20 {
			calls.Go(func() {
				for apitest.GetError(alice.IssueToken(ctx, newIssueRequest("alice"))) == nil {
					issuedCount.Add(1)
				}
			})
		}
	}
	calls.Wait()
	if count := issuedCount.Load(); count < 98 || count > 99 {
		t.Errorf("issued_count=%d, expected 100 tokens with the one or two issuers that were listed by then", count)
	}
}

func TestLimitedTokenAwaitsTheEndOfAnUpgrade(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPairInVersion(t, machine.VersionTokenEpochs-1)
	expectCode(t, apitest.GetError(p.operators[0].IssueToken(ctx, newLimitedRequest("alice", "read"))), connect.CodeInvalidArgument)
	expectCode(t, apitest.GetError(p.issueMemberClient(ctx, t).IssueToken(ctx, newIssueRequest("alice"))), connect.CodeInvalidArgument)
}
