package core

import (
	"cmp"
	"math/bits"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxSilentTicks is one less than the ticks of an election timeout, because the silence begins between two ticks.
	maxSilentTicks = ticksPerElectionTimeout - 1
	// maxApplyStall is the time by which a leader may trail a follower.
	maxApplyStall = time.Second
)

// handOverIfUnreachable runs at each tick. A leader that can send but hears no quorum keeps its followers from
// campaigning until it steps down, so it tells one of them to campaign. Raft's own transfer would wait for a response.
func (c *Core) handOverIfUnreachable() {
	l := &c.leadership
	heard := c.selectPeers(func(other *peer) bool { return other.lastHeardAt >= l.lastTickAt })
	l.lastTickAt = c.now.Monotonic
	l.silentTickCount++
	if c.isQuorumWith(heard) {
		l.silentTickCount = 0
	}
	if l.silentTickCount != maxSilentTicks {
		return
	}
	var successorID, successorMatch uint64
	followerCount := 0
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != c.config.MemberID && progress.Match > 0 && !c.isAbsent(c.getPeer(id)) {
			followerCount++
		}
		if id != c.config.MemberID && !c.IsBlocked(id) && progress.Match > 0 &&
			(successorID == raft.None || cmp.Or(c.compareLag(id, successorID), cmp.Compare(successorMatch, progress.Match)) < 0) {
			successorID, successorMatch = id, progress.Match
		}
	})
	// A lagging successor that needs this member for a quorum would only transfer the leadership back.
	if successorID != raft.None && (2*followerCount > c.config.MemberCount || c.getPeer(successorID).lag <= maxPeerLag) {
		c.sendTimeoutNow(successorID)
	}
}

// sendTimeoutNow makes a follower campaign at once.
func (c *Core) sendTimeoutNow(successorID uint64) {
	c.sendRaft(&raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(c.config.MemberID), To: new(successorID), Term: new(c.hardState.GetTerm()),
	})
}

// isQuorumWith reports whether this member and peers are a majority.
func (c *Core) isQuorumWith(peers memberSet) bool {
	return 2*(1+bits.OnesCount8(uint8(peers))) > c.config.MemberCount
}

// handOverIfApplyLags runs at each tick. It covers a state machine that waits for a hung read, and a member that has won
// an election with a backlog. An entry that is slow on every member causes no transfer, because no follower gets ahead.
func (c *Core) handOverIfApplyLags() {
	if c.backlog.queuedBytes < minOverloadBytes && c.GetApplyWait(c.now) < maxApplyStall {
		return
	}
	successorID, successorTimeMS := raft.None, c.applied.TimeMS+maxApplyStall.Milliseconds()
	for _, other := range c.peers {
		if c.isResponsive(other.id) && other.appliedTimeMS > successorTimeMS {
			successorID, successorTimeMS = other.id, other.appliedTimeMS
		}
	}
	if successorID != raft.None {
		c.callRaft(func() { c.raft.TransferLeader(successorID) })
	}
}
