package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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
				clear(g.tokens.verified)
				g.tokens.mutex.Unlock()
			}
			p.registryFilter.isBlocked.Store(new(func([]byte) bool { return true }))
			response, err := p.operators[1].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
			if !response.GetUnchecked() {
				t.Fatalf("RevokeToken = %v, %v; expected unchecked=true", response, err)
			}
			p.registryFilter.isBlocked.Store(nil)
			laterClients := []serviceClient{p.newPostdatedClient(ctx, t), p.issueMemberClient(ctx, t)}

			g.pollLedgers(ctx, g.ledgers, time.Minute)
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

func TestLedgerClocksIgnoreAMinorityOfWrongTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clocks ledgerClocks
		now := time.Now()
		for index, timeMS := range []int64{1, 8_000, 12_000, 3_600_000} {
			clocks.setSample(uint32(index+1), timeMS, now)
		}
		timeMS := clocks.convertToLedgerTime(now.Add(time.Second))
		if offset := clocks.convertToLocalTime(timeMS).Sub(now); timeMS != 11_000 || offset != time.Second {
			t.Errorf("time_ms=%d and offset=%s, expected 11000 and 1s", timeMS, offset)
		}
	})
}

// slowRegistryLink is a slowLink whose answers are an empty pb.RegistryResult.
type slowRegistryLink struct{ slowLink }

type slowRegistryStream struct{ grpc.ClientStream }

func (l slowRegistryLink) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := l.slowLink.NewStream(ctx, description, method)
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
	link := slowRegistryLink{slowLink{roundTrip: registryTimeout - 100*time.Millisecond}}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, g *Gateway) *pb.Error {
		g.members = &memberDirectory{host: &g.ledgers[0].group}
		ctx = context.WithValue(ctx, callerKey{}, &caller{claims: auth.Claims{Scope: auth.ScopeOperator}})
		if _, isListed := g.buildRevocations(ctx, getMemberRevocationID("alice"), "alice", tokenListTimeout); !isListed {
			return newUnlistedTokensError("alice")
		}
		return nil
	}))
}
