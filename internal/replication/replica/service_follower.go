package replica

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// followerBarrierTimeout bounds a follower's wait for its leader's position, and for the entries up to it.
	followerBarrierTimeout = memberTimeout * 3 / 4
	// queryHeartbeatInterval separates the empty chunks by which a client tells a slow query from a paused follower.
	queryHeartbeatInterval = memberTimeout / 4
	// stalledReadTimeout is the duration of one read of a file after which a follower counts as paused.
	stalledReadTimeout = memberTimeout / 2
)

// GetReadPosition implements the group service.
func (s *service) GetReadPosition(ctx context.Context, _ *pb.GroupEmpty) (*pb.GroupReadPosition, error) {
	n := s.node
	err := s.serveCall(ctx, s.allowMembers, func(ctx context.Context, _ Caller) error { return n.passReadBarrier(ctx) })
	if err != nil {
		return nil, err
	}
	// The index is read last, so that it is no earlier than the cursor unless an entry is being applied.
	cursor, _, _ := n.store.History.GetPosition()
	return &pb.GroupReadPosition{Cursor: cursor, Term: n.appliedTerm.Load(), Index: n.appliedIndex.Load()}, nil
}

// passFollowerBarrier is passReadBarrier on any replica. A follower waits until it has applied what its leader had
// after such a barrier. No later read on the leader sees less, because that includes whatever a follower may have
// applied.
func (n *Node) passFollowerBarrier(ctx context.Context) error {
	leaderID := n.GetStatus().GetLeaderId()
	switch {
	case leaderID == n.config.MemberID:
		return n.passReadBarrier(ctx)
	case leaderID == 0 || !n.isCaughtUp.Load():
		return errStatusFenced
	}
	var applyWait time.Duration
	n.driveCore(func(now core.Instant) { applyWait = n.core.GetApplyWait(now) })
	if applyWait > followerBarrierTimeout {
		return status.Errorf(codes.Unavailable, "follower has a backlog of %s, expected at most %s", applyWait, followerBarrierTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, followerBarrierTimeout)
	defer cancel()
	required, err := pb.NewGroupServiceClient(n.config.Members[leaderID-1]).GetReadPosition(ctx, &pb.GroupEmpty{})
	if err != nil {
		return status.Errorf(codes.Unavailable, "get the read position of leader_id=%d: %v", leaderID, err)
	}
	n.driveCore(func(core.Instant) { n.core.ObserveLeaderApplied(required.Term, required.Index) })
	for {
		cursor, _, advanced := n.store.History.GetPosition()
		// The term tells the leader's log from one that an accepted loss has superseded.
		if cursor >= required.Cursor && n.appliedTerm.Load() >= required.Term {
			n.metrics.followerReads.Inc()
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return status.Errorf(codes.Unavailable, "follower has cursor=%d, expected at least %d", cursor, required.Cursor)
		}
	}
}

// startQueryHeartbeats sends empty chunks on stream until the caller calls stop, which it may repeat. It sends
// none while any read of the replica hangs, because the query may wait for that read or for the slot of its query.
func (n *Node) startQueryHeartbeats(ctx context.Context, stream pb.GroupService_QueryServer) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for wait.SleepUnlessDone(ctx, queryHeartbeatInterval) {
			if !n.reads.HasStalledRead(stalledReadTimeout) && stream.Send(&pb.GroupChunk{}) != nil {
				return
			}
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}

// maintainExtracts builds and evicts the cache of history by account.
func (n *Node) maintainExtracts() {
	// This is the replica that leaderTracker.selectFollower tries first, or the only one.
	isReader := func() bool {
		leaderID := n.GetStatus().GetLeaderId()
		return leaderID != 0 && leaderID%uint64(len(n.config.Members))+1 == n.config.MemberID
	}
	n.store.Extracts.Run(n.ctx, isReader, func(err error) {
		n.config.Logger.Warn("members' history is read without its cache, and more slowly", "error", err)
	})
}
