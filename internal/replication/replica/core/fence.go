package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	fencedQuestionInterval = 50 * time.Millisecond
	// An unfenced member asks to keep its estimates of the peers' clocks and of its own progress.
	unfencedQuestionInterval = time.Second
)

// fence enforces S8. A starting member may have forgotten votes and
// acknowledgements, and cannot tell. So it first surveys every peer, and from then on
// behaves as if it had done all that the answers leave possible:
//
//   - It may have voted or acknowledged in any term that a peer has reached, so it
//     ignores all terms below requiredTerm. A leader of a later term also has no
//     record of what the member acknowledged before.
//   - It may have acknowledged any entry that a peer holds, so it supports only a
//     candidate, itself included, whose log covers requiredLog.
//
// partial_survey.go finds the same two bounds without the silent peers' answers.
//
// The fence lifts when the member applies an entry of requiredTerm or later.
// journal/decisions/restart-fence.md has the argument.
type fence struct {
	isLifted    bool
	incarnation uint64
	// requiredTerm is 0 until the first survey is complete.
	requiredTerm uint64
	requiredLog  logPosition
	// requiredCommit is the bound that the member's own log must reach before it campaigns, because a log of another
	// history can cover requiredLog. An accepted loss overrides it.
	requiredCommit CommitBound
	// A survey counts the answers to questions that were sent after surveyStartedAt.
	surveyStartedAt  time.Duration
	isSurveyComplete bool
	// hasSkippedPeers is true if requiredTerm stems from a partial survey.
	hasSkippedPeers bool
	startDelay      startDelay
	lastQuestionAt  time.Duration
	nextQuestionAt  time.Duration
}

// IsFenced reports whether the member has yet to catch up. A fenced member must
// not answer from its state.
func (c *Core) IsFenced() bool { return !c.fence.isLifted }

// HasLog reports whether the member has an entry or a snapshot.
func (c *Core) HasLog() bool { return c.last.term != 0 }

func (c *Core) startFence(incarnation uint64) {
	c.fence = fence{incarnation: incarnation, surveyStartedAt: c.now.Monotonic, nextQuestionAt: c.now.Monotonic}
	c.evaluateSurvey()
}

// AcceptsTerm reports whether the fence lets the member take part in term.
func (c *Core) AcceptsTerm(term uint64) bool {
	return c.fence.isLifted || c.fence.requiredTerm != 0 && term >= c.fence.requiredTerm
}

func (c *Core) passesFence(message *raftpb.Message) bool {
	if c.fence.isLifted {
		return true
	}
	switch message.GetType() {
	case raftpb.MsgTimeoutNow:
		if c.getFencedAppliedTimeMS() == 0 {
			return false
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !(logPosition{term: message.GetLogTerm(), index: message.GetIndex()}).coversLog(c.fence.requiredLog) {
			return false
		}
	}
	return c.AcceptsTerm(message.GetTerm())
}

func (c *Core) fenceAllowsCampaign() bool {
	return c.fence.isLifted || c.fence.requiredTerm != 0 && c.last.coversLog(c.fence.requiredLog) &&
		(c.loss.isAccepted || c.fence.requiredCommit.isReachedBy(c.last, c.getLoggedTimeMS()))
}

func (c *Core) liftFenceIfCaughtUp() {
	// The state machine has no time to answer with until it has applied an entry.
	if !c.fence.isLifted && c.AcceptsTerm(c.applied.Term) && isMigrated(c.applied.Version) && !c.awaitsTimedEntry() &&
		!c.mayLackEarlierCommit() {
		c.fence.isLifted = true
		c.config.Logger.Info("caught up, fence lifted", "term", c.applied.Term, "applied_index", c.applied.Index)
	}
}

func (c *Core) askPeers() {
	if c.hasSkippedPeer() || c.needsProgressMark() || c.backlog.requestsThrottling || c.leadership.resumedAt != 0 {
		c.fence.nextQuestionAt = min(c.fence.nextQuestionAt, c.fence.lastQuestionAt+fencedQuestionInterval)
	}
	if c.now.Monotonic < c.fence.nextQuestionAt {
		return
	}
	c.observeOwnLog()
	c.fence.lastQuestionAt = c.now.Monotonic
	c.fence.nextQuestionAt = c.now.AlignDeadline(c.now.Monotonic+unfencedQuestionInterval, idleInterval)
	if !c.fence.isLifted {
		c.fence.nextQuestionAt = c.now.Monotonic + fencedQuestionInterval
	}
	c.updatePreference()
	for _, receiver := range c.peers {
		c.output.Messages = append(c.output.Messages,
			Message{From: c.config.MemberID, To: receiver.id, Report: c.buildQuestion(receiver)})
	}
}

func (c *Core) buildQuestion(receiver *peer) *pb.MemberReport {
	question := &pb.MemberReport{
		AskerIncarnation: c.fence.incarnation, AskedAtNs: int64(c.now.Monotonic),
		RequestsThrottling: c.backlog.requestsThrottling, RequiredTerm: receiver.getKnownRequiredTerm(),
		RecordId: c.voting.id, IsRecordCurrent: c.isRecordCurrent(), SealedRecordId: c.getSealedRecordID(receiver),
	}
	if !c.fence.isLifted {
		question.RequiredTerm = max(question.RequiredTerm, c.fence.requiredTerm)
		question.ComparedIndex, question.SkippedMembers = c.getCommitIndex(), uint32(c.selectSkipped())
		question.RecordedLog = c.describeRecordedLog()
	}
	return question
}

func (c *Core) receiveReport(sender *peer, report *pb.MemberReport) {
	c.drainRaft()
	sender.observeRecordID(report)
	switch {
	case !report.GetIsAnswer():
		if report.GetRequestsThrottling() {
			sender.throttledUntil = c.now.Monotonic + throttleDuration
		}
		c.observeSkippedPeers(sender, report)
		sender.isRecordCovered = c.hasRecordedLog(sender, report)
		c.answerQuestion(sender, report)
	case report.GetAskerIncarnation() == c.fence.incarnation:
		c.observePeerClock(sender, report)
		c.observeInitialSettings(sender, report.GetInitialSettings())
		sender.maxVersion = uint8(report.GetMaxVersion())
		c.resolveLogConflict(sender, report)
		c.compareDigests(sender, report)
		c.observeLeaderLog(sender, report)
		c.observeLostCommit(report)
		c.compareLateCommits(sender, report)
		c.observePeerBacklog(sender, report)
		c.observeCandidacy(sender, report)
		// A peer has set its clock once its survey has ended. It is then sure of its term.
		if report.GetHasInitializedClock() && report.GetTerm() == c.hardState.GetTerm() {
			sender.confirmedAt = time.Duration(report.GetAskedAtNs())
		}
		sender.answeredAt = c.now.Monotonic
		sender.observeAnsweredTerm(report)
		c.observeRecordConfirmation(sender, report)
		if !c.fence.isLifted {
			c.recordAnswer(sender, report)
		}
	}
}

func (c *Core) answerQuestion(asker *peer, question *pb.MemberReport) {
	comparedIndex := min(question.GetComparedIndex(), c.getCommitIndex())
	c.output.Messages = append(c.output.Messages,
		Message{From: c.config.MemberID, To: asker.id, Report: &pb.MemberReport{
			IsAnswer:         true,
			Incarnation:      c.fence.incarnation,
			AskerIncarnation: question.GetAskerIncarnation(),
			AskedAtNs:        question.GetAskedAtNs(),
			Term:             c.hardState.GetTerm(),
			LastTerm:         c.last.term,
			LastIndex:        max(c.last.index, c.getMinimumLog().index),
			LogState:         c.getLogState(),
			SkippedMembers:   uint32(asker.skipped),
			IsFenced:         c.IsFenced(),
			MedianWallTimeNs: int64(c.getMedianWallTime()),
			WallTimeNs:       int64(c.getSteadyTime()),
			InitialSettings:  c.getReportedSettings(),
			MaxVersion:       uint32(c.config.MaxVersion),
			CheckpointIndex:  c.getLastCheckpoint().Index,
			CheckpointDigest: c.getLastCheckpoint().Digest,
			ConfirmedIndex:   c.getConfirmedIndex(),

			LoggedTimeMs:        new(c.getLoggedTimeMS()),
			CommittedTimeMs:     c.getCommitBound().TimeMS,
			CommittedTerm:       c.getCommitBound().Term,
			CommittedIndex:      c.getCommitBound().Index,
			SavedCommit:         c.getReportedSavedCommit(),
			HasInitializedClock: c.isClockInitialized,
			HasRecordedClock:    c.config.SteadyTime != 0,
			IsTimeSourcePending: IsTimeSourcePending(c.now.Monotonic-c.config.BootedAt, c.config.IsClockUnsynchronized),

			RecordId:        c.voting.id,
			SealedRecordId:  c.getSealedRecordID(asker),
			IsRecordCurrent: c.isRecordCurrent(),
			ConfirmsRecord:  asker.recordID != 0 && asker.recordID == question.GetRecordId(),
			HasRecordedLog:  asker.isRecordCovered,
			HasUnprovenCopy: c.hasUnprovenCopy(),
			HasProvenCopy:   c.HasProvenCopy(),
			RetainedTerm:    new(c.getRetainedLog().term),
			RetainedIndex:   c.getRetainedLog().index,
			Candidacy:       c.describeCandidacy(),
			ComparedIndex:   comparedIndex,
			ComparedTermId:  c.findTermID(comparedIndex),

			FencedAppliedTimeMs: c.getFencedAppliedTimeMS(),
			PredecessorTerm:     c.getPredecessorBound().term,
			PredecessorIndex:    c.getPredecessorBound().index,
		}})
	requiredTerm := question.GetRequiredTerm()
	switch {
	case requiredTerm <= c.hardState.GetTerm():
	case c.state.RaftState == raft.StateLeader:
		c.startReelection(asker, requiredTerm)
	default:
		// The next campaign of this member is then in a term that the asker accepts.
		c.raiseTerm(requiredTerm - 1)
	}
}
