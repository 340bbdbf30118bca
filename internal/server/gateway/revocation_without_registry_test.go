package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// See journal/bug-revocation-without-registry.md.
func TestKnownIssueMemberRevocationWithoutTheRegistryCoversUsedTokenOfFastClock(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger_count=1")...), newTestContext(t)
	f.addMembers(t, "alice")
	alice := f.operator.WithToken(f.issueTokenOfFastClock(t, "alice"))
	listed, err := alice.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})
	if len(listed.GetTokens()) != 1 {
		t.Fatalf("ListTokens = %v, %v; expected token_count=1", listed, err)
	}

	restartShard := f.killNodes("coordinator")
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	restartShard()
	f.RequireReady()
	requireNoError(t, getError(f.operator.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})))
	// A gateway that completes the revocation from the registry's list gets more than the documented 2.5 s.
	time.Sleep(3 * time.Second)

	err = getError(alice.GetIdentity(ctx, &pb.GetIdentityRequest{}))
	if err == nil {
		err = errors.New("GetIdentity with a revoked member's token succeeded, expected UNAUTHENTICATED")
	} else if client.GetError(err).GetCode() == unauthenticatedCode {
		err = nil
	}
	knownissue.ExpectFailure(t, "token succeeded", err)
}
