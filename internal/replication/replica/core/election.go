package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// campaignStagger separates the campaigns of different members by
	// more than an election takes on a local network, so that they do not tie.
	campaignStagger = 20 * time.Millisecond
	// maxCampaignBackoffShift caps the retry interval at 4 election timeouts.
	maxCampaignBackoffShift = 4

	// A starved machine can need more than the election timeout to deliver one
	// append, and each new leader then adds load by replaying and by drawing
	// resent commands. So the timeout doubles, up to maxTimeoutShift times, with
	// each new leader after the first toleratedLeaderCount that follow each other
	// within stableTimeouts timeouts. It is restored once a leader lasts that long.
	toleratedLeaderCount = 3
	maxTimeoutShift      = 3
	stableTimeouts       = 5
)

// election is the timer of a member that does not lead. It replaces Raft's own,
// which needs periodic ticks and draws from a global random source.
type election struct {
	campaignAt time.Duration
	// preVoteStartedAt is the time at which the member last became a pre-candidate.
	preVoteStartedAt time.Duration
	// Until leaseExpiresAt the member refuses to help depose its leader.
	leaseExpiresAt time.Duration
	// backoffShift counts elections that began without producing a leader.
	backoffShift int
	// Until votesAwaitedUntil, a candidate repeats its requests instead of starting another term.
	votesAwaitedUntil time.Duration
	// hasExtendedTimeout is true if the present silence has been given more time after a stall of this member.
	hasExtendedTimeout bool
	// hasLongerLog is true if the member has refused a shorter log during the present silence.
	hasLongerLog bool
	// checkedAt is the time at which the timer was last found not to be due.
	checkedAt time.Duration
	gaps      gapTracker
	stall     leaderStall

	leaderID          uint64
	leaderChangedAt   time.Duration
	recentLeaderCount int
}

func (c *Core) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

// getElectionTimeout returns the configured timeout unless the group is unstable.
func (c *Core) getElectionTimeout() time.Duration {
	return c.config.ElectionTimeout << min(max(c.election.recentLeaderCount-toleratedLeaderCount, 0), maxTimeoutShift)
}

func (c *Core) countLeaders() {
	e := &c.election
	if c.now.Monotonic-e.leaderChangedAt > stableTimeouts*c.getElectionTimeout() {
		e.recentLeaderCount = 0
	}
	if c.state.Lead != raft.None && c.state.Lead != e.leaderID {
		e.leaderID, e.leaderChangedAt = c.state.Lead, c.now.Monotonic
		e.recentLeaderCount++
	}
}

func (c *Core) postponeElection() {
	c.election.campaignAt = c.now.Monotonic + c.getSilenceTimeout() + c.getCampaignStagger()
	c.election.hasExtendedTimeout, c.election.hasLongerLog = false, false
}

// scheduleEarlyElection is for a member that has reason to believe that no leader
// exists. If one does, the pre-vote fails and disturbs nobody.
func (c *Core) scheduleEarlyElection() {
	c.election.leaseExpiresAt = 0
	c.election.campaignAt = min(c.election.campaignAt, c.now.Monotonic+campaignStagger+c.getCampaignStagger())
}

// ReportDisconnect reports that the stream from the peer has ended. After a
// crash of the leader's process this comes long before the election timeout.
func (c *Core) ReportDisconnect(now Instant, peerID uint64) {
	c.now = now
	if peerID == c.state.Lead {
		c.scheduleEarlyElection()
	}
}

// observeForElection runs before Raft sees message.
func (c *Core) observeForElection(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= c.hardState.GetTerm() {
			c.election.backoffShift = 0
			c.observeLeaderStall(message)
			c.election.gaps.observeMessage(c.now.Monotonic, 2*c.getElectionTimeout())
			c.election.leaseExpiresAt = c.now.Monotonic + c.getSilenceTimeout()*3/4
			c.postponeElection()
			c.distrustStalledLeader(message)
		}
	case raftpb.MsgVoteResp:
		if message.GetReject() {
			c.election.votesAwaitedUntil = 0
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if isRepetition := message.GetFrom() == c.hardState.GetVote() && message.GetTerm() == c.hardState.GetTerm(); !isRepetition {
			c.election.votesAwaitedUntil = 0
		}
		if c.state.RaftState == raft.StateFollower && c.now.Monotonic >= c.election.leaseExpiresAt {
			c.callRaft(func() { _ = c.raft.ForgetLeader() })
			c.observeRivalLog(message)
		}
	}
}

// observeVote gives the candidate that this member has voted for, possibly
// itself, time to win. The time doubles with each election that fails, because
// an election cannot be faster than two disk writes.
func (c *Core) observeVote() {
	interval := c.config.ElectionTimeout / 4 << c.election.backoffShift
	c.election.campaignAt = c.now.Monotonic + interval + c.drawDuration(interval)
	c.election.votesAwaitedUntil = c.now.Monotonic + c.config.ElectionTimeout/4<<maxCampaignBackoffShift
	c.election.backoffShift = min(c.election.backoffShift+1, maxCampaignBackoffShift)
}

func (c *Core) runElectionTimer() {
	if c.now.Monotonic < c.getElectionDeadline() {
		c.election.checkedAt = c.now.Monotonic
		return
	}
	if c.extendTimeoutAfterStall() {
		return
	}
	// A pre-vote changes no state, so it is repeated without a back-off. Raft
	// counts the answers to any of the repetitions.
	interval := c.config.ElectionTimeout / 4
	if c.IsFenced() {
		// The peers of a cold start complete their surveys at about this pace.
		interval = fencedQuestionInterval
	}
	c.election.campaignAt = c.now.Monotonic + interval + c.drawDuration(interval)
	if c.fenceAllowsCampaign() && !c.leadership.isResigning && !c.continueElection() {
		if c.state.RaftState != raft.StatePreCandidate {
			c.election.preVoteStartedAt = c.now.Monotonic
		}
		c.callRaft(func() { _ = c.raft.Campaign() })
	}
}

// continueElection reports whether the election in which the member has voted is merely slow: nobody has refused a vote
// or campaigned since, and the member is the candidate or has yet to store its vote. A new term would discard the votes on their way.
func (c *Core) continueElection() bool {
	if c.IsFenced() || c.state.Lead != raft.None || c.now.Monotonic >= c.election.votesAwaitedUntil {
		return false
	}
	// A request must also wait until its term is durable; see handleReady.
	if isWriting := c.progress.pendingWriteCount > 0; isWriting || c.state.RaftState != raft.StateCandidate {
		return isWriting && c.election.backoffShift > 0
	}
	for _, other := range c.peers {
		c.sendRaft(&raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(c.config.MemberID), To: new(other.id), Term: new(c.hardState.GetTerm()),
			LogTerm: new(c.last.term), Index: new(c.last.index),
		})
	}
	return true
}

// extendTimeoutAfterStall reports whether the member waits longer because its timer has fired late. The leader's
// messages may then be unread, or the leader may have shared the stall, as on a starved or migrated machine.
func (c *Core) extendTimeoutAfterStall() bool {
	e := &c.election
	stall := c.now.Monotonic - max(c.getElectionDeadline(), e.checkedAt)
	if e.hasExtendedTimeout || stall < campaignStagger {
		return false
	}
	e.campaignAt, e.hasExtendedTimeout = c.now.Monotonic+min(stall, c.config.ElectionTimeout/3), true
	return true
}

func (c *Core) getElectionDeadline() time.Duration {
	if c.state.RaftState == raft.StateLeader {
		return never
	}
	if c.election.hasLongerLog {
		return c.election.campaignAt
	}
	return c.election.campaignAt + c.getCampaignDelay()
}

// raiseTerm has the effect of any stale message of that term from a peer.
func (c *Core) raiseTerm(term uint64) {
	if term > c.hardState.GetTerm() {
		// This is another member, unless the group has only one.
		senderID := c.config.MemberID%uint64(c.config.MemberCount) + 1
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(senderID), Term: new(term)})
	}
}

// startReelection moves a leader to a term that a fenced peer accepts. The
// leader campaigns as if leadership had been transferred to it, which overrides
// the followers' leases and takes two disk writes. It keeps its queues
// meanwhile, so clients and hooks notice nothing.
func (c *Core) startReelection(asker *peer, requiredTerm uint64) {
	c.config.Logger.Info("starting a new term for a restarted member", "member_id", asker.id,
		"required_term", requiredTerm)
	c.leadership.reelectionExpiresAt = c.now.Monotonic + c.config.ElectionTimeout
	c.raiseTerm(requiredTerm)
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(asker.id), Term: new(requiredTerm)})
}
