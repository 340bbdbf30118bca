package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cervane/cervane/internal/replication/succession"
)

// slowDiskTicks is the number of consecutive ticks at which the followers must
// be ahead of the leader's own disk before it transfers leadership.
const slowDiskTicks = 10

// leadership is the member's role as its clients see it, which outlasts a
// re-election.
type leadership struct {
	// isLeading is true while the member admits commands.
	isLeading bool
	// isReady is true once a leading member has released an entry that it
	// proposed. Its state then has every earlier entry and the present time.
	isReady bool
	// isResigning is true from the start of a graceful shutdown.
	isResigning bool

	// electedTerm is the last term that the member has won.
	electedTerm         uint64
	reelectionExpiresAt time.Duration
	nextTickAt          time.Duration
	durableIndex        uint64
	slowDiskTickCount   int
	// silentTickCount is the number of consecutive ticks before which the leader has heard no quorum.
	silentTickCount int
	lastTickAt      time.Duration
	// resumedAt is the end of a pause of this leader, until a quorum has confirmed its term since. Otherwise it is 0.
	resumedAt time.Duration
}

// GetLeadership returns the member's term and whether it admits commands. During a re-election it is the term that the
// member has won, because the others can elect a successor in the one that it seeks, or in an earlier one.
func (c *Core) GetLeadership() (term uint64, isLeading bool) {
	if c.leadership.isLeading {
		return c.leadership.electedTerm, true
	}
	return c.hardState.GetTerm(), false
}

func (c *Core) getTickInterval() time.Duration {
	return c.getElectionTimeout() / ticksPerElectionTimeout
}

func (c *Core) updateLeadership() {
	c.countLeaders()
	l := &c.leadership
	if c.state.Lead != raft.None {
		l.reelectionExpiresAt = 0
	}
	if c.state.RaftState == raft.StateLeader {
		l.electedTerm = c.hardState.GetTerm()
	}
	isLeading := c.state.RaftState == raft.StateLeader || c.now.Monotonic < l.reelectionExpiresAt
	if isLeading == l.isLeading {
		return
	}
	l.isLeading = isLeading
	c.preference.observeLeadership(c.now.Monotonic, isLeading)
	c.config.Logger.Info("leadership changed", "is_leader", isLeading, "term", c.hardState.GetTerm())
	if isLeading {
		c.election.backoffShift = 0
		return
	}
	c.postponeElection()
	c.failCommands()
	c.failReads()
	c.settings.proposed = nil
	if l.isReady {
		l.isReady = false
		c.output.Tasks = append(c.output.Tasks, Task{kind: taskLoseLeadership})
	}
}

func (c *Core) runLeaderTimer() {
	l := &c.leadership
	if c.state.RaftState != raft.StateLeader || c.now.Monotonic < l.nextTickAt {
		return
	}
	// A paused leader ticks once, so that it hears its peers before it counts them.
	l.nextTickAt = c.now.AlignDeadline(c.now.Monotonic+c.getTickInterval(), c.getTickInterval())
	c.callRaft(c.raft.Tick)

	// An entry is applied only once it is on the leader's own disk, so a slow disk
	// there delays every command although the followers could commit without it.
	l.slowDiskTickCount++
	if l.durableIndex >= c.hardState.GetCommit() {
		l.slowDiskTickCount = 0
	}
	if l.slowDiskTickCount >= slowDiskTicks || l.isResigning {
		l.slowDiskTickCount = 0
		c.transferLeadership()
	}
	c.handOverIfUnreachable()
	c.handOverIfApplyLags()
}

func (c *Core) getLeaderDeadline() time.Duration {
	switch {
	case c.state.RaftState == raft.StateLeader:
		return c.leadership.nextTickAt
	case c.leadership.isLeading:
		return c.leadership.reelectionExpiresAt
	default:
		return never
	}
}

// Resign starts a graceful shutdown: the member hands leadership over, if it has
// it, and does not campaign again. It reports whether a handover is under way.
func (c *Core) Resign(now Instant) bool {
	c.now = now
	c.leadership.isResigning = true
	return c.state.RaftState == raft.StateLeader && c.transferLeadership()
}

// transferLeadership picks the best responsive follower, and among equals the one with the longest log. It
// reports whether there is one.
func (c *Core) transferLeadership() bool {
	var successorID, successorMatch uint64
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		// A lagging successor would hand the leadership back.
		if !c.isResponsive(id) || progress.Match == 0 || c.getPeer(id).lag > maxPeerLag && !c.leadership.isResigning {
			return
		}
		if successorID == raft.None || cmp.Or(c.compareLag(id, successorID),
			succession.Compare(c.getPeer(id).candidate.Candidacy, c.getPeer(successorID).candidate.Candidacy),
			cmp.Compare(successorMatch, progress.Match)) < 0 {
			successorID, successorMatch = id, progress.Match
		}
	})
	if successorID == raft.None {
		return false
	}
	c.callRaft(func() { c.raft.TransferLeader(successorID) })
	return true
}

// isResponsive reports whether id is a peer that has been heard lately.
func (c *Core) isResponsive(id uint64) bool {
	other := c.getPeer(id)
	return other != nil && c.now.Monotonic-other.lastHeardAt < c.getElectionTimeout()
}
