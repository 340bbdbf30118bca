package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cervane/cervane/internal/replication/storage"
)

// maxRetainedLogBytes bounds the log that a leader keeps for a follower that is
// catching up.
const maxRetainedLogBytes = 1 << 30

// ReceiveSnapshot offers a snapshot from the leader of term. If it returns true,
// the snapshot appears in a Write. Otherwise the caller discards it.
func (c *Core) ReceiveSnapshot(now Instant, leaderID, term uint64, staged *storage.StagedSnapshot) bool {
	c.now = now
	sender := c.getPeer(leaderID)
	if sender == nil {
		return false
	}
	c.incoming = staged
	c.receiveRaft(sender, &raftpb.Message{
		Type:     raftpb.MsgSnap.Enum(),
		From:     new(leaderID),
		To:       new(c.config.MemberID),
		Term:     new(term),
		Snapshot: newSnapshot(staged.Metadata, c.config.MemberCount),
	})
	c.drainRaft()
	isAccepted := c.incoming == nil
	c.incoming = nil
	return isAccepted
}

// FinishSnapshotTransfer reports the end of transfer.
func (c *Core) FinishSnapshotTransfer(now Instant, transfer SnapshotTransfer, isDelivered bool) {
	c.now = now
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	if transfer.Term == c.hardState.GetTerm() {
		c.callRaft(func() { c.raft.ReportSnapshot(transfer.To, status) })
	}
}

// GetCompactionIndex returns the index through which the log may be discarded
// once a snapshot has replaced the one at previousSnapshotIndex. Keeping the
// entries since that snapshot spares a briefly absent member a transfer, unless
// every member has applied them. Keeping those that a responsive follower needs lets it
// finish catching up under load, instead of needing a newer snapshot after each one.
func (c *Core) GetCompactionIndex(now Instant, previousSnapshotIndex uint64) uint64 {
	c.now = now
	// A member applies only entries that are durable on its own disk.
	appliedByAllIndex := c.store.GetSnapshotMetadata().GetIndex()
	for _, other := range c.peers {
		appliedByAllIndex = min(appliedByAllIndex, other.digest.matchedIndex)
	}
	// Raft reads the entries after its applied index, which trails the Applier
	// until FinishTasks, and panics if they are gone.
	index := min(max(previousSnapshotIndex, appliedByAllIndex), c.raft.BasicStatus().Applied)
	index = c.limitCompactionForArchive(index, previousSnapshotIndex)
	if c.state.RaftState != raft.StateLeader {
		return index
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		neededIndex := progress.Match
		if progress.State != tracker.StateReplicate {
			neededIndex = progress.Next - 1
		}
		if neededIndex < index && c.isResponsive(id) && c.store.Log.GetBytesAfter(neededIndex) < maxRetainedLogBytes {
			index = neededIndex
		}
	})
	return index
}
