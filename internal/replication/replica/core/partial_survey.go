package core

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A survey is partial while a peer is silent, or while a successor cannot answer for its predecessor. It then completes
// only if other evidence bounds what the missing replica may hold. See journal/decisions/fence-without-exclusions.md.

const (
	// A survey waits for every peer for the election timeout divided by partialSurveyDelayDivisor.
	partialSurveyDelayDivisor = 2
	// After stalledSurveyTimeouts election timeouts, a replica reports a partial survey to the operator.
	stalledSurveyTimeouts = 3
	// minSkippingMemberCount is the size of the smallest group whose logs alone can stand in for a silent replica.
	minSkippingMemberCount = 5
	// unknownTerm is above every term.
	unknownTerm = ^uint64(0)
)

// skipState closes the terms in which a skipped peer may hold a vote or an acknowledgement that a restarted replica has
// forgotten. The replica that has skipped the peer cannot know those terms, so each peer in its survey ignores the
// skipped one until that has answered, and then requires a later term of it.
type skipState struct {
	// requiredTerm is the lowest term in which this replica accepts the peer's requests. It is unknownTerm until the
	// peer answers a question from after skippedAt.
	requiredTerm uint64
	skippedAt    time.Duration
	// ignoredAt is the time of the last request below requiredTerm.
	ignoredAt time.Duration
	// skipped holds the replicas that the peer's process with skippingIncarnation has asked this replica to skip.
	skipped             memberSet
	skippingIncarnation uint64
}

func (p *peer) startSkipping(now time.Duration) { p.requiredTerm, p.skippedAt = unknownTerm, now }

// observeSkippedPeers precedes the answer to question.
func (c *Core) observeSkippedPeers(asker *peer, question *pb.MemberReport) {
	if asker.skippingIncarnation != question.GetAskerIncarnation() {
		asker.skippingIncarnation, asker.skipped = question.GetAskerIncarnation(), 0
	}
	added := memberSet(question.GetSkippedMembers()) &^ asker.skipped
	asker.skipped |= added
	for _, other := range c.peers {
		if added.hasMember(other.id) {
			other.startSkipping(c.now.Monotonic)
		}
	}
}

func (p *peer) observeAnsweredTerm(answer *pb.MemberReport) {
	if p.requiredTerm == unknownTerm && time.Duration(answer.GetAskedAtNs()) > p.skippedAt {
		p.requiredTerm = answer.GetTerm() + 1
	}
}

// hasSkippedPeer reports whether a peer that this replica hears has yet to answer or to leave a closed term.
func (c *Core) hasSkippedPeer() bool {
	return c.selectPeers(func(other *peer) bool { return other.ignoredAt > c.fence.lastQuestionAt }) != 0
}

// getKnownRequiredTerm returns the term that a question demands of the peer, or 0.
func (p *peer) getKnownRequiredTerm() uint64 {
	if p.requiredTerm == unknownTerm {
		return 0
	}
	return p.requiredTerm
}

// detectClosedTerm reports whether a response to message could complete a quorum in a term below sender.requiredTerm.
func (c *Core) detectClosedTerm(sender *peer, message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgHeartbeat, raftpb.MsgVote:
		if message.GetTerm() < sender.requiredTerm {
			sender.ignoredAt = c.now.Monotonic
			return true
		}
	}
	return false
}

// getLogState returns what the replica knows about its own log.
func (c *Core) getLogState() pb.LogState {
	switch {
	case c.fence.isLifted || c.fence.requiredTerm != 0 && c.last.coversLog(c.fence.requiredLog):
		return pb.LogState_LOG_STATE_VERIFIED
	case c.config.IsUnservedSuccessor && c.hasCurrentArchiveCopy():
		return pb.LogState_LOG_STATE_REBUILT
	case c.config.IsUnservedSuccessor:
		return pb.LogState_LOG_STATE_REPLACED
	case c.voting.hasLostEntries:
		return pb.LogState_LOG_STATE_INCOMPLETE
	default:
		return pb.LogState_LOG_STATE_UNVERIFIED
	}
}

// getAnsweredLogState also covers an unfenced replica of release 0.4.0, which reports no state.
func getAnsweredLogState(answer *pb.MemberReport) pb.LogState {
	if !answer.GetIsFenced() {
		return pb.LogState_LOG_STATE_VERIFIED
	}
	return answer.GetLogState()
}

// getPredecessorBound returns the result of a successor's survey, or the zero value.
func (c *Core) getPredecessorBound() logPosition {
	if !c.config.IsUnservedSuccessor || c.fence.isLifted || c.fence.requiredTerm == 0 {
		return logPosition{}
	}
	return c.fence.requiredLog
}

// getSurveyedLogState counts a successor as verified if a surveyed log has all that its predecessor may have committed.
// A reboot during the transfer of a large state then stops no group.
func (c *Core) getSurveyedLogState(log *pb.MemberReport) pb.LogState {
	bound := logPosition{term: log.GetPredecessorTerm(), index: log.GetPredecessorIndex()}
	holders := c.selectPeers(func(other *peer) bool { return getRetainedLog(other.answer).coversLog(bound) })
	if bound.term != 0 && (holders != 0 || c.last.coversLog(bound)) {
		return pb.LogState_LOG_STATE_VERIFIED
	}
	return getAnsweredLogState(log)
}

// selectSilent returns the peers that have not answered, less those that the operator has declared absent.
func (c *Core) selectSilent() memberSet {
	return c.selectPeers(func(other *peer) bool { return other.answer == nil }) &^ c.loss.absent
}

// selectReplaced returns the successors in the survey that lack their predecessors' logs. It includes this replica.
//
// The log archive misses the commits of a detached group. So its copy stands in for a predecessor only if a majority
// has lost its disks, and not beside a rebooted replica, whose disk may have been rolled back.
func (c *Core) selectReplaced() memberSet {
	if c.loss.isAccepted || c.selectSilent() == 0 && c.dependsOnProvenCopy() {
		return 0
	}
	var byState [pb.LogState_LOG_STATE_REBUILT + 1]memberSet
	for index, log := range c.listSurveyedLogs() {
		if state := c.getSurveyedLogState(log); log != nil && state >= 0 && int(state) < len(byState) {
			byState[state] |= selectMember(uint64(index + 1))
		}
	}
	replaced, rebuilt := byState[pb.LogState_LOG_STATE_REPLACED], byState[pb.LogState_LOG_STATE_REBUILT]
	if lost := replaced | rebuilt | byState[pb.LogState_LOG_STATE_INCOMPLETE]; 2*len(lost.listIDs()) > c.config.MemberCount {
		return replaced
	}
	return replaced | rebuilt
}

// hasHolderOfEveryCommit reports whether each quorum includes a surveyed replica that still has what it acknowledged. It
// assumes that at most one disk has lost entries, unless more are known to have.
func (c *Core) hasHolderOfEveryCommit() bool {
	var missingCount, incompleteCount, unverifiedCount int
	for _, log := range c.listSurveyedLogs() {
		switch state := c.getSurveyedLogState(log); {
		case log == nil || state == pb.LogState_LOG_STATE_REPLACED || state == pb.LogState_LOG_STATE_REBUILT:
			missingCount++
		case state == pb.LogState_LOG_STATE_INCOMPLETE:
			incompleteCount++
		case state == pb.LogState_LOG_STATE_UNVERIFIED:
			unverifiedCount++
		}
	}
	return 2*(missingCount+max(incompleteCount, min(unverifiedCount, 1))) < c.config.MemberCount
}

// selectMissing returns the replicas that keep the survey partial.
func (c *Core) selectMissing() memberSet {
	silent, replaced := c.selectSilent(), c.selectReplaced()
	if silent == 0 && (replaced == 0 || c.hasHolderOfEveryCommit()) {
		return 0
	}
	return silent | replaced
}

func (c *Core) getSurveyAge() time.Duration { return c.now.Monotonic - c.fence.surveyStartedAt }

func (c *Core) isPartialSurveyDue() bool {
	return c.getSurveyAge() >= c.config.ElectionTimeout/partialSurveyDelayDivisor
}

func (c *Core) getStalledSurveyTimeout() time.Duration {
	return stalledSurveyTimeouts * c.config.ElectionTimeout
}

// isSurveyStalled is false while the survey is recent, or the first one has yet to hear the witnesses.
func (c *Core) isSurveyStalled() bool {
	return c.getSurveyAge() >= c.getStalledSurveyTimeout() && (c.fence.requiredTerm != 0 || !c.lacksWitnessReport())
}

// selectSkipped returns the silent peers if the logs of the others can stand in for theirs.
func (c *Core) selectSkipped() memberSet {
	if c.getLogState() == pb.LogState_LOG_STATE_VERIFIED || !c.isPartialSurveyDue() || !c.hasHolderOfEveryCommit() {
		return 0
	}
	return c.selectSilent()
}

// getLatestSurveyedLog includes the entries that a peer has not written yet, which it may still acknowledge to a
// silent leader.
func (c *Core) getLatestSurveyedLog() logPosition {
	latest := c.last
	for _, other := range c.peers {
		latest = selectLaterLog(latest, getAnsweredLog(other.answer))
	}
	return latest
}

// findPartialBound returns a log that has every entry that has committed with this replica's help, if the partial survey
// proves one. Some surveyed log covers it, so that the status of a replica that has to wait names the missing ones.
func (c *Core) findPartialBound() (required logPosition, isFound bool) {
	latest := c.getLatestSurveyedLog()
	if recorded, isConfirmed := c.getRecordedLog(); isConfirmed && c.fence.requiredTerm == 0 {
		return recorded, latest.coversLog(recorded)
	}
	skipped := c.selectSkipped()
	unaware := c.selectPeers(func(other *peer) bool {
		return other.answer != nil && skipped&^memberSet(other.answer.GetSkippedMembers()) != 0
	})
	if c.fence.requiredTerm != 0 {
		latest = selectEarlierLog(latest, c.fence.requiredLog)
	}
	return latest, skipped != 0 && unaware == 0
}

// evaluatePartialSurvey lets the replica take part if the evidence allows it. Otherwise it gathers what the operator
// needs for a decision.
func (c *Core) evaluatePartialSurvey() {
	if !c.isPartialSurveyDue() || c.getLogState() == pb.LogState_LOG_STATE_VERIFIED {
		return
	}
	required, isFound := c.findPartialBound()
	switch {
	case isFound && c.describeDataLoss() == "" && !c.needsAnotherClock() && !c.lacksServedHistory():
		if !c.requestWitnessReport() && !c.delayStart() {
			c.loss.description = ""
			c.fence.requiredCommit, c.fence.hasSkippedPeers = c.getRequiredCommit(), true
			c.requireLog(required)
		}
	case c.getSurveyAge() < c.getStalledSurveyTimeout() && c.loss.suspected == nil && c.describeDataLoss() == "":
	case !c.requestMissingWitnessReport() && c.selectSilent() == 0:
		c.detectDataLoss()
	}
}

// mayLackEarlierCommit reports whether the applied entries may all precede the replica's start. A skipped peer and one
// with an old disk may have committed in requiredTerm, so only an entry that a leader has proposed since proves otherwise.
func (c *Core) mayLackEarlierCommit() bool {
	hasOwnEntry := c.applied.Term == c.leadership.electedTerm
	return c.fence.hasSkippedPeers && !hasOwnEntry && c.progress.currentAt < c.restartGap.memberStartedAt
}

// describeReplacedLogs returns the interval in which only a predecessor may have had a commit, or an empty string.
func (c *Core) describeReplacedLogs() string {
	if c.selectMissing() == 0 {
		return ""
	}
	return fmt.Sprintf("the predecessors of replicas %v may have held the only copy of writes after %s",
		c.selectReplaced().listIDs(), FormatTimeMS(c.getSurveyedTimeMS()))
}

// FormatTimeMS formats a time of the group for the operator. 0 precedes the first entry.
func FormatTimeMS(timeMS int64) string {
	if timeMS == 0 {
		return "the group's creation"
	}
	return time.UnixMilli(timeMS).UTC().Format("2006-01-02T15:04:05.000Z")
}

// getSurveyedTimeMS returns the latest time in the logs of this replica and of the peers that have answered.
func (c *Core) getSurveyedTimeMS() (timeMS int64) {
	for _, log := range c.listSurveyedLogs() {
		timeMS = max(timeMS, log.GetLoggedTimeMs())
	}
	return timeMS
}

// selectAwaited returns the replicas without which this one cannot catch up. After its survey, those are the silent
// peers if no other has the required log.
func (c *Core) selectAwaited() memberSet {
	if c.fence.requiredTerm == 0 {
		return c.selectMissing()
	}
	silent := c.selectPeers(func(other *peer) bool { return c.now.Monotonic-other.answeredAt >= c.getStalledSurveyTimeout() })
	holders := c.selectPeers(func(other *peer) bool { return getAnsweredLog(other.answer).coversLog(c.fence.requiredLog) })
	if c.getLogState() == pb.LogState_LOG_STATE_VERIFIED || holders&^silent != 0 {
		return 0
	}
	return silent &^ c.loss.absent
}

// awaitsPredecessor returns pb.MemberStatus.AwaitsPredecessor. A replica takes part only in a term above that of its log.
func (c *Core) awaitsPredecessor() bool {
	isUnused := (!c.HasLog() || c.hasUnchangedCopy()) && c.hardState.GetTerm() <= c.last.term
	return isUnused && c.getAwaitedWrites() != nil && c.selectAwaited().hasMember(c.config.MemberID)
}

// getAwaitedWrites returns the writes that only the result of selectAwaited may hold, or nil unless it stalls the survey.
func (c *Core) getAwaitedWrites() *pb.AwaitedWrites {
	awaited := c.selectAwaited()
	if awaited == 0 || !c.isSurveyStalled() {
		return nil
	}
	writes, required, isReached := &pb.AwaitedWrites{}, c.getRequiredCommit(), false
	for index, log := range c.listSurveyedLogs() {
		if id := uint64(index + 1); id == c.config.MemberID || !awaited.hasMember(id) {
			writes.AfterMs = max(writes.AfterMs, log.GetLoggedTimeMs())
			isReached = isReached || required.isReachedBy(getAnsweredLog(log), log.GetLoggedTimeMs())
		}
	}
	if !isReached && required.TimeMS >= writes.AfterMs && required.TimeMS != LostCommitBound.TimeMS {
		writes.ConfirmedUntilMs = required.TimeMS
	}
	return writes
}
