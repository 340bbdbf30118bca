package core

import (
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrLostCommit stops a member whose group has gone on without a commit. The driver then stores LostCommitBound as the
// Config.Committed of the next start.
var ErrLostCommit = errors.New("the group has gone on without a commit that a witness knows")

// LostCommitBound is a bound that no log reaches, because later entries have passed the time of the lost one.
var LostCommitBound = CommitBound{TimeMS: math.MaxInt64}

// restartGap is the interval between two consecutive entries, of which the second is the first of the member's own
// terms. No entry of the log has a time inside it, so a witness that knows such a time knows a lost commit.
type restartGap struct {
	// index, startTerm and startMS describe the last entry that has been released, until endMS is set.
	index, startTerm uint64
	startMS, endMS   int64
	// isUnknown is true if a snapshot has replaced some of those entries.
	isUnknown bool
	// memberStartedAt is the monotonic time of the member's start, which precedes the second entry.
	memberStartedAt time.Duration
}

func (c *Core) observeRestartGap(entry *raftpb.Entry) {
	gap, timeMS := &c.restartGap, decodeEntryTimeMS(entry.GetData())
	switch {
	case gap.endMS != 0 || gap.isUnknown:
	case entry.GetIndex() != gap.index+1:
		gap.isUnknown = true
	case timeMS != 0 && c.fence.requiredTerm != 0 && entry.GetTerm() >= c.fence.requiredTerm:
		gap.endMS = timeMS
	default:
		gap.index, gap.startMS = entry.GetIndex(), max(gap.startMS, timeMS)
		// The first entry of a term has no time, and precedes the end of the gap.
		if timeMS != 0 {
			gap.startTerm = entry.GetTerm()
		}
	}
}

// GetRestartGap returns nil until the group has logged an entry since the member's start, and if no witness can show
// a loss in that gap.
func (c *Core) GetRestartGap(now Instant) *pb.RestartGap {
	gap := c.restartGap
	if gap.isUnknown || c.loss.isAccepted || gap.startMS == 0 || gap.endMS == 0 {
		return nil
	}
	memberStartMS := c.GetTimeMS(now) - (now.Monotonic - gap.memberStartedAt).Milliseconds()
	return &pb.RestartGap{StartMs: gap.startMS, EndMs: gap.endMS, MemberStartMs: memberStartMS, StartTerm: gap.startTerm}
}

// ReceiveLateWitnessReport takes a witness's answer about a result of GetRestartGap, which may be of an earlier run.
func (c *Core) ReceiveLateWitnessReport(gap *pb.RestartGap, report *pb.WitnessReport) {
	timesMS := []int64{report.GetEarlierTimeMs()}
	if saved := report.GetSavedCommit(); saved.GetTerm() >= gap.GetStartTerm() {
		timesMS = append(timesMS, saved.GetTimeMs())
	}
	for _, timeMS := range timesMS {
		if gap.GetStartMs() < timeMS && timeMS < gap.GetEndMs() {
			c.config.Logger.Error("a late witness knows a commit that the log lacks", "time_ms", timeMS)
			c.stopAfterLostCommit()
		}
	}
}

// observeLostCommit stops the members that have not asked the witness themselves.
func (c *Core) observeLostCommit(answer *pb.MemberReport) {
	if c.fence.requiredTerm != 0 && answer.GetCommittedTimeMs() == LostCommitBound.TimeMS {
		c.stopAfterLostCommit()
	}
}

func (c *Core) stopAfterLostCommit() {
	if c.err == nil && !c.loss.isAccepted {
		c.err = ErrLostCommit
	}
}
