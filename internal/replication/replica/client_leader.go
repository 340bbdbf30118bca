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

// leaderChoice is the member that a client takes for the leader, or nil. Its ctx
// ends when the choice changes.
type leaderChoice struct {
	member pb.GroupServiceClient
	ctx    context.Context
	cancel context.CancelFunc
}

// leaderTracker keeps a stream open to every member, and chooses the one that
// claims leadership in the highest term. A new leader thereby announces itself,
// so a client leaves a paused or partitioned one without any timeout of its own.
type leaderTracker struct {
	ctx           context.Context
	members       []pb.GroupServiceClient
	startWatching sync.Once
	versions      *versionTracker

	mutex sync.Mutex
	// claims is nil for a member that is not connected.
	claims  []*pb.GroupLeadership
	choice  leaderChoice
	lastErr error
}

func newLeaderTracker(ctx context.Context, members []pb.GroupServiceClient) *leaderTracker {
	t := &leaderTracker{ctx: ctx, members: members, claims: make([]*pb.GroupLeadership, len(members))}
	t.versions = newVersionTracker()
	t.choice.ctx, t.choice.cancel = context.WithCancel(ctx)
	return t
}

func (t *leaderTracker) getLeader() leaderChoice {
	t.startWatching.Do(func() {
		for index := range t.members {
			go t.watchMember(index)
			go t.probeMember(index)
		}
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
		stream, err := t.members[index].WatchLeadership(t.ctx, &pb.GroupEmpty{}, grpc.WaitForReady(true))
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

// probeMember calls the member while no leader is known. A connection that the
// member dropped during a partition is noticed only when something is written to
// it, and until then hides the member's claim.
func (t *leaderTracker) probeMember(index int) {
	for t.ctx.Err() == nil {
		if choice := t.getLeader(); choice.member != nil {
			<-choice.ctx.Done()
			continue
		}
		ctx, cancel := context.WithTimeout(t.ctx, memberTimeout)
		_, _ = t.members[index].GetStatus(ctx, &pb.GroupEmpty{})
		<-ctx.Done()
		cancel()
	}
}

func (t *leaderTracker) recordClaim(index int, claim *pb.GroupLeadership, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.claims[index], t.lastErr = claim, err
	t.versions.observeClaim(claim)
	var leader pb.GroupServiceClient
	var highestTerm uint64
	for index, claim := range t.claims {
		if claim.GetIsLeader() && claim.GetTerm() > highestTerm {
			leader, highestTerm = t.members[index], claim.GetTerm()
		}
	}
	if leader != t.choice.member {
		t.choice.cancel()
		t.choice.member = leader
		t.choice.ctx, t.choice.cancel = context.WithCancel(t.ctx)
	}
}

func (t *leaderTracker) setLastError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastErr = err
}
