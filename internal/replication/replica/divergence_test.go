package replica

import (
	"context"
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordHistory returns a stopped group that has committed key, and its term.
func recordHistory(t *testing.T, key string) (g *testGroup, term uint64) {
	g = startGroup(t, nil)
	g.addKey(key)
	g.expectOrdinals(key, map[string]uint64{key: 1})
	term = g.members[0].node.GetStatus().Term
	for _, member := range g.members {
		g.killMember(member)
	}
	return g, term
}

// recordHistoriesInOneTerm returns groups that have committed "kept" and "discarded". The number of elections varies,
// so it records histories until two have the same term.
func recordHistoriesInOneTerm(t *testing.T) (kept, discarded *testGroup) {
	groups := map[string]map[uint64]*testGroup{"kept": {}, "discarded": {}}
	for {
		for key, groupsByTerm := range groups {
			g, term := recordHistory(t, key)
			groupsByTerm[term] = g
			if kept, discarded = groups["kept"][term], groups["discarded"][term]; kept != nil && discarded != nil {
				return kept, discarded
			}
		}
	}
}

// expectOrdinals compares each member's state with expected, once the member has applied lastKey.
func (g *testGroup) expectOrdinals(lastKey string, expected map[string]uint64) {
	g.t.Helper()
	for index, member := range g.members {
		var ordinals map[string]uint64
		waitUntil(g.t, "key="+lastKey, func() bool {
			member.node.WithState(func() { ordinals = maps.Clone(member.state.ordinals) })
			return ordinals[lastKey] != 0
		})
		if !maps.Equal(ordinals, expected) {
			g.t.Fatalf("member %d has ordinals=%v, expected %v", index+1, ordinals, expected)
		}
	}
}

// acceptLossOnceReachable repeats AcceptDataLoss while a status call fails before any acceptance is sent.
func acceptLossOnceReachable(t *testing.T, admin *Client) (err error) {
	waitUntil(t, "a status from every member", func() bool {
		var evidence string
		evidence, err = admin.AcceptDataLoss(t.Context())
		return err == nil || evidence != "" || !strings.Contains(err.Error(), "does not answer")
	})
	return err
}

// expectMemberRefusals repeats each call while a member is unreachable or its survey is incomplete.
func expectMemberRefusals(ctx context.Context, t *testing.T, admin *Client, code codes.Code, cause error) {
	t.Helper()
	expected := status.Error(code, cause.Error())
	for index, member := range admin.members {
		var err error
		waitUntil(t, "a complete survey", func() bool {
			_, err = member.AcceptDataLoss(ctx, &pb.GroupEmpty{})
			return errors.Is(err, expected) || status.Code(err) != codes.Unavailable
		})
		if !errors.Is(err, expected) {
			t.Fatalf("AcceptDataLoss on member %d = %v, expected %v", index+1, err, expected)
		}
	}
}

func TestAcceptanceIsRefusedUntilADivergedHistoryIsDiscarded(t *testing.T) {
	returned, g := recordHistoriesInOneTerm(t)
	g.startAfterLostCommit()
	admin := g.newClient(Caller{Role: machine.RoleAdmin})
	var earlierComparison string
	waitUntil(t, "a successful comparison of the logs of one history", func() bool {
		var err error
		earlierComparison, err = admin.compareLogs(t.Context(), nil)
		return err == nil
	})

	g.killMember(g.members[2])
	requireNoError(t, os.RemoveAll(g.members[2].directory))
	requireNoError(t, os.Rename(returned.members[2].directory, g.members[2].directory))
	g.startAfterLostCommit()
	if err := acceptLossOnceReachable(t, admin); !errors.Is(err, core.ErrDivergedLogs) {
		t.Fatalf("AcceptDataLoss = %v, expected ErrDivergedLogs", err)
	}
	// A member compares no logs itself. It refuses a call without a comparison, and a comparison from before the disk's return.
	expectMemberRefusals(t.Context(), t, admin, codes.Unavailable, core.ErrStaleComparison)
	staleCtx := metadata.AppendToOutgoingContext(t.Context(), incarnationsHeader, earlierComparison)
	expectMemberRefusals(staleCtx, t, admin, codes.Unavailable, core.ErrStaleComparison)
	g.expectLossReports(g.members...)

	for _, member := range g.members {
		g.killMember(member)
	}
	for _, member := range g.members[:2] {
		requireNoError(t, os.RemoveAll(member.directory))
	}
	g.restartAllMembers()
	g.expectLossReports(g.members...)
	requireNoError(t, acceptLossOnceReachable(t, admin))
	g.addKey("later")
	g.expectOrdinals("later", map[string]uint64{"kept": 1, "later": 2})
}
