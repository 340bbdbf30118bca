package core

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lossEvidence is what a fenced member knows about entries that no log may hold any more. The group's time stands for
// a log position, because other ledgers store it, and because it does not advance while the group refuses to serve.
// See journal/bug-two-disks-lost.md.
type lossEvidence struct {
	// loggedTimeMS is the latest time of an entry that has been in the member's log since its start.
	loggedTimeMS int64
	// committedTimeMS is the latest time that a peer or a witness knows the group to have committed.
	committedTimeMS int64
	// description is the loss that the survey shows, or empty.
	description string
	// isAccepted is true once the operator has accepted a loss.
	isAccepted bool

	isWitnessReportPending, hasWitnessReport bool
	// witnessClockOffset is the witnesses' clock less the member's monotonic clock, or 0 if none has answered.
	witnessClockOffset time.Duration
}

func (l *lossEvidence) observeEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		l.loggedTimeMS = max(l.loggedTimeMS, decodeEntryTimeMS(entry.GetData()))
	}
}

func (c *Core) getLoggedTimeMS() int64 { return max(c.loss.loggedTimeMS, c.applied.TimeMS) }

// getCommittedTimeMS returns the value of MemberReport.committed_time_ms.
func (c *Core) getCommittedTimeMS() int64 {
	if c.fence.isLifted || c.loss.isAccepted {
		return c.applied.TimeMS
	}
	return max(c.loss.committedTimeMS, c.applied.TimeMS)
}

// requestWitnessReport reports whether the survey waits for nodes outside the group. It needs them if a majority is
// fenced, because every holder of a commit may then have lost it.
func (c *Core) requestWitnessReport() bool {
	fencedCount := 1
	for _, other := range c.peers {
		if other.answer.GetIsFenced() {
			fencedCount++
		}
	}
	if !c.config.HasWitnesses || c.loss.hasWitnessReport || c.loss.isAccepted || 2*fencedCount <= c.config.MemberCount {
		return false
	}
	if !c.loss.isWitnessReportPending {
		c.loss.isWitnessReportPending, c.output.NeedsWitnessReport = true, true
	}
	return true
}

// ReceiveWitnessReport answers Output.NeedsWitnessReport. report.SteadyTimeNs is a reading at now, or 0.
func (c *Core) ReceiveWitnessReport(now Instant, report *pb.WitnessReport) {
	c.now = now
	c.loss.isWitnessReportPending, c.loss.hasWitnessReport = false, true
	c.loss.committedTimeMS = max(c.loss.committedTimeMS, report.GetCommittedTimeMs())
	if steadyTime := time.Duration(report.GetSteadyTimeNs()); steadyTime != 0 {
		c.loss.witnessClockOffset = steadyTime - now.Monotonic
	}
	c.evaluateSurvey()
}

// detectDataLoss reports whether the survey's answers show a loss that the operator has not accepted.
func (c *Core) detectDataLoss() bool {
	description := ""
	if !c.loss.isAccepted {
		description = c.describeDataLoss()
	}
	if description != "" && c.loss.description == "" {
		c.config.Logger.Error("the group has lost data, and stays fenced", "evidence", description)
	}
	c.loss.description = description
	return description != ""
}

func (c *Core) describeDataLoss() string {
	emptyCount, loggedTimeMS := 0, c.getLoggedTimeMS()
	hasServed := c.config.HasServedBefore || c.loss.committedTimeMS != 0
	if !c.HasLog() {
		emptyCount++
	}
	for _, other := range c.peers {
		switch answer := other.answer; {
		case answer == nil:
		case answer.LastTerm == 0:
			emptyCount++
			// This is the peer's getMinimumLog.
			hasServed = hasServed || answer.LastIndex != 0
		case answer.LoggedTimeMs == nil:
			loggedTimeMS = math.MaxInt64
		default:
			loggedTimeMS = max(loggedTimeMS, *answer.LoggedTimeMs)
		}
	}
	// An entry with a time follows a commit, so a majority has had a log.
	hasServed = hasServed || loggedTimeMS != 0
	switch {
	case hasServed && 2*emptyCount > c.config.MemberCount:
		return fmt.Sprintf("%d of %d members have no log, and the group has no permit to start empty",
			emptyCount, c.config.MemberCount)
	case loggedTimeMS < c.loss.committedTimeMS:
		return fmt.Sprintf("the members' logs end at time_ms=%d, but the group has committed time_ms=%d",
			loggedTimeMS, c.loss.committedTimeMS)
	default:
		return ""
	}
}

func (c *Core) getDataLoss() string {
	if c.fence.isLifted {
		return ""
	}
	return c.loss.description
}

// AcceptDataLoss lets a member that has detected a loss support the most complete log that is left, and reports whether
// it had detected one. The acceptance ends with the member's process.
func (c *Core) AcceptDataLoss(now Instant) bool {
	c.now = now
	if c.getDataLoss() == "" {
		return false
	}
	c.config.Logger.Warn("the operator has accepted the loss of data", "evidence", c.loss.description)
	c.loss.isAccepted, c.loss.description = true, ""
	c.evaluateSurvey()
	return true
}
