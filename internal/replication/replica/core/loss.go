package core

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CommitBound is a lower bound on the time and on the term of a group's last committed entry. Index orders the entries
// that have both, of which there are many while the time stands still after a step of the clocks. Any field may be 0.
type CommitBound struct {
	TimeMS      int64
	Term, Index uint64
}

// CommitReport is a member's or a witness's report.
type CommitReport interface {
	GetCommittedTimeMs() int64
	GetCommittedTerm() uint64
	GetCommittedIndex() uint64
}

// GetCommitBound returns the bound in report.
func GetCommitBound(report CommitReport) CommitBound {
	return CommitBound{TimeMS: report.GetCommittedTimeMs(), Term: report.GetCommittedTerm(), Index: report.GetCommittedIndex()}
}

func convertSavedCommit(saved *pb.SavedCommit) CommitBound {
	return CommitBound{TimeMS: saved.GetTimeMs(), Term: saved.GetTerm(), Index: saved.GetIndex()}
}

func (b CommitBound) compareTo(other CommitBound) int {
	return cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.TimeMS, other.TimeMS), cmp.Compare(b.Index, other.Index))
}

// Merge returns the bound that follows from b and other.
func (b CommitBound) Merge(other CommitBound) CommitBound {
	b, other = b.dropIfSuperseded(other.Term), other.dropIfSuperseded(b.Term)
	later := b
	if other.compareTo(b) > 0 {
		later = other
	}
	later.TimeMS = max(b.TimeMS, other.TimeMS)
	return later
}

// isReachedBy also compares the term, because the last entries of a deposed leader can be later than a commit of its successor.
func (b CommitBound) isReachedBy(last logPosition, loggedTimeMS int64) bool {
	if b.TimeMS == 0 {
		// The index then orders the entries of a term.
		loggedTimeMS = 0
	}
	return loggedTimeMS >= b.TimeMS && CommitBound{TimeMS: loggedTimeMS, Term: last.term, Index: last.index}.compareTo(b) >= 0
}

// BuildReport returns a report without a reading of a clock.
func (b CommitBound) BuildReport() *pb.WitnessReport {
	return &pb.WitnessReport{CommittedTimeMs: b.TimeMS, CommittedTerm: b.Term, CommittedIndex: b.Index}
}

// SelectLaterCommit orders by term, then by time, and then by index. Either argument may be nil.
func SelectLaterCommit(left, right *pb.SavedCommit) *pb.SavedCommit {
	if convertSavedCommit(right).compareTo(convertSavedCommit(left)) > 0 {
		return right
	}
	return left
}

// lossEvidence is what a fenced member knows about entries that no log may hold any more. The group's time stands for
// a log position, because other ledgers store it, and because it does not advance while the group refuses to serve.
// See journal/bugs/replication/two-disks-lost.md.
type lossEvidence struct {
	// loggedTimeMS is the latest time of an entry that has been in the member's log since its start.
	loggedTimeMS int64
	// committed is what peers and witnesses know the group to have committed.
	committed CommitBound
	// saved is the latest commit in the witnesses' files, or nil.
	saved *pb.SavedCommit
	// suspected is the bound at which answers have suggested a loss, and were discarded. Otherwise it is nil.
	suspected *CommitBound
	// description is the loss that the survey shows, or empty.
	description string
	// wasReported is true once description has been set, and isAccepted once the operator has accepted a loss.
	wasReported, isAccepted bool
	// absent holds the peers without which the operator has let the group continue.
	absent memberSet

	// acceptedTimeMS is the latest time that an accepted loss has given up. reportedTimeMS is the latest in any bound.
	acceptedTimeMS, reportedTimeMS int64
	// acceptedTerm is the argument of ObserveAcceptedTerm, and agreedTerm that of SetAgreedTerm.
	acceptedTerm, agreedTerm uint64
	// isUpgradeUnfinished is the argument of SetUnfinishedUpgrade.
	isUpgradeUnfinished bool

	isWitnessReportPending, hasWitnessReport bool
	// isClockReportPending is true if the pending report was requested during delayForTimeSource.
	isClockReportPending bool
	// isArchiveSilent is that of the last report.
	isArchiveSilent bool
	// witnessedTime is that of the last report.
	witnessedTime witnessedTime
}

// addCommitBound drops a time that an accepted loss has given up. A watermark keeps that time without a term, and the
// group's clock may be behind it.
func (l *lossEvidence) addCommitBound(bound CommitBound) {
	if bound.TimeMS != LostCommitBound.TimeMS {
		l.reportedTimeMS = max(l.reportedTimeMS, bound.TimeMS)
	}
	if bound.TimeMS <= l.acceptedTimeMS {
		bound.TimeMS = 0
	}
	l.committed = l.committed.Merge(bound)
}

func (l *lossEvidence) observeEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		l.loggedTimeMS = max(l.loggedTimeMS, decodeEntryTimeMS(entry.GetData()))
	}
}

func (c *Core) getLoggedTimeMS() int64 { return max(c.loss.loggedTimeMS, c.applied.TimeMS) }

// getCommitBound returns the value for the member's answers.
func (c *Core) getCommitBound() CommitBound {
	applied := CommitBound{TimeMS: c.applied.TimeMS, Term: c.applied.Term, Index: c.applied.Index}
	if c.fence.isLifted || c.loss.isAccepted {
		return applied
	}
	return applied.Merge(c.loss.committed)
}

// getReportedSavedCommit returns the value for the member's answers, or nil.
func (c *Core) getReportedSavedCommit() *pb.SavedCommit {
	if c.fence.isLifted || c.loss.isAccepted {
		return nil
	}
	return c.loss.saved
}

// requestWitnessReport reports whether the survey waits for nodes outside the group. It needs them if a majority is
// fenced or unverified, because every holder of a commit may then have lost it.
func (c *Core) requestWitnessReport() bool {
	return (c.isMajorityFenced() || c.isInUnverifiedMajority()) && c.requestMissingWitnessReport()
}

func (c *Core) isMajorityFenced() bool {
	fencedCount := 1
	for _, other := range c.peers {
		if other.answer.GetIsFenced() {
			fencedCount++
		}
	}
	return 2*fencedCount > c.config.MemberCount
}

func (c *Core) lacksWitnessReport() bool {
	return c.config.HasWitnesses && !c.loss.hasWitnessReport && !c.loss.isAccepted
}

// requestMissingWitnessReport reports whether the survey has yet to get the witnesses' report.
func (c *Core) requestMissingWitnessReport() bool {
	if !c.lacksWitnessReport() {
		return false
	}
	c.requestNextWitnessReport()
	return true
}

func (c *Core) requestNextWitnessReport() {
	if !c.loss.isWitnessReportPending {
		c.loss.isWitnessReportPending, c.output.NeedsWitnessReport = true, true
	}
}

// ReceiveWitnessReport answers Output.NeedsWitnessReport. Its clock fields are those of SetWitnessedTime at now.
func (c *Core) ReceiveWitnessReport(now Instant, report *pb.WitnessReport) {
	c.now = now
	c.loss.isWitnessReportPending, c.loss.isClockReportPending, c.loss.hasWitnessReport = false, false, true
	c.loss.isArchiveSilent = report.GetIsArchiveSilent()
	c.loss.addCommitBound(GetCommitBound(report))
	c.loss.saved = SelectLaterCommit(c.loss.saved, report.GetSavedCommit())
	c.addWitnessedTerms(report)
	c.loss.witnessedTime = newWitnessedTime(report, now)
	c.evaluateSurvey()
}

// detectDataLoss reports whether the survey's answers show a loss that the operator has not accepted. The group may have
// committed since an answer, so only answers that follow the evidence set the description.
func (c *Core) detectDataLoss() bool {
	l, description, required := &c.loss, "", c.getRequiredCommit()
	if !l.isAccepted {
		description = cmp.Or(c.describeDataLoss(), c.describeReplacedLogs())
	}
	switch {
	case description == "":
		l.suspected = nil
	case l.description != "":
	case len(c.peers) > 0 && (l.suspected == nil || *l.suspected != required):
		l.suspected = &required
		c.discardAnswers()
		return true
	default:
		l.wasReported = true
		if c.IsGroupUnused() {
			c.config.Logger.Warn("the group is new or has lost all its data, and stays fenced", "evidence", description)
		} else {
			c.config.Logger.Error("the group has lost data, and stays fenced", "evidence", description)
		}
	}
	l.description = description
	return description != ""
}

// listSurveyedLogs returns, by member ID - 1, the answers and this member's own state. A skipped peer has nil.
func (c *Core) listSurveyedLogs() []*pb.MemberReport {
	logs := make([]*pb.MemberReport, c.config.MemberCount)
	logs[c.config.MemberID-1] = &pb.MemberReport{
		LastTerm: c.last.term, LastIndex: c.last.index, LoggedTimeMs: new(c.getLoggedTimeMS()),
		Incarnation: c.fence.incarnation, IsFenced: c.IsFenced(), LogState: c.getLogState(), HasUnprovenCopy: c.hasUnprovenCopy(),
		HasProvenCopy: c.HasProvenCopy(), PredecessorTerm: c.getPredecessorBound().term, PredecessorIndex: c.getPredecessorBound().index,
	}
	for _, other := range c.peers {
		logs[other.id-1] = other.answer
	}
	return logs
}

// getRequiredCommit returns the bound that a surveyed log must reach. A log with a later term than a saved commit either
// has that commit or follows an accepted loss, after which the group's time can be earlier.
func (c *Core) getRequiredCommit() CommitBound {
	saved := convertSavedCommit(c.loss.saved)
	if slices.ContainsFunc(c.listSurveyedLogs(), func(log *pb.MemberReport) bool { return log.GetLastTerm() > saved.Term }) {
		return c.loss.committed
	}
	return c.loss.committed.Merge(saved)
}

func (c *Core) describeDataLoss() string {
	committed := c.getRequiredCommit()
	hasServed := c.config.HasServedBefore || committed.TimeMS != 0
	logs := c.listSurveyedLogs()
	covered := c.selectCoveredByRecord()
	var latest, latestWithCommit logPosition
	emptyCount, uncoveredCount, latestID := 0, 0, 0
	for index, log := range logs {
		if log.GetLastTerm() == 0 {
			if log != nil {
				emptyCount++
			}
			if log != nil && !covered.hasMember(uint64(index+1)) {
				uncoveredCount++
			}
			// This is a peer's getMinimumLog.
			hasServed = hasServed || log.GetLastIndex() != 0
			continue
		}
		// An entry with a time follows a commit, so a majority has had a log.
		hasServed = hasServed || log.GetLoggedTimeMs() != 0
		position := getAnsweredLog(log)
		if !latest.coversLog(position) {
			latest, latestID = position, index+1
		}
		if committed.isReachedBy(position, log.GetLoggedTimeMs()) {
			latestWithCommit = selectLaterLog(latestWithCommit, position)
		}
	}
	switch {
	case hasServed && 2*uncoveredCount > c.config.MemberCount:
		return fmt.Sprintf("%d of %d members have no log",
			emptyCount, c.config.MemberCount)
	case committed.TimeMS == LostCommitBound.TimeMS:
		return ErrLostCommit.Error()
	case latestWithCommit.term == 0 && committed != CommitBound{}:
		return fmt.Sprintf("no log reaches time_ms=%d, term=%d and index=%d, but the group has committed them",
			committed.TimeMS, committed.Term, committed.Index)
	case latestWithCommit != latest:
		// Within one history, the latest log in Raft's order has every commit. See journal/bugs/replication/returned-disk-is-elected.md.
		return fmt.Sprintf("member %d has the latest log, which does not reach the committed time_ms=%d, term=%d and index=%d",
			latestID, committed.TimeMS, committed.Term, committed.Index)
	default:
		return cmp.Or(c.describeHistoryConflict(), c.describeUnprovenCopies())
	}
}

// detectReplacedCommit stops a member whose last committed entry is not in its leader's log, as on a disk from before an
// accepted loss. Raft answers an append or a snapshot below its commit index with that index, without a comparison.
// See journal/bugs/replication/acknowledgement-during-replay.md.
func (c *Core) detectReplacedCommit(message *raftpb.Message) bool {
	committed := c.getCommittedPosition()
	offered, isOffered := findNearestPosition(message, committed.index)
	// The terms of a log never decrease.
	isReplaced := offered.index <= committed.index && offered.term > committed.term ||
		offered.index >= committed.index && offered.term < committed.term
	// A deposed leader may lack a commit.
	if !isOffered || !isReplaced || message.GetTerm() < c.hardState.GetTerm() {
		return false
	}
	c.err = fmt.Errorf("the leader has term=%d at index=%d, but this member has committed term=%d at index=%d: %w",
		offered.term, offered.index, committed.term, committed.index, ErrContradicted)
	return true
}

// findNearestPosition returns, of the positions of the leader's log in an append or a snapshot, the nearest to index.
func findNearestPosition(message *raftpb.Message, index uint64) (position logPosition, isFound bool) {
	switch entries := message.GetEntries(); {
	case message.GetType() == raftpb.MsgSnap:
		metadata := message.GetSnapshot().GetMetadata()
		return logPosition{term: metadata.GetTerm(), index: metadata.GetIndex()}, true
	case message.GetType() != raftpb.MsgApp:
		return logPosition{}, false
	case len(entries) == 0 || message.GetIndex() >= index:
		return logPosition{term: message.GetLogTerm(), index: message.GetIndex()}, true
	default:
		entry := entries[min(index-message.GetIndex(), uint64(len(entries)))-1]
		return logPosition{term: entry.GetTerm(), index: entry.GetIndex()}, true
	}
}

// isAcknowledgementBeyondLog selects a MsgAppResp that Raft would count for entries that it has yet to append.
func (c *Core) isAcknowledgementBeyondLog(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject() &&
		message.GetTerm() == c.hardState.GetTerm() && message.GetIndex() > c.last.index
}

// observeLeaderPause keeps a leader from stamping an entry after a pause, until it knows that it has not been deposed.
// The entry's time would stand for the commits of its successor, which a watermark does not tell from its own.
func (c *Core) observeLeaderPause() {
	l := &c.leadership
	if c.wasPaused() {
		l.resumedAt = c.now.Monotonic
	}
	if l.resumedAt == 0 {
		return
	}
	confirmed := c.selectPeers(func(other *peer) bool { return other.confirmedAt >= l.resumedAt })
	if c.state.RaftState != raft.StateLeader || c.isQuorumWith(confirmed) {
		l.resumedAt = 0
	}
}

// IsGroupUnused reports whether every peer has answered, and none has an entry later than this replica's snapshot. Without
// a snapshot, no commit may be known either.
func (c *Core) IsGroupUnused() bool {
	isUsed := func(other *peer) bool {
		return other.answer == nil || other.answer.GetLoggedTimeMs() > c.initial.TimeMS
	}
	return c.fence.requiredTerm == 0 && c.last.index == c.initial.Index && c.selectPeers(isUsed) == 0 &&
		(c.HasLog() || c.getRequiredCommit() == CommitBound{})
}

func (c *Core) getDataLoss() string {
	if c.fence.isLifted {
		return ""
	}
	return cmp.Or(c.loss.description, c.describeUnresolvedConflict())
}
