package replica

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStaleCallsWithoutALeaderStartAtEveryMember(t *testing.T) {
	// A client misses one of three members in that many calls with a probability below 1e-30.
	const callCount = 200
	g := &testGroup{t: t, members: []*testMember{{}, {}, {}}}
	client, firstMembers := g.newClient(Caller{Role: machine.RoleLedger}), map[pb.GroupServiceClient]bool{}
	for range callCount {
		requireNoError(t, client.retryCall(t.Context(), true, func(_ context.Context, member pb.GroupServiceClient) error {
			firstMembers[member] = true
			return nil
		}))
	}
	if len(firstMembers) != len(g.members) {
		t.Errorf("%d calls started at %d members, expected %d", callCount, len(firstMembers), len(g.members))
	}
}
