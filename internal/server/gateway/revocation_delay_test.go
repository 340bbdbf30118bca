package gateway

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// decodeTokensQuery returns nil if payload is another query of the registry.
func decodeTokensQuery(payload []byte) *pb.TokensQuery {
	var query pb.RegistryQuery
	if query.UnmarshalVT(payload[1:]) != nil {
		return nil
	}
	return query.GetTokens()
}

func TestRemovalThatIsDelayedInItsTokenListEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	for name, requestID := range map[string]string{"added again": "", "finished call": "first"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			request := &pb.RemoveMemberRequest{Participant: "alice", RequestId: requestID}
			blocked, released, result := make(chan struct{}, 1), make(chan struct{}), make(chan error, 1)
			release := sync.OnceFunc(func() { close(released) })
			defer release()
			p.registryFilter.isBlocked.Store(new(func(payload []byte) bool {
				if decodeTokensQuery(payload) != nil && p.gateways[0].members.Cache.HasRemoval("alice") {
					wait.NotifyWaiter(blocked)
					<-released
				}
				return false
			}))
			go func() {
				_, err := p.operators[0].RemoveMember(ctx, request)
				result <- err
			}()
			select {
			case <-blocked:
			case err := <-result:
				t.Fatalf("RemoveMember returned error=%v before its second token list", err)
			}
			// These are the last step of another attempt, or an addition.
			g := p.gateways[1]
			if callKey, _ := members.BuildCallKey("RemoveMember", requestID, "alice"); callKey == "" {
				_, err := p.operators[1].AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})
				require.NoError(t, err)
			} else if err := g.members.FinishCall(ctx, callKey); err != nil {
				t.Fatal(err)
			}
			claims := newPostdatedClaims("later")
			if err := g.recordIssue(ctx, claims); err != nil {
				t.Fatal(err)
			}
			release()
			require.NoError(t, <-result)
			if p.gateways[0].tokens.isRevoked(claims) {
				t.Error("isRevoked = true for the later token, expected false")
			}
		})
	}
}

func newPostdatedClaims(tokenID string) auth.Claims {
	return auth.Claims{
		TokenID: tokenID, Scope: auth.ScopeParticipant, Subject: "alice",
		IssuedAtMS: time.Now().Add(time.Minute).UnixMilli(), ExpiresAt: time.Now().Add(time.Hour),
	}
}

func TestUncheckedRevocationOnlyQueuesItsAction(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	var hasExtraQuery atomic.Bool
	p.registryFilter.isBlocked.Store(new(func(payload []byte) bool {
		query := decodeTokensQuery(payload)
		if query.GetLimit() == 1 {
			hasExtraQuery.Store(true)
		}
		return query != nil
	}))
	for _, isDuplicate := range []bool{false, true} {
		response, err := p.operators[0].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice", RequestId: "first"})
		if err != nil || !response.Unchecked || response.Duplicate != isDuplicate || hasExtraQuery.Load() {
			t.Errorf("RevokeToken = {%v}, %v with is_duplicate=%t, has_extra_query=%t",
				response, err, isDuplicate, hasExtraQuery.Load())
		}
	}
	for expectedCount := range 2 {
		listed, err := p.operators[1].ListOperatorActions(ctx, &pb.ListOperatorActionsRequest{})
		require.NoError(t, err)
		actionCount := 0
		for _, action := range listed.Actions {
			if action.Kind == pb.ActionKind_ACTION_KIND_REVOKE_TOKEN {
				actionCount++
			}
		}
		if actionCount != expectedCount {
			t.Errorf("action_count=%d, expected %d", actionCount, expectedCount)
		}
		p.gateways[0].actions.FlushActions(ctx)
	}
}

func TestPartialObservationIsCompletedBeforeItIsRecorded(t *testing.T) {
	t.Parallel()
	_, p := startGatewayPair(t)
	g, records := p.gateways[0], []*pb.TokenRecord{buildTokenRecord(newPostdatedClaims("first"))}
	g.tokens.addObservations(records, 2)
	if ledgerMask := g.observeTokens(records)[0].Observation.GetLedgerMask(); ledgerMask != 3 {
		t.Errorf("ledger_mask=%d, expected 3", ledgerMask)
	}
}
