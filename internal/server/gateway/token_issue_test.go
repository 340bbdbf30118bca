package gateway

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestIssuedTokenOutlastsAnUnpolledRevocationByAFastClock(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	// The first gateway stores what RevokeToken would with a clock that is an hour ahead.
	if err := storeRevocations(p.gateways[0].groups.Ledgers[0], []*pb.RevokedToken{{
		TokenId: getMemberRevocationID("alice"), ExpiresAtMs: time.Now().Add(time.Hour + auth.MaxTokenLifetime).UnixMilli(),
	}}); err != nil {
		t.Fatal(err)
	}
	issued, err := p.operators[1].IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
	require.NoError(t, err)

	if g := p.gateways[1]; !g.pollLedgers(ctx, g.groups.Ledgers, time.Minute) {
		t.Fatal("pollLedgers returned false, expected true")
	}
	_, err = p.newTokenClient(1, issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})
	require.NoError(t, err)
}
