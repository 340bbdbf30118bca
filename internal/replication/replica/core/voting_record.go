package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxMemberCount is the capacity of a memberSet.
const maxMemberCount = 8

// VotingRecord bounds what a member has done in its group. The driver keeps it in memory that outlasts the process,
// where no rollback of a disk affects it, and replaces it before it carries out the next Output. It stands in for the
// answers of silent peers in a survey. See journal/bugs/replication/two-members-stop.md.
type VotingRecord struct {
	// ID is drawn when a member starts without a record.
	ID uint64
	// Term is the highest term in which the member may have voted or acknowledged an entry.
	Term uint64
	// A log that covers LogTerm and LogIndex has every entry that has committed with the member's acknowledgement.
	LogTerm, LogIndex uint64
	Committed         CommitBound
	// PeerRecordIDs holds, by member ID - 1, the ID of the only record that the peer has had since it last checked one
	// against its group, or 0.
	PeerRecordIDs [maxMemberCount]uint64
	// Generations is set by the driver. It keeps a replaced peer from confirming the record.
	Generations Generations
	Seal        Seal
}

// Generations holds, by member ID - 1, the latest known generation of each member.
type Generations [maxMemberCount]uint32

// votingState holds the parts of a VotingRecord.
type votingState struct {
	// id is 0 if the driver keeps no record.
	id uint64
	// earlierTerm and earlierLog bound what the member did before its start. A survey replaces earlierLog.
	earlierTerm uint64
	earlierLog  logPosition
	// acknowledged and committed concern the time since the start.
	acknowledged logPosition
	committed    CommitBound
	// hasLostEntries is true if the log at the start was empty, or behind the record.
	hasLostEntries bool
	// durable is the end of the log on disk.
	durable logPosition
}

func (c *Core) restoreVotingRecord(newID uint64) {
	c.voting.durable, c.voting.hasLostEntries = c.last, !c.HasLog()
	record := c.config.VotingRecord
	if record == nil {
		return
	}
	if c.voting.id = record.ID; record.ID == 0 {
		c.voting.id = newID
	}
	c.voting.earlierTerm, c.voting.earlierLog = record.Term, logPosition{term: record.LogTerm, index: record.LogIndex}
	c.voting.hasLostEntries = c.voting.hasLostEntries || !c.last.coversLog(c.voting.earlierLog)
	c.loss.addCommitBound(record.Committed)
	for _, other := range c.peers {
		other.recordID = record.PeerRecordIDs[other.id-1]
	}
}

// GetVotingRecord returns the record that covers every Output so far.
func (c *Core) GetVotingRecord() VotingRecord {
	log := selectLaterLog(c.voting.acknowledged, c.voting.earlierLog)
	record := VotingRecord{
		ID: c.voting.id, Term: max(c.hardState.GetTerm(), c.voting.earlierTerm),
		LogTerm: log.term, LogIndex: log.index, Committed: c.getCommitBound().Merge(c.voting.committed),
		Seal: c.getPendingSeal(),
	}
	for _, other := range c.peers {
		record.PeerRecordIDs[other.id-1] = other.recordID
	}
	return record
}

// observeWrite runs when write is durable, and before its responses are sent.
func (c *Core) observeWrite(write Write) {
	v := &c.voting
	if write.Snapshot != nil {
		v.durable = logPosition{term: write.Snapshot.Metadata.GetTerm(), index: write.Snapshot.Metadata.GetIndex()}
	}
	if count := len(write.entries); count > 0 {
		v.durable = logPosition{term: write.entries[count-1].GetTerm(), index: write.entries[count-1].GetIndex()}
	}
	// A leader replaces only entries that have not committed.
	if c.fence.isLifted {
		v.acknowledged = selectEarlierLog(v.acknowledged, c.last)
	}
	for _, response := range write.responses {
		if response.GetType() == raftpb.MsgAppResp && !response.GetReject() && response.GetTo() != c.config.MemberID {
			v.acknowledged = selectLaterLog(v.acknowledged, v.durable)
		}
	}
}

// stepAcknowledgement passes a MsgAppResp to Raft. A leader's own copy of an entry counts only when the entry commits,
// so its record names no entry that the followers lack.
func (c *Core) stepAcknowledgement(message *raftpb.Message) {
	previousCommit := c.raft.BasicStatus().GetCommit()
	_ = c.raft.Step(message)
	if status := c.raft.BasicStatus(); status.RaftState == raft.StateLeader && status.GetCommit() > previousCommit {
		c.voting.acknowledged = logPosition{term: status.GetTerm(), index: status.GetCommit()}
	}
}

// observeRelease runs before the replies to the commands of entry, which has committed.
func (v *votingState) observeRelease(entry *raftpb.Entry) {
	v.committed = v.committed.Merge(CommitBound{TimeMS: decodeEntryTimeMS(entry.GetData()), Term: entry.GetTerm(), Index: entry.GetIndex()})
}

// getRetainedLog returns the part of the member's log that a survey must require of a candidate. An entry that is only
// in memory has committed nowhere with this member's help, unless it leads or has led. If it has committed without,
// the member may have its last copy.
func (c *Core) getRetainedLog() logPosition {
	if c.state.RaftState == raft.StateLeader {
		return c.last
	}
	retained := selectLaterLog(c.voting.durable, c.voting.acknowledged)
	return selectEarlierLog(c.last, selectLaterLog(retained, c.getCommittedPosition()))
}

// isRecordCurrent is false in a group that a build without records may rejoin, because that would outdate the record.
func (c *Core) isRecordCurrent() bool {
	return c.voting.id != 0 && c.fence.requiredTerm != 0 && c.applied.Version >= machine.VersionVotingRecords
}

// observeRecordID forgets the peer's record once it has run with another or with none. Such a run takes part only after
// it has heard this member, so the record that it has outdated is never confirmed.
func (p *peer) observeRecordID(report *pb.MemberReport) {
	switch {
	case p.sealedRecordID != 0 && report.GetRecordId() == p.sealedRecordID:
		// The report is from before the peer's shutdown, or from a run that has outdated its later record.
		p.recordID = 0
	case report.GetIsRecordCurrent():
		p.recordID = report.GetRecordId()
	case p.recordID != 0 && report.GetSealedRecordId() == p.recordID:
		p.sealedRecordID, p.recordID = p.recordID, report.GetRecordId()
	case report.GetRecordId() != p.recordID:
		p.recordID = 0
	}
}

// getRecordedLog returns the log that the member's record requires of a candidate, and whether a majority confirms the
// record. The log includes that of every peer that has answered without a confirmation.
func (c *Core) getRecordedLog() (required logPosition, isConfirmed bool) {
	required = c.voting.earlierLog
	confirming := c.selectPeers(func(other *peer) bool { return other.answer.GetConfirmsRecord() })
	for _, other := range c.peers {
		if !confirming.hasMember(other.id) {
			required = selectLaterLog(required, getRetainedLog(other.answer))
		}
	}
	return required, confirming != 0 && c.isQuorumWith(confirming)
}

// describeRecordedLog returns nil if the replica has a log, or if its record names no history.
func (c *Core) describeRecordedLog() *pb.RecordedLog {
	recorded, served := c.voting.earlierLog, c.config.ServedTermStart
	if c.HasLog() || recorded.term == 0 || served.ID == 0 {
		return nil
	}
	return &pb.RecordedLog{Term: recorded.term, Index: recorded.index, TermStartIndex: served.Index, TermId: served.ID}
}

// hasRecordedLog reports whether this replica's log has every commit that the asker of question has lost with its disk.
func (c *Core) hasRecordedLog(asker *peer, question *pb.MemberReport) bool {
	recorded := question.GetRecordedLog()
	return recorded != nil && asker.recordID != 0 && asker.recordID == question.GetRecordId() &&
		c.last.coversLog(logPosition{term: recorded.Term, index: recorded.Index}) &&
		c.findTermID(recorded.TermStartIndex) == recorded.TermId
}

// selectCoveredByRecord returns the replicas, this one included, whose lost disks are known to have held no last copy.
func (c *Core) selectCoveredByRecord() memberSet {
	covered := c.selectPeers(func(other *peer) bool { return other.isRecordCovered })
	if c.selectPeers(func(other *peer) bool { return other.answer.GetHasRecordedLog() }) != 0 {
		covered |= selectMember(c.config.MemberID)
	}
	return covered
}
