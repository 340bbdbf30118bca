package replica

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// watchRetryInterval separates the attempts to watch a member that refuses.
const watchRetryInterval = 100 * time.Millisecond

// leaderChoice is the route to the replica that a client takes for the leader of term, or nil. Its ctx ends when the
// choice changes.
type leaderChoice struct {
	route  *route
	term   uint64
	ctx    context.Context
	cancel context.CancelFunc
}

// leaderTracker keeps a stream open to every member, and chooses the one that
// claims leadership in the highest term. A new leader thereby announces itself,
// so a client leaves a paused or partitioned one without any timeout of its own.
// monitorRoute handles a leader that still leads, and that the client does not reach.
type leaderTracker struct {
	ctx context.Context
	// routes is the result of listRoutes.
	routes        []*route
	hasOpenCalls  func() bool
	startWatching sync.Once
	versions      *versionTracker

	mutex sync.Mutex
	// claims is nil for a member that is not connected.
	claims []*pb.GroupLeadership
	// relayed is set while choice has a relayed route.
	relayed routedClaim
	choice  leaderChoice
	lastErr error
	// avoidedUntil is, by replica index, the time from which selectFollower may return that replica again.
	avoidedUntil map[int]time.Time
}

func newLeaderTracker(
	ctx context.Context, connections []grpc.ClientConnInterface, hasOpenCalls func() bool,
) *leaderTracker {
	t := &leaderTracker{
		ctx: ctx, routes: listRoutes(connections), hasOpenCalls: hasOpenCalls, versions: newVersionTracker(),
		claims: make([]*pb.GroupLeadership, len(connections)), avoidedUntil: map[int]time.Time{},
	}
	t.choice.ctx, t.choice.cancel = context.WithCancel(ctx)
	return t
}

func (t *leaderTracker) getLeader() leaderChoice {
	t.startWatching.Do(func() {
		for index := range t.claims {
			go t.watchMember(index)
		}
		go t.monitorRoute()
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.choice
}

// getLastError explains the lack of a leader, if a failed stream does.
func (t *leaderTracker) getLastError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastErr
}

func (t *leaderTracker) watchMember(index int) {
	for t.ctx.Err() == nil {
		stream, err := t.routes[index].client.WatchLeadership(t.ctx, &pb.GroupEmpty{}, grpc.WaitForReady(true))
		for err == nil {
			var claim *pb.GroupLeadership
			claim, err = stream.Recv()
			if err == nil {
				t.recordClaim(index, claim, nil)
			}
		}
		t.recordClaim(index, nil, err)
		wait.SleepUnlessDone(t.ctx, watchRetryInterval)
	}
}

func (t *leaderTracker) recordClaim(index int, claim *pb.GroupLeadership, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.claims[index], t.lastErr = claim, err
	t.versions.observeClaim(claim)
	t.updateChoiceLocked()
}

// updateChoiceLocked prefers a relay to a direct claim of the same term, which may precede a cut of its link.
func (t *leaderTracker) updateChoiceLocked() {
	best := t.relayed
	for index, claim := range t.claims {
		if claim.GetIsLeader() && claim.GetTerm() > best.claim.GetTerm() {
			best, t.relayed = routedClaim{route: t.routes[index], claim: claim}, routedClaim{}
		}
	}
	if best.route != t.choice.route || best.claim.GetTerm() != t.choice.term {
		t.choice.cancel()
		t.choice.route, t.choice.term = best.route, best.claim.GetTerm()
		t.choice.ctx, t.choice.cancel = context.WithCancel(t.ctx)
	}
}

func (t *leaderTracker) setLastError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastErr = err
}
