package core

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Seal lets a VotingRecord outlast a reboot on the member's disk. A rollback can bring such a copy back at any later
// time, so it must count only once. Sealing therefore takes the record's ID away. The next run draws another, which
// only the guarantors accept in place of RecordID. A majority needs all of them, so no run takes part before one of
// them has forgotten RecordID. See journal/decisions/sealed-records.md.
type Seal struct {
	// RecordID is 0 if the record has no seal.
	RecordID   uint64
	Guarantors memberSet
}

// SealRecord returns the record of a member that has been closed. isSealed is false unless its group has been running
// on a bare majority, because the next run then depends on peers that it would otherwise not need.
func (c *Core) SealRecord() (record VotingRecord, isSealed bool) {
	guarantors := c.selectPeers(func(other *peer) bool {
		return other.confirmedRecordAt != 0 && c.now.Monotonic-other.confirmedRecordAt < c.getStalledSurveyTimeout()
	})
	record = c.GetVotingRecord()
	if !c.isRecordCurrent() || c.applied.Version < machine.VersionSealedRecords ||
		guarantors == 0 || len(guarantors.listIDs()) != c.config.MemberCount/2 {
		return record, false
	}
	record.ID, record.Seal = 0, Seal{RecordID: record.ID, Guarantors: guarantors}
	return record, true
}

// getPendingSeal returns the seal of the record at the start, until the member takes part.
func (c *Core) getPendingSeal() Seal {
	if c.config.VotingRecord == nil || c.fence.requiredTerm != 0 {
		return Seal{}
	}
	return c.config.VotingRecord.Seal
}

// getSealedRecordID returns pb.MemberReport.SealedRecordId for a report to receiver.
func (c *Core) getSealedRecordID(receiver *peer) uint64 {
	if seal := c.getPendingSeal(); seal.Guarantors.hasMember(receiver.id) {
		return seal.RecordID
	}
	return 0
}

// observeRecordConfirmation ignores a peer that takes no part itself, such as a successor before its survey.
func (c *Core) observeRecordConfirmation(sender *peer, answer *pb.MemberReport) {
	if answer.GetConfirmsRecord() && answer.GetIsRecordCurrent() {
		sender.confirmedRecordAt = c.now.Monotonic
	}
}
