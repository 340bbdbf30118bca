package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A majority sets the pace of a group. A follower that applies entries more slowly still stores and acknowledges them,
// and skips its backlog with a snapshot once that is the smaller of the two. See journal/decisions/majority-pace.md.
const (
	// A peer lags if it trails this member by over maxPeerLag, beyond the commit delay.
	maxPeerLag = time.Second
	// minSkippedBytes keeps a stall of an idle follower from causing a snapshot.
	minSkippedBytes = 1 << 20
	// skipRetryInterval follows a snapshot that was too large or was not delivered.
	skipRetryInterval = 10 * time.Second
)

// peerBacklog is what a member knows of a peer's Applier.
type peerBacklog struct {
	// appliedTimeMS is the peer's applied time at its latest answer, or 0 if it was fenced.
	appliedTimeMS int64
	// lag is the time by which it trailed this member then.
	lag time.Duration
	// throttledUntil is the end of the refusals that it has requested.
	throttledUntil time.Duration

	// backlogBytes is that of its latest answer.
	backlogBytes int64
	// skipIndex, unless it is 0, is the least index of the snapshot that the leader is taking for the peer.
	// sentIndex is that of the last one that it has sent.
	skipIndex, sentIndex uint64
	// nextSkipAt is never during a transfer.
	nextSkipAt time.Duration
}

func (c *Core) observePeerBacklog(sender *peer, answer *pb.MemberReport) {
	previous := sender.peerBacklog
	sender.appliedTimeMS, sender.lag, sender.backlogBytes = 0, 0, answer.GetBacklogBytes()
	if answer.GetIsFenced() {
		return
	}
	sender.appliedTimeMS = answer.GetCommittedTimeMs()
	sender.lag = time.Duration(c.applied.TimeMS-sender.appliedTimeMS)*time.Millisecond - c.getCommitDelay()
	// A hung follower could install nothing, and one that is catching up or installing a snapshot needs none.
	isFallingBehind := sender.appliedTimeMS > previous.appliedTimeMS && sender.lag > max(previous.lag, maxPeerLag) &&
		answer.GetCommittedIndex() >= sender.sentIndex
	if isFallingBehind && sender.skipIndex == 0 && c.now.Monotonic >= sender.nextSkipAt && c.shouldSkipBacklog(sender) {
		sender.skipIndex = c.applied.Index
	}
}

// compareLag orders two peers from the one that lags less. Those within maxPeerLag are equal.
func (c *Core) compareLag(leftID, rightID uint64) int {
	return cmp.Compare(max(c.getPeer(leftID).lag, maxPeerLag), max(c.getPeer(rightID).lag, maxPeerLag))
}

// isThrottled reports whether a follower has requested refusals, and a majority is as slow as that follower. The
// leader would otherwise soon have no successor that is up to date.
func (c *Core) isThrottled() bool {
	slowCount, isRequested := 0, false
	for _, other := range c.peers {
		if c.now.Monotonic < other.throttledUntil {
			slowCount, isRequested = slowCount+1, true
		} else if other.lag > 2*maxBacklogGrowth && !c.isAbsent(other) {
			slowCount++
		}
	}
	return isRequested && 2*slowCount > c.config.MemberCount
}

// getBacklogBytes returns the value for the member's answers.
func (c *Core) getBacklogBytes() int64 {
	if c.IsFenced() || c.leadership.isLeading || c.backlog.queuedBytes == 0 {
		return 0
	}
	return c.store.Log.GetBytesAfter(c.applied.Index)
}

// shouldSkipBacklog reports whether the latest snapshot is smaller than the log that the follower has yet to apply, so
// transfers at most double the follower's traffic. It acknowledges nothing while it installs one, so the others must
// be a quorum.
func (c *Core) shouldSkipBacklog(follower *peer) bool {
	if c.state.RaftState != raft.StateLeader || follower.backlogBytes < max(c.store.GetSnapshotBytes(), minSkippedBytes) {
		return false
	}
	var replicating memberSet
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate && c.isResponsive(id) {
			replicating |= selectMember(id)
		}
	})
	return replicating.hasMember(follower.id) && c.isQuorumWith(replicating&^selectMember(follower.id))
}

// sendSnapshotsToLaggingPeers runs at each tick.
func (c *Core) sendSnapshotsToLaggingPeers() {
	for _, other := range c.peers {
		if other.skipIndex == 0 {
			continue
		}
		index := c.store.GetSnapshotMetadata().GetIndex()
		if index < other.skipIndex {
			c.output.MinSnapshotIndex = max(c.output.MinSnapshotIndex, other.skipIndex)
			continue
		}
		other.skipIndex, other.nextSkipAt = 0, c.now.Monotonic+skipRetryInterval
		if c.shouldSkipBacklog(other) {
			c.config.Logger.Info("sending a snapshot to a follower that falls behind", "member_id", other.id,
				"lag_ms", other.lag.Milliseconds(), "backlog_bytes", other.backlogBytes)
			other.nextSkipAt, other.sentIndex = never, index
			c.output.Transfers = append(c.output.Transfers, SnapshotTransfer{To: other.id, Term: c.hardState.GetTerm(), skipsBacklog: true})
		}
	}
}

func (c *Core) finishBacklogSkip(transfer SnapshotTransfer, isDelivered bool) {
	follower := c.getPeer(transfer.To)
	if follower.nextSkipAt = c.now.Monotonic; !isDelivered {
		follower.nextSkipAt, follower.sentIndex = c.now.Monotonic+skipRetryInterval, 0
	}
}

// acceptBacklogSkip takes a snapshot that Raft has ignored because the log already has its entries. The log stays, so
// the member forgets no acknowledgement. Raft still releases those entries, and the Applier ignores them.
func (c *Core) acceptBacklogSkip(leaderID, term uint64, staged *storage.StagedSnapshot) bool {
	index := staged.Metadata.GetIndex()
	if c.IsFenced() || leaderID != c.state.Lead || term != c.hardState.GetTerm() ||
		index <= c.applied.Index || index > c.hardState.GetCommit() {
		return false
	}
	if storedTerm, err := c.store.Log.Term(index); err != nil || storedTerm != staged.Metadata.GetTerm() {
		return false
	}
	staged.KeepsLog = true
	c.output.Writes = append(c.output.Writes, Write{Snapshot: staged, hardState: c.lease.limitHardState(c.now.Monotonic, c.hardState)})
	c.progress.countWrites(c.now.Monotonic, 1)
	return true
}

// observeRivalLog lets a member with a backlog campaign at once if it has refused a candidate's shorter log. No other
// member may be able to win, and handOverIfApplyLags passes the leadership on.
func (c *Core) observeRivalLog(request *raftpb.Message) {
	if !(logPosition{term: request.GetLogTerm(), index: request.GetIndex()}).coversLog(c.last) {
		c.election.hasLongerLog = true
	}
}
