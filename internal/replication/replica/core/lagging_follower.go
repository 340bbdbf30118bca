package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A majority sets the pace of a group. A follower that applies entries more slowly still stores and acknowledges them.
// See journal/decisions/majority-pace.md.

// A peer lags if it trails this member by over maxPeerLag, beyond the commit delay.
const maxPeerLag = time.Second

// peerBacklog is what a member knows of a peer's Applier.
type peerBacklog struct {
	// appliedTimeMS is the peer's applied time at its latest answer, or 0 if it was fenced and could not lead.
	appliedTimeMS int64
	// lag is the time by which it trailed this member then.
	lag time.Duration
	// throttledUntil is the end of the refusals that it has requested.
	throttledUntil time.Duration
}

func (c *Core) observePeerBacklog(sender *peer, answer *pb.MemberReport) {
	sender.appliedTimeMS, sender.lag = answer.GetFencedAppliedTimeMs(), 0
	if answer.GetIsFenced() {
		return
	}
	sender.appliedTimeMS = answer.GetCommittedTimeMs()
	sender.lag = time.Duration(c.applied.TimeMS-sender.appliedTimeMS)*time.Millisecond - c.getCommitDelay()
}

// getFencedAppliedTimeMS returns pb.MemberReport.FencedAppliedTimeMs. Such a member may await a new entry, which a
// leader with a backlog cannot propose.
func (c *Core) getFencedAppliedTimeMS() int64 {
	if !c.IsFenced() || !c.fenceAllowsCampaign() || !c.AcceptsTerm(c.applied.Term) || c.applied.Term != c.hardState.GetTerm() {
		return 0
	}
	return c.applied.TimeMS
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

// observeRivalLog lets a member with a backlog campaign at once if it has refused a candidate's shorter log. No other
// member may be able to win, and handOverIfApplyLags passes the leadership on.
func (c *Core) observeRivalLog(request *raftpb.Message) {
	if !(logPosition{term: request.GetLogTerm(), index: request.GetIndex()}).coversLog(c.last) {
		c.election.hasLongerLog = true
	}
}
