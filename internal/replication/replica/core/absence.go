package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// exclusionTimeouts is the silence, in election timeouts, after which a peer whose stream has not ended is absent.
	// It is long because such a peer may only be cut off, and the group cannot use it again without a quorum of the
	// others.
	exclusionTimeouts = 5
	// A peer whose stream has ended is absent unless it opens another within the election timeout divided by
	// reconnectTimeoutDivisor. It is asked several times meanwhile.
	reconnectTimeoutDivisor = 2
)

// contact is what a member knows about a peer's presence.
type contact struct {
	// lastContactAt is the time of the peer's last message that counts. isDisconnected is true before the first one,
	// and if the peer's stream has ended since the last.
	lastContactAt  time.Duration
	isDisconnected bool
	disconnectedAt time.Duration

	// reportedAbsent are the members that the peer found absent in its answer to the question of reportedAt.
	reportedAbsent memberSet
	reportedAt     time.Duration
	// lastAcknowledgedAt is the time of the peer's last response to an append, which follows its log write.
	lastAcknowledgedAt time.Duration
}

func newContact(now time.Duration) contact {
	return contact{lastContactAt: now, isDisconnected: true, disconnectedAt: now}
}

// observeContact ignores the requests that a member keeps sending when it hears nobody. Such a member answers no
// survey, so it must be excluded like a silent one.
func (c *Core) observeContact(sender *peer, message Message) {
	messageType := message.Raft.GetType()
	isQuestion := message.Report != nil && !message.Report.GetIsAnswer()
	switch {
	case !isQuestion && messageType != raftpb.MsgPreVote && messageType != raftpb.MsgVote:
		sender.lastContactAt, sender.isDisconnected = c.now.Monotonic, false
	case c.isOutOfContact(sender):
		c.fence.nextQuestionAt = min(c.fence.nextQuestionAt, c.fence.lastQuestionAt+fencedQuestionInterval)
	}
}

// getAbsenceStart returns the time from which other is absent, unless it is heard before.
func (c *Core) getAbsenceStart(other *peer) time.Duration {
	start := other.lastContactAt + exclusionTimeouts*c.config.ElectionTimeout
	if other.isDisconnected {
		start = min(start, other.disconnectedAt+c.config.ElectionTimeout/reconnectTimeoutDivisor)
	}
	return start
}

func (c *Core) isAbsent(other *peer) bool { return c.now.Monotonic >= c.getAbsenceStart(other) }

// isOutOfContact also covers a peer that may yet reconnect.
func (c *Core) isOutOfContact(other *peer) bool { return other.isDisconnected || c.isAbsent(other) }

func (c *Core) selectPeers(isSelected func(other *peer) bool) (selected memberSet) {
	for _, other := range c.peers {
		if isSelected(other) {
			selected |= selectMember(other.id)
		}
	}
	return selected
}

// isAbsenceConfirmed reports whether a majority, this leader included, finds subject absent and has written to its log
// since. Every majority that includes subject overlaps that one, so a majority whose members hear each other keeps
// them all, and the suspension is proposed only while the others can commit it.
func (c *Core) isAbsenceConfirmed(subject *peer) bool {
	if !c.isAbsent(subject) || c.defersExclusion(subject) {
		return false
	}
	earliest := max(c.getAbsenceStart(subject), c.now.Monotonic-c.getElectionTimeout())
	witnessCount := 1
	for _, witness := range c.peers {
		if witness.reportedAbsent.hasMember(subject.id) && !c.IsBlocked(witness.id) &&
			min(witness.reportedAt, witness.lastAcknowledgedAt) >= earliest {
			witnessCount++
		}
	}
	return 2*witnessCount > c.config.MemberCount
}

// hasSuspectedPeer reports whether a peer is out of contact and due to be blocked. Questions then show whether it can
// reconnect, and what the others find.
func (c *Core) hasSuspectedPeer() bool {
	return c.selectPeers(c.isOutOfContact)&^c.selectPeers(c.defersExclusion)&^c.exclusions.getLast().blocked != 0
}
