package tokens_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// See journal/bugs/tokens/revocation-without-registry.md.
func TestMemberRevocationWithoutTheRegistryCoversUsedTokenOfFastClock(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=1")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	alice := f.Operator.WithToken(f.IssueTokenOfFastClock(t, "alice"))
	listed, err := alice.ListTokens(ctx, &pb.ListTokensRequest{Subject: "alice"})
	if len(listed.GetTokens()) != 1 {
		t.Fatalf("ListTokens = %v, %v; expected token_count=1", listed, err)
	}

	f.KillNodes("coordinator")
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	apitest.ExpectError(t, apitest.GetError(alice.GetIdentity(ctx, &pb.GetIdentityRequest{})), apierror.Unauthenticated, "revoked")
}

func TestMemberRevocationWithoutTheRegistryIsCompletedByARestartedGateway(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=1", "max_clock_skew=1s")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	alice := f.Operator.WithToken(f.IssueTokenOfFastClock(t, "alice"))
	require.NoError(t, apitest.GetError(alice.ListTokens(ctx, &pb.ListTokensRequest{})))
	// The gateway forgets that it has verified the token.
	f.RestartNodes(t, "gateway-1")

	restartShard := f.KillNodes("coordinator")
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	f.KillNodes("gateway-1")()
	restartShard()
	clustertest.WaitUntil(t, func() error {
		if _, err := alice.GetIdentity(ctx, &pb.GetIdentityRequest{}); client.GetError(err).GetCode() != apierror.Unauthenticated {
			return fmt.Errorf("GetIdentity has error=%w, expected a revoked token", err)
		}
		return nil
	})
}
