package tokens_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestMemberRevocationThatWaitsForALedgerEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=1")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	earlierToken, api := f.IssueParticipantToken("alice"), f.NewClientWithoutRetries(t)
	require.NoError(t, apitest.GetError(api.GetIdentity(ctx, &pb.GetIdentityRequest{})))
	f.KillNodes("ledger/1")
	time.Sleep(3 * time.Second)
	revocationErrors := make(chan error, 1)
	go func() {
		revocationErrors <- apitest.GetError(api.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"}))
	}()
	// The call waits 3 s for a ledger. The registry lists the later token before that ends.
	time.Sleep(2 * time.Second)
	laterAPI := api.WithToken(f.IssueParticipantToken("alice"))
	require.NoError(t, apitest.GetError(laterAPI.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))

	apitest.ExpectError(t, <-revocationErrors, apierror.Unavailable, "only this gateway")
	apitest.ExpectRevoked(t, api, earlierToken)
	require.NoError(t, apitest.GetError(laterAPI.GetIdentity(ctx, &pb.GetIdentityRequest{})))
}

func TestIssuedTokenOutlastsAnEarlierRevocationByAFastClock(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	f.RevokeMemberAt("alice", time.Now().Add(time.Hour))
	// Each new token works, and the next revocation ends it, even without the registry's list of tokens.
	for _, isRegistryDown := range []bool{false, true} {
		issued, err := f.Operator.IssueToken(ctx,
			&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
		require.NoError(t, err)
		require.NoError(t, apitest.GetError(f.Operator.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
		if isRegistryDown {
			f.KillNodes("coordinator")
		}
		require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
		apitest.ExpectRevoked(t, f.Operator, issued.Token)
	}
}

func TestMemberRevocationCoversATokenThatTheRegistryListsLate(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=1")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	token := f.IssueTokenOfFastClock(t, "alice")
	require.NoError(t, apitest.GetError(f.Operator.WithToken(token).ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))
	_, resumeShard := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "coordinator"})
	_, resumeLedger := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/1"})
	time.Sleep(3 * time.Second)
	revocationErrors := make(chan error, 1)
	go func() {
		revocationErrors <- apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"}))
	}()
	// The call's first read of the registry times out after 2 s, and it then waits for a ledger.
	time.Sleep(2500 * time.Millisecond)
	resumeShard()
	resumeLedger()
	require.NoError(t, <-revocationErrors)
	apitest.ExpectRevoked(t, f.Operator, token)
}

func TestMemberRevocationWithoutTheRegistryIsUnchecked(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=1")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	currentToken, postdatedToken := f.IssueParticipantToken("alice"), f.IssueTokenOfFastClock(t, "alice")
	require.NoError(t,
		apitest.GetError(f.Operator.WithToken(postdatedToken).ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))
	request := &pb.RevokeTokenRequest{Participant: "alice"}

	restartShard := f.KillNodes("coordinator")
	if response, err := f.Operator.RevokeToken(ctx, request); !response.GetUnchecked() {
		t.Errorf("RevokeToken without the registry = %v, %v; expected unchecked=true", response, err)
	}
	apitest.ExpectRevoked(t, f.Operator, currentToken)

	restartShard()
	f.RequireReady()
	require.NoError(t, apitest.GetError(f.Operator.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))
	if response, err := f.Operator.RevokeToken(ctx, request); err != nil || response.Unchecked {
		t.Errorf("RevokeToken with the registry = %v, %v; expected unchecked=false", response, err)
	}
	apitest.ExpectRevoked(t, f.Operator, postdatedToken)
}
