package gateway_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// See journal/bugs/tokens/revocation-without-registry.md.
func TestMemberRevocationWithoutTheRegistryCoversUsedTokenOfFastClock(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger_count=1")...), newTestContext(t)
	f.addMembers(t, "alice")
	alice := f.operator.WithToken(f.issueTokenOfFastClock(t, "alice"))
	listed, err := alice.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})
	if len(listed.GetTokens()) != 1 {
		t.Fatalf("ListTokens = %v, %v; expected token_count=1", listed, err)
	}

	f.killNodes("coordinator")
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	expectError(t, getError(alice.GetIdentity(ctx, &pb.GetIdentityRequest{})), unauthenticatedCode, "revoked")
}

func TestMemberRevocationWithoutTheRegistryIsCompletedByARestartedGateway(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger_count=1", "max_clock_skew=1s")...), newTestContext(t)
	f.addMembers(t, "alice")
	alice := f.operator.WithToken(f.issueTokenOfFastClock(t, "alice"))
	requireNoError(t, getError(alice.ListTokens(ctx, &pb.ListTokensRequest{})))
	// The gateway forgets that it has verified the token.
	f.restartNodes(t, "gateway-1")

	restartShard := f.killNodes("coordinator")
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	f.killNodes("gateway-1")()
	restartShard()
	clustertest.WaitUntil(t, func() error {
		if _, err := alice.GetIdentity(ctx, &pb.GetIdentityRequest{}); client.GetError(err).GetCode() != unauthenticatedCode {
			return fmt.Errorf("GetIdentity has error=%w, expected a revoked token", err)
		}
		return nil
	})
}
