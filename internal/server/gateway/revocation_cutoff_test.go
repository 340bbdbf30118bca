package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestCutoffCoversOnlyEarlierTokensOfFastClock(t *testing.T) {
	t.Parallel()
	for name, isVerified := range map[string]bool{"verified by another gateway": true, "only in the registry": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			g, earlierClient := p.gateways[0], p.newPostdatedClient(ctx, t)
			if !isVerified {
				g.tokens.mutex.Lock()
				clear(g.tokens.observed)
				g.tokens.mutex.Unlock()
			}
			p.registryFilter.isBlocked.Store(new(func([]byte) bool { return true }))
			response, err := p.operators[1].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
			if !response.GetUnchecked() {
				t.Fatalf("RevokeToken = %v, %v; expected unchecked=true", response, err)
			}
			p.registryFilter.isBlocked.Store(nil)
			laterClients := []serviceClient{p.newPostdatedClient(ctx, t), p.issueMemberClient(ctx, t)}

			g.pollLedgers(ctx, g.groups.Ledgers, time.Minute)
			for !isVerified && len(g.tokens.listCutoffs()) > 0 && ctx.Err() == nil {
				g.completeRevocations(ctx)
			}
			_, err = earlierClient.GetIdentity(ctx, &pb.GetIdentityRequest{})
			expectCode(t, err, connect.CodeUnauthenticated)
			for _, laterClient := range laterClients {
				_, err = laterClient.GetIdentity(ctx, &pb.GetIdentityRequest{})
				require.NoError(t, err)
			}
		})
	}
}

// usePostdatedToken uses a token of alice from a clock that is 1 hour ahead on the first gateway, without a listing.
func (p *gatewayPair) usePostdatedToken(ctx context.Context, t *testing.T) (alice serviceClient) {
	issueTime := time.Now().Add(time.Hour)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issueTime))
		alice = p.newClient(t, 0, auth.ScopeParticipant, "alice")
	})
	_, err := alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
	require.NoError(t, err)
	return alice
}

func TestCheckedRevocationCoversUnrecordedTokenOfAnotherGateway(t *testing.T) {
	t.Parallel()
	for name, isRemoval := range map[string]bool{"RevokeToken": false, "RemoveMember": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			g, alice := p.gateways[0], p.usePostdatedToken(ctx, t)
			// This is all that recordTokens achieves without the registry.
			g.observeTokens(slices.Collect(maps.Values(g.tokens.unrecorded)))
			var err error
			if isRemoval {
				_, err = p.operators[1].RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})
			} else {
				_, err = p.operators[1].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
			}
			require.NoError(t, err)
			g.pollLedgers(ctx, g.groups.Ledgers, time.Minute)
			_, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
			expectCode(t, err, connect.CodeUnauthenticated)
		})
	}
}

func TestKnownIssueMemberRevocationCoversUsedTokenWithoutAnObservation(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	g, alice := p.gateways[0], p.usePostdatedToken(ctx, t)
	_, err := p.operators[1].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
	require.NoError(t, err)
	g.pollLedgers(ctx, g.groups.Ledgers, time.Minute)
	if _, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{}); err == nil {
		err = errors.New("the token is still valid")
	} else if connect.CodeOf(err) == connect.CodeUnauthenticated {
		err = nil
	}
	knownissue.ExpectFailure(t, "still valid", err)
}

func TestCutoffNeedsAnEarlierObservationOfOneOfItsLedgers(t *testing.T) {
	expiresAtMS := time.Now().Add(auth.MaxTokenLifetime).UnixMilli()
	cutoff, _ := parseRevocationCutoff(
		&pb.RevokedToken{TokenId: getMemberRevocationID("alice") + cutoffSeparator + "6", ExpiresAtMs: expiresAtMS})
	claims := auth.Claims{Scope: auth.ScopeParticipant, Subject: "alice", IssuedAtMS: time.Now().Add(time.Hour).UnixMilli()}
	for observation, isCovered := range map[*pb.TokenObservation]bool{
		nil: false, {LedgerMask: 1}: false, {LedgerMask: 3}: true,
		{LedgerMask: 7, RevocationExpiresAtMs: expiresAtMS}:     false,
		{LedgerMask: 7, RevocationExpiresAtMs: expiresAtMS - 1}: true,
	} {
		if cutoff.coversToken(claims, observation) != isCovered {
			t.Errorf("coversToken = %t for observation={%v}", !isCovered, observation)
		}
	}
}

// slowRegistryLink is a slowLink whose answers are an empty pb.RegistryResult.
type slowRegistryLink struct{ grouptest.SlowLink }

type slowRegistryStream struct{ grpc.ClientStream }

func (l slowRegistryLink) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := l.SlowLink.NewStream(ctx, description, method)
	return slowRegistryStream{stream}, err
}

func (s slowRegistryStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if chunk, isChunk := message.(*pb.GroupChunk); isChunk {
		chunk.Data = nil
	}
	return err
}

func TestMemberRevocationReadsTheTokenListOverASlowLink(t *testing.T) {
	link := slowRegistryLink{grouptest.SlowLink{RoundTrip: members.RegistryTimeout - 100*time.Millisecond}}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, g *Gateway) *pb.Error {
		g.members = &members.Directory{Host: &g.groups.Ledgers[0].Group}
		ctx = access.WithCaller(ctx, &access.Caller{Claims: auth.Claims{Scope: auth.ScopeOperator}})
		if _, isListed := g.buildRevocations(ctx, getMemberRevocationID("alice"), "alice", tokenListTimeout); !isListed {
			return newUnlistedTokensError("alice")
		}
		return nil
	}))
}
