package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newPostdatedClient returns a client of the first gateway. Its token is alice's, comes from a clock that is an hour
// ahead, and is listed by the registry.
func (p *gatewayPair) newPostdatedClient(ctx context.Context, t *testing.T) (alice serviceClient) {
	issueTime := time.Now().Add(time.Hour)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issueTime))
		alice = p.newClient(t, 0, auth.ScopeParticipant, "alice")
	})
	_, err := alice.ListTokens(ctx, &pb.ListTokensRequest{})
	require.NoError(t, err)
	return alice
}

func TestRemovalWithoutTheTokenListIsUnavailable(t *testing.T) {
	t.Parallel()
	for name, failsAfterRemoval := range map[string]bool{"before the removal": false, "after the removal": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			alice, request := p.newPostdatedClient(ctx, t), &pb.RemoveMemberRequest{Participant: "alice"}
			p.registryFilter.isBlocked.Store(new(func(payload []byte) bool {
				var query pb.RegistryQuery
				// The first byte marks a request of the registry.
				return query.UnmarshalVT(payload[1:]) == nil && query.GetTokens() != nil &&
					p.gateways[0].members.Cache.HasRemoval("alice") == failsAfterRemoval
			}))
			_, err := p.operators[0].RemoveMember(ctx, request)
			expectCode(t, err, connect.CodeUnavailable)

			p.registryFilter.isBlocked.Store(nil)
			_, err = p.operators[0].RemoveMember(ctx, request)
			require.NoError(t, err)
			_, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
			expectCode(t, err, connect.CodeUnauthenticated)
		})
	}
}

func TestAdditionDuringRemovalKeepsNoEarlierTokenOfFastClock(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	alice, laterTokens := p.newPostdatedClient(ctx, t), make(chan string, 1)
	issueLaterToken := sync.OnceFunc(func() {
		issued, err := p.operators[1].IssueToken(ctx,
			&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
		if err != nil {
			t.Errorf("IssueToken has error=%v, expected none", err)
		}
		laterTokens <- issued.GetToken()
	})
	// The removal's second check of the positions waits for the addition.
	p.ledgerFilter.isBlocked.Store(new(func(payload []byte) bool {
		var query pb.LedgerQuery
		if query.UnmarshalVT(payload) == nil && query.GetPositions() != nil &&
			p.gateways[0].members.Cache.HasRemoval("alice") {
			issueLaterToken()
		}
		return false
	}))
	_, err := p.operators[0].RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})
	require.NoError(t, err)
	close(laterTokens)

	_, err = p.newTokenClient(0, <-laterTokens).GetIdentity(ctx, &pb.GetIdentityRequest{})
	require.NoError(t, err)
	_, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
	expectCode(t, err, connect.CodeUnauthenticated)
}
