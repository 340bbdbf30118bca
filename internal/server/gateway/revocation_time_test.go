package gateway_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestMemberRevocationThatWaitsForALedgerEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger_count=1")...), newTestContext(t)
	f.addMembers(t, "alice")
	earlierToken, api := f.IssueParticipantToken("alice"), f.newClientWithoutRetries(t)
	requireNoError(t, getError(api.GetIdentity(ctx, &pb.GetIdentityRequest{})))
	f.killNodes("ledger/1")
	time.Sleep(3 * time.Second)
	revocationErrors := make(chan error, 1)
	go func() {
		revocationErrors <- getError(api.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"}))
	}()
	// The call waits 3 s for a ledger. The registry lists the later token before that ends.
	time.Sleep(2 * time.Second)
	laterAPI := api.WithToken(f.IssueParticipantToken("alice"))
	requireNoError(t, getError(laterAPI.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))

	expectError(t, <-revocationErrors, unavailableCode, "only this gateway")
	expectRevoked(t, api, earlierToken)
	requireNoError(t, getError(laterAPI.GetIdentity(ctx, &pb.GetIdentityRequest{})))
}

func TestIssuedTokenOutlastsAnEarlierRevocationByAFastClock(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "alice")
	f.RevokeMemberAt("alice", time.Now().Add(time.Hour))
	// Each new token works, and the next revocation ends it, even without the registry's list of tokens.
	for _, isRegistryDown := range []bool{false, true} {
		issued, err := f.operator.IssueToken(ctx,
			&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
		requireNoError(t, err)
		requireNoError(t, getError(f.operator.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
		if isRegistryDown {
			f.killNodes("coordinator")
		}
		requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
		expectRevoked(t, f.operator, issued.Token)
	}
}

func TestMemberRevocationCoversATokenThatTheRegistryListsLate(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger_count=1")...), newTestContext(t)
	f.addMembers(t, "alice")
	token := f.issueTokenOfFastClock(t, "alice")
	requireNoError(t, getError(f.operator.WithToken(token).ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))
	_, resumeShard := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "coordinator"})
	_, resumeLedger := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/1"})
	time.Sleep(3 * time.Second)
	revocationErrors := make(chan error, 1)
	go func() {
		revocationErrors <- getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"}))
	}()
	// The call's first read of the registry times out after 2 s, and it then waits for a ledger.
	time.Sleep(2500 * time.Millisecond)
	resumeShard()
	resumeLedger()
	requireNoError(t, <-revocationErrors)
	expectRevoked(t, f.operator, token)
}

func TestMemberRevocationWithoutTheRegistryIsUnchecked(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger_count=1")...), newTestContext(t)
	f.addMembers(t, "alice")
	currentToken, postdatedToken := f.IssueParticipantToken("alice"), f.issueTokenOfFastClock(t, "alice")
	requireNoError(t,
		getError(f.operator.WithToken(postdatedToken).ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))
	request := &pb.RevokeTokenRequest{Participant: "alice"}

	restartShard := f.killNodes("coordinator")
	if response, err := f.operator.RevokeToken(ctx, request); !response.GetUnchecked() {
		t.Errorf("RevokeToken without the registry = %v, %v; expected unchecked=true", response, err)
	}
	expectRevoked(t, f.operator, currentToken)

	restartShard()
	f.RequireReady()
	requireNoError(t, getError(f.operator.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))
	if response, err := f.operator.RevokeToken(ctx, request); err != nil || response.Unchecked {
		t.Errorf("RevokeToken with the registry = %v, %v; expected unchecked=false", response, err)
	}
	expectRevoked(t, f.operator, postdatedToken)
}
