package replica

import (
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordHistory returns a stopped group that has committed key.
func recordHistory(t *testing.T, key string) *testGroup {
	g := startGroup(t, nil)
	g.addKey(key)
	g.expectOrdinals(key, map[string]uint64{key: 1})
	for _, member := range g.members {
		g.killMember(member)
	}
	return g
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

// startDivergedGroup returns a fenced group. Member 3 has committed "kept", and the others "discarded".
func startDivergedGroup(t *testing.T) *testGroup {
	returned, g := recordHistory(t, "kept"), recordHistory(t, "discarded")
	requireNoError(t, os.RemoveAll(g.members[2].directory))
	requireNoError(t, os.Rename(returned.members[2].directory, g.members[2].directory))
	g.startAfterLostCommit()
	return g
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

func TestAcceptanceIsRefusedUntilADivergedHistoryIsDiscarded(t *testing.T) {
	g := startDivergedGroup(t)
	admin := g.newClient(Caller{Role: machine.RoleAdmin})
	if err := acceptLossOnceReachable(t, admin); !errors.Is(err, core.ErrDivergedLogs) {
		t.Fatalf("AcceptDataLoss = %v, expected ErrDivergedLogs", err)
	}
	// A command of format 4 calls the members without a comparison.
	for index, member := range admin.members {
		var err error
		waitUntil(t, "a complete survey", func() bool {
			_, err = member.AcceptDataLoss(t.Context(), &pb.GroupEmpty{})
			return status.Code(err) != codes.Unavailable
		})
		if status.Code(err) != codes.FailedPrecondition {
			t.Fatalf("AcceptDataLoss on member %d = %v, expected FailedPrecondition", index+1, err)
		}
	}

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
