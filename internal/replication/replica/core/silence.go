package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A follower tolerates a silence of gapFactor times the longest recent gap between its leader's messages.
	gapFactor = 2
	// That gap is forgotten at 1/gapDecayDivisor of the time that passes: 10 ms a second.
	gapDecayDivisor = 100
)

// gapTracker measures how regularly a follower hears a leader. See journal/decisions/silent-leader.md.
type gapTracker struct {
	heardAt time.Duration
	peakGap time.Duration
}

// observeMessage ignores a gap above maxGap, which is an outage and says nothing about the usual delays.
func (g *gapTracker) observeMessage(now, maxGap time.Duration) {
	gap, isFirst := now-g.heardAt, g.heardAt == 0
	g.heardAt, g.peakGap = now, max(g.peakGap-gap/gapDecayDivisor, 0)
	if !isFirst && gap <= maxGap {
		g.peakGap = max(g.peakGap, gap)
	}
}

// getSilenceTimeout returns the silence after which the member gives up its leader. It is the election timeout on a
// machine or network with long delays, and down to half of it while the leader's messages are regular.
func (c *Core) getSilenceTimeout() time.Duration {
	timeout := c.getElectionTimeout()
	return min(max(gapFactor*c.election.gaps.peakGap, timeout/2), timeout)
}

// leaderStall is the last long silence of a leader that has resumed. A starved leader runs briefly between its stalls,
// which would restart each follower's timeout and fail their pre-votes. See journal/decisions/overloaded-roles.md.
type leaderStall struct {
	term    uint64
	endedAt time.Duration
	// hasTimedOut is true if the member has campaigned during that silence, or during one just before.
	hasTimedOut bool
}

// observeLeaderStall precedes gapTracker.observeMessage.
func (c *Core) observeLeaderStall(message *raftpb.Message) {
	gap, timeout := c.now.Monotonic-c.election.gaps.heardAt, c.config.ElectionTimeout
	if c.preference.IsEnabled && message.GetTerm() == c.hardState.GetTerm() && c.applied.Term == message.GetTerm() &&
		gap >= timeout/2 && gap <= 2*timeout {
		hasTimedOut := c.state.RaftState == raft.StatePreCandidate || c.election.stall.hasTimedOut && c.hasRecentStall(message, gap)
		c.election.stall = leaderStall{term: message.GetTerm(), endedAt: c.now.Monotonic, hasTimedOut: hasTimedOut}
	}
}

// hasRecentStall reports whether a stall of the sender had ended within an election timeout, age ago.
func (c *Core) hasRecentStall(message *raftpb.Message, age time.Duration) bool {
	stall := &c.election.stall
	return stall.term == message.GetTerm() && c.now.Monotonic-age-stall.endedAt < c.config.ElectionTimeout
}

// distrustStalledLeader keeps a message that follows a stall from renewing the leader's lease. A member that had timed
// out campaigns again at the next pause. It wins only if a majority has seen a stall, so one bad link deposes nobody.
func (c *Core) distrustStalledLeader(message *raftpb.Message) {
	if !c.hasRecentStall(message, 0) {
		return
	}
	if c.election.leaseExpiresAt = 0; c.election.stall.hasTimedOut {
		c.scheduleEarlyElection()
	}
}
