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
// acknowledgements, and cannot tell. So it first surveys every peer that is not
// excluded, and from then on behaves as if it had done all that the answers leave
// possible:
//
//   - It may have voted or acknowledged in any term that a peer has reached, so it
//     ignores all terms below requiredTerm. A leader of a later term also has no
//     record of what the member acknowledged before.
//   - It may have acknowledged any entry that a peer holds, so it supports only a
//     candidate, itself included, whose log covers requiredLog.
//
// A VotingRecord gives the same two bounds without the silent peers' answers.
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
	lastQuestionAt   time.Duration
	nextQuestionAt   time.Duration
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
		return false
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !(logPosition{term: message.GetLogTerm(), index: message.GetIndex()}).coversLog(c.fence.requiredLog) {
			return false
		}
	}
	return c.AcceptsTerm(message.GetTerm())
}

func (c *Core) fenceAllowsCampaign() bool {
	return c.fence.isLifted || c.fence.requiredTerm != 0 && c.last.coversLog(c.fence.requiredLog) &&
		(c.loss.isAccepted || c.fence.requiredCommit.isReachedBy(c.last.term, c.getLoggedTimeMS()))
}

func (c *Core) liftFenceIfCaughtUp() {
	// The state machine has no time to answer with until it has applied an entry.
	if !c.fence.isLifted && c.AcceptsTerm(c.applied.Term) && isMigrated(c.applied.Version) && !c.awaitsTimedEntry() {
		c.fence.isLifted = true
		c.config.Logger.Info("caught up, fence lifted", "term", c.applied.Term, "applied_index", c.applied.Index)
	}
}

func (c *Core) askPeers() {
	if c.hasSuspectedPeer() || c.needsProgressMark() || c.backlog.requestsThrottling || c.leadership.resumedAt != 0 {
		c.fence.nextQuestionAt = min(c.fence.nextQuestionAt, c.fence.lastQuestionAt+fencedQuestionInterval)
	}
	if c.now.Monotonic < c.fence.nextQuestionAt {
		return
	}
	c.observeOwnLog()
	c.fence.lastQuestionAt = c.now.Monotonic
	question := &pb.MemberReport{AskerIncarnation: c.fence.incarnation, AskedAtNs: int64(c.now.Monotonic)}
	question.RequestsThrottling = c.backlog.requestsThrottling
	question.RecordId, question.IsRecordCurrent = c.voting.id, c.isRecordCurrent()
	c.fence.nextQuestionAt = c.now.AlignDeadline(c.now.Monotonic+unfencedQuestionInterval, idleInterval)
	if !c.fence.isLifted {
		question.RequiredTerm, question.ComparedIndex = c.fence.requiredTerm, c.getCommitIndex()
		c.fence.nextQuestionAt = c.now.Monotonic + fencedQuestionInterval
	}
	for _, receiver := range c.peers {
		c.output.Messages = append(c.output.Messages,
			Message{From: c.config.MemberID, To: receiver.id, Report: question})
	}
}

func (c *Core) receiveReport(sender *peer, report *pb.MemberReport) {
	c.drainRaft()
	sender.observeRecordID(report)
	switch {
	case !report.GetIsAnswer():
		if report.GetRequestsThrottling() {
			c.batcher.throttledUntil = c.now.Monotonic + throttleDuration
		}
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
		sender.observeAppliedTime(report)
		// A peer has set its clock once its survey has ended. It is then sure of its term.
		if hasInitializedClock(report) && report.GetTerm() == c.hardState.GetTerm() {
			sender.confirmedAt = time.Duration(report.GetAskedAtNs())
		}
		sender.reportedAbsent = memberSet(report.GetAbsentMembers())
		sender.reportedAt = time.Duration(report.GetAskedAtNs())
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
			ExcludedMembers:  uint32(c.exclusions.getLast().excluded),
			AbsentMembers:    uint32(c.selectPeers(c.isAbsent)),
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
			SavedCommit:         c.getReportedSavedCommit(),
			HasCurrentExclusion: c.hasCurrentExclusion(),
			HasInitializedClock: c.isClockInitialized,

			RecordId:        c.voting.id,
			IsRecordCurrent: c.isRecordCurrent(),
			ConfirmsRecord:  asker.recordID != 0 && asker.recordID == question.GetRecordId(),
			RetainedTerm:    new(c.getRetainedLog().term),
			RetainedIndex:   c.getRetainedLog().index,
			ComparedIndex:   comparedIndex,
			ComparedTermId:  c.findTermID(comparedIndex),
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

// recordAnswer starts a new survey whenever a peer's incarnation is new. A
// leader can commit an entry that is not on its own disk, and then restart
// without it; the other peers must be asked after that restart.
func (c *Core) recordAnswer(sender *peer, answer *pb.MemberReport) {
	c.loss.committed = c.loss.committed.Merge(c.getAnsweredCommit(answer))
	c.loss.saved = SelectLaterCommit(c.loss.saved, answer.GetSavedCommit())
	if answer.GetIncarnation() != sender.incarnation {
		sender.incarnation = answer.GetIncarnation()
		c.RestartSurvey(c.now)
		return
	}
	if time.Duration(answer.GetAskedAtNs()) <= c.fence.surveyStartedAt {
		return
	}
	sender.answer = answer
	c.stopIfHistoryIsSuperseded()
	c.evaluateSurvey()
}

// RestartSurvey discards the answers that a fenced member has, because a peer has restarted or has been replaced.
func (c *Core) RestartSurvey(now Instant) {
	c.now = now
	c.loss.hasWitnessReport = false
	c.discardAnswers()
}

func (c *Core) discardAnswers() {
	c.fence.surveyStartedAt, c.fence.isSurveyComplete = c.now.Monotonic, false
	c.fence.nextQuestionAt = c.now.Monotonic + time.Millisecond
	for _, other := range c.peers {
		other.answer = nil
	}
}

// evaluateSurvey completes the survey if every answer is there and none shows a loss. Later answers replace earlier
// ones, so a loss that only their different ages suggest does not last, and neither does the requirement of entries
// that a deposed leader never wrote.
func (c *Core) evaluateSurvey() {
	switch {
	case c.fence.isLifted:
	case c.selectAwaited() != 0:
		if c.maySkipSilentPeers() && !c.requestWitnessReport() {
			required, _ := c.getRecordedLog()
			c.loss.description = ""
			c.fence.requiredCommit = c.getRequiredCommit()
			c.requireLog(required)
		}
	case c.fence.isSurveyComplete:
		c.requireLog(selectEarlierLog(c.fence.requiredLog, c.getSurveyedLog()))
	case !c.requestWitnessReport() && !c.detectDataLoss():
		c.fence.isSurveyComplete = true
		c.fence.requiredCommit = c.getRequiredCommit()
		c.requireLog(c.getSurveyedLog())
	}
}

func getAnsweredLog(answer *pb.MemberReport) logPosition {
	return logPosition{term: answer.GetLastTerm(), index: answer.GetLastIndex()}
}

// getRetainedLog returns the zero value for no answer or an empty log. Release 0.3.0 reports only its whole log.
func getRetainedLog(answer *pb.MemberReport) logPosition {
	switch {
	case answer.GetLastTerm() == 0:
		return logPosition{}
	case answer.RetainedTerm == nil:
		return getAnsweredLog(answer)
	default:
		return logPosition{term: *answer.RetainedTerm, index: answer.RetainedIndex}
	}
}

// selectAwaited returns the peers that have not answered, less those that the most complete log excludes. That log may
// have been rolled back, so an exclusion also needs an answer from an unfenced member.
func (c *Core) selectAwaited() memberSet {
	bestLog, excluded := c.last, c.exclusions.getLast().excluded
	var silent, corroborated memberSet
	for _, other := range c.peers {
		if other.answer == nil {
			silent |= selectMember(other.id)
			continue
		}
		if position := getAnsweredLog(other.answer); position.coversLog(bestLog) {
			bestLog, excluded = position, memberSet(other.answer.GetExcludedMembers())
		}
		if !other.answer.GetIsFenced() {
			corroborated = ^memberSet(0)
		}
	}
	return silent &^ (excluded & corroborated)
}

// getMinimumLog returns a position that any log but an empty one covers, if the
// group is known to have existed.
func (c *Core) getMinimumLog() logPosition {
	if c.config.HasServedBefore && !c.loss.isAccepted {
		return logPosition{index: 1}
	}
	return logPosition{}
}

// getSurveyedLog returns the log that a complete survey requires of a candidate. The answers and a confirmed record
// each suffice, except after a loss: the record may then stem from a survey of rolled-back logs.
func (c *Core) getSurveyedLog() (required logPosition) {
	for _, other := range c.peers {
		required = selectLaterLog(required, getRetainedLog(other.answer))
	}
	if recorded, isConfirmed := c.getRecordedLog(); isConfirmed && !c.loss.wasReported {
		return selectEarlierLog(required, recorded)
	}
	return required
}

// requireLog lets the member support the candidates that cover required. The first call also sets requiredTerm.
func (c *Core) requireLog(required logPosition) {
	c.fence.requiredLog, c.voting.earlierLog = required, required
	if c.fence.requiredTerm != 0 {
		return
	}
	c.initializeClock()
	c.requireTermAbove(c.getSurveyedTerm())
	c.config.Logger.Info("completed the survey", "required_term", c.fence.requiredTerm,
		"required_index", c.fence.requiredLog.index, "last_index", c.last.index)
}

// getSurveyedTerm returns the highest term of the member and of the peers that have answered.
func (c *Core) getSurveyedTerm() uint64 {
	highestTerm := max(c.hardState.GetTerm(), c.voting.earlierTerm)
	for _, other := range c.peers {
		highestTerm = max(highestTerm, other.answer.GetTerm())
	}
	return highestTerm
}

func (c *Core) requireTermAbove(highestTerm uint64) {
	c.fence.requiredTerm = highestTerm + 1
	c.fence.nextQuestionAt = c.now.Monotonic
	c.voting.earlierTerm = highestTerm
	c.raiseTerm(highestTerm)
	c.scheduleEarlyElection()
}

// getAwaitedMemberIDs lists the peers that keep the first survey incomplete.
func (c *Core) getAwaitedMemberIDs() []uint64 {
	if c.fence.requiredTerm != 0 {
		return nil
	}
	return c.selectAwaited().listIDs()
}
