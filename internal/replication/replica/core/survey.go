package core

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordAnswer starts a new survey whenever a peer's incarnation is new. A
// leader can commit an entry that is not on its own disk, and then restart
// without it; the other peers must be asked after that restart.
func (c *Core) recordAnswer(sender *peer, answer *pb.MemberReport) {
	c.loss.addCommitBound(c.getAnsweredCommit(answer))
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
	c.fence.surveyStartedAt, c.fence.isSurveyComplete, c.fence.startDelay = c.now.Monotonic, false, noStartDelay
	c.fence.nextQuestionAt = c.now.Monotonic + time.Millisecond
	for _, other := range c.peers {
		other.answer = nil
	}
}

// evaluateSurvey completes the survey if every answer is there and none shows a loss. Later answers replace earlier
// ones, so a loss that only their different ages suggest does not last, and neither does the requirement of entries
// that a deposed leader never wrote.
func (c *Core) evaluateSurvey() {
	c.fence.startDelay = noStartDelay
	switch {
	case c.fence.isLifted:
	case c.selectMissing() != 0:
		c.evaluatePartialSurvey()
	// A peer may have heard a witness that was silent to this replica.
	case c.fence.isSurveyComplete && (c.loss.isAccepted || c.describeDataLoss() == ""):
		c.loss.suspected, c.loss.description = nil, ""
		c.requireLog(selectEarlierLog(c.fence.requiredLog, c.getSurveyedLog()))
	case !c.requestWitnessReport() && !c.detectDataLoss() && !c.delayStart():
		c.fence.isSurveyComplete = true
		c.fence.requiredCommit = c.getRequiredCommit()
		c.requireLog(c.getSurveyedLog())
	}
}

func getAnsweredLog(answer *pb.MemberReport) logPosition {
	return logPosition{term: answer.GetLastTerm(), index: answer.GetLastIndex()}
}

// getRetainedLog returns the zero value for no answer or an empty log.
func getRetainedLog(answer *pb.MemberReport) logPosition {
	return logPosition{term: answer.GetRetainedTerm(), index: answer.GetRetainedIndex()}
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
