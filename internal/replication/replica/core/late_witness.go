package core

import (
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrLostCommit stops a member whose group has gone on without a commit. The driver then stores the result of
// GetLostCommitBound as the Config.Committed of the next start.
var ErrLostCommit = errors.New("the group has gone on without a commit that a witness knows")

// LostCommitBound is a bound that no log reaches, because later entries have passed the time of the lost one.
var LostCommitBound = CommitBound{TimeMS: math.MaxInt64}

// GetLostCommitBound returns LostCommitBound with the member's term, so that only a later acceptance supersedes it.
func (c *Core) GetLostCommitBound() CommitBound {
	return CommitBound{TimeMS: LostCommitBound.TimeMS, Term: c.hardState.GetTerm()}
}

// dropIfSuperseded returns the zero value for a result of GetLostCommitBound from before the loss epoch of term.
func (b CommitBound) dropIfSuperseded(term uint64) CommitBound {
	if b.TimeMS == LostCommitBound.TimeMS && hasLaterLossEpoch(term, b.Term) {
		return CommitBound{}
	}
	return b
}

// emptyLogStartMargin moves back the start of a member whose gap begins at time 0. It exceeds the duration of a query,
// so that a witness does not take a new group's first watermark for one from before that start.
const emptyLogStartMargin = 5 * time.Second

// restartGap is the interval between two consecutive entries, of which the second is the first of the member's own
// terms. No entry of the log has a time inside it, so a witness that knows such a time knows a lost commit.
type restartGap struct {
	// index, startTerm and startMS describe the last entry that has been released, until endMS is set.
	index, startTerm uint64
	startMS, endMS   int64
	endTerm          uint64
	// isUnknown is true if a snapshot has replaced some of those entries.
	isUnknown bool
	// memberStartedAt is the monotonic time of the member's start, which precedes the second entry.
	memberStartedAt time.Duration
	// termGaps holds the interval before each term's first timed entry that has been released, through endMS.
	termGaps []*pb.RestartGap
}

func (g *restartGap) recordTermGap(term uint64, timeMS int64) {
	if timeMS != 0 && g.startMS != 0 && term > g.startTerm {
		g.termGaps = append(g.termGaps, &pb.RestartGap{StartMs: g.startMS, EndMs: timeMS, StartTerm: g.startTerm, EndTerm: term})
	}
}

func (c *Core) observeRestartGap(entry *raftpb.Entry) {
	gap, timeMS := &c.restartGap, decodeEntryTimeMS(entry.GetData())
	switch {
	case gap.endMS != 0 || gap.isUnknown:
	case entry.GetIndex() != gap.index+1:
		gap.isUnknown = true
	case timeMS != 0 && c.fence.requiredTerm != 0 && entry.GetTerm() >= c.fence.requiredTerm:
		gap.recordTermGap(entry.GetTerm(), timeMS)
		gap.endMS, gap.endTerm = timeMS, entry.GetTerm()
	default:
		gap.recordTermGap(entry.GetTerm(), timeMS)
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
	if gap.isUnknown || c.loss.isAccepted || gap.endMS == 0 {
		return nil
	}
	memberStartMS := c.getMemberStartMS(now)
	if gap.startMS == 0 {
		memberStartMS -= emptyLogStartMargin.Milliseconds()
	}
	return &pb.RestartGap{
		StartMs: gap.startMS, EndMs: gap.endMS, MemberStartMs: memberStartMS, StartTerm: gap.startTerm, EndTerm: gap.endTerm,
	}
}

func (c *Core) getMemberStartMS(now Instant) int64 {
	return c.GetTimeMS(now) - (now.Monotonic - c.restartGap.memberStartedAt).Milliseconds()
}

// GetOpenRestartGap returns the argument of CompleteRestartGap in a later run, or nil until the survey ends. Its EndMs
// is 0, and its EndTerm is the first of the member's own terms.
func (c *Core) GetOpenRestartGap(now Instant) *pb.RestartGap {
	if c.fence.requiredTerm == 0 {
		return nil
	}
	return &pb.RestartGap{MemberStartMs: c.getMemberStartMS(now), EndTerm: c.fence.requiredTerm}
}

// CompleteRestartGap finds the entries around an earlier run's GetOpenRestartGap. It returns nil if a snapshot has
// replaced them without their TermStart, or a loss has been accepted since, and also while isPending.
func (c *Core) CompleteRestartGap(open *pb.RestartGap) (gap *pb.RestartGap, isPending bool) {
	if c.loss.isAccepted {
		return nil, false
	}
	for _, termGap := range slices.Concat(c.restartGap.termGaps, c.listAppliedTermGaps()) {
		if termGap.StartTerm < open.EndTerm && open.EndTerm <= termGap.EndTerm {
			gap = proto.CloneOf(termGap)
			// The earlier run's clock may have been ahead of the one that has stamped the second entry.
			gap.MemberStartMs = min(open.MemberStartMs, gap.EndMs-emptyLogStartMargin.Milliseconds())
			if gap.StartMs == 0 {
				gap.MemberStartMs = min(gap.MemberStartMs, open.MemberStartMs-emptyLogStartMargin.Milliseconds())
			}
			return gap, false
		}
	}
	return nil, c.restartGap.endMS == 0 && !c.restartGap.isUnknown
}

// ReceiveLateWitnessReport takes a witness's answer about a result of GetRestartGap, which may be of an earlier run.
func (c *Core) ReceiveLateWitnessReport(gap *pb.RestartGap, report *pb.WitnessReport) {
	c.addWitnessedTerms(report)
	if timeMS := report.GetEarlierTimeMs(); gap.GetStartMs() < timeMS && timeMS < gap.GetEndMs() {
		c.reportLostCommit(gap, &pb.SavedCommit{TimeMs: timeMS})
	}
	c.checkSavedCommit(gap, report.GetReplacedCommit())
	c.checkSavedCommit(gap, report.GetSavedCommit())
}

// checkSavedCommit reports saved, which may be nil, if the group has lost it at gap.
func (c *Core) checkSavedCommit(gap *pb.RestartGap, saved *pb.SavedCommit) {
	switch {
	case saved.GetTerm() < gap.GetStartTerm() || saved.GetTimeMs() <= gap.GetStartMs():
	case saved.GetTimeMs() < gap.GetEndMs() || saved.GetTerm() < gap.GetEndTerm():
		c.reportLostCommit(gap, saved)
	default:
		c.lateCommits = append(c.lateCommits, &lateCommit{gap: gap, saved: saved, lastQuestionAt: c.fence.lastQuestionAt})
		c.resolveLateCommits()
	}
}

// lateCommit is a saved commit beyond the end of a gap. Either the group has committed it since, or it has lost it and
// has started with a clock behind it. A majority of unfenced members always includes a holder of a surviving commit.
type lateCommit struct {
	gap   *pb.RestartGap
	saved *pb.SavedCommit
	// lastQuestionAt is the monotonic time of the member's last question before the witness's report.
	lastQuestionAt time.Duration
	// lacking holds the unfenced peers whose logs did not reach saved at a later question.
	lacking memberSet
}

func (c *Core) compareLateCommits(sender *peer, answer *pb.MemberReport) {
	if answer.GetIsFenced() {
		return
	}
	for _, late := range c.lateCommits {
		isReached := convertSavedCommit(late.saved).isReachedBy(getAnsweredLog(answer), answer.GetLoggedTimeMs())
		if time.Duration(answer.AskedAtNs) > late.lastQuestionAt && !isReached {
			late.lacking |= selectMember(sender.id)
		}
	}
	c.resolveLateCommits()
}

// resolveLateCommits drops each commit that the member's log reaches, and reports each that a majority lacks.
func (c *Core) resolveLateCommits() {
	c.lateCommits = slices.DeleteFunc(c.lateCommits, func(late *lateCommit) bool {
		if convertSavedCommit(late.saved).isReachedBy(c.last, c.getLoggedTimeMS()) {
			return true
		}
		isLost := !c.IsFenced() && c.isQuorumWith(late.lacking)
		if isLost {
			c.reportLostCommit(late.gap, late.saved)
		}
		return isLost
	})
}

// reportLostCommit stops the member, unless the group has accepted a loss since both the start of gap and lost.
func (c *Core) reportLostCommit(gap *pb.RestartGap, lost *pb.SavedCommit) {
	if hasLaterLossEpoch(c.hardState.GetTerm(), max(gap.GetStartTerm(), lost.GetTerm())) {
		return
	}
	c.config.Logger.Error("a late witness knows a commit that the log lacks", "time_ms", lost.GetTimeMs())
	c.stopAfterLostCommit()
}

// getAnsweredCommit ignores a peer's report of a lost commit from before an accepted loss.
func (c *Core) getAnsweredCommit(answer *pb.MemberReport) CommitBound {
	return GetCommitBound(answer).dropIfSuperseded(max(c.hardState.GetTerm(), c.fence.requiredTerm))
}

// observeLostCommit stops the members that have not asked the witness themselves.
func (c *Core) observeLostCommit(answer *pb.MemberReport) {
	if c.fence.requiredTerm != 0 && c.getAnsweredCommit(answer).TimeMS == LostCommitBound.TimeMS {
		c.stopAfterLostCommit()
	}
}

func (c *Core) stopAfterLostCommit() {
	if c.err == nil && !c.loss.isAccepted {
		c.err = ErrLostCommit
	}
}
