package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// shutDownMember seals the member's record as the driver does, and returns the disk and the record on it.
func (g *testGroup) shutDownMember(m *testMember) (vfs.FS, VotingRecord) {
	g.t.Helper()
	record, isSealed := m.core.SealRecord()
	if !isSealed {
		g.t.Fatalf("member %d has is_sealed=false, expected true", m.getID())
	}
	g.crashMember(m)
	m.record = record
	clear(record.PeerRecordIDs[:])
	return g.copyDisk(m), record
}

func (g *testGroup) bootMember(id uint64, disk vfs.FS, sealed VotingRecord) *testMember {
	g.members[id-1].record = sealed
	return g.startMember(id, disk)
}

func TestMembersRebootInTurnAfterShutdownsWhileAMinorityIsDown(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint("member_count=", memberCount), func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, Config{MaxVersion: machine.VersionSealedRecords, MemberCount: memberCount})
			g.commitCommand()
			runningCount := memberCount/2 + 1
			for _, m := range g.members[runningCount:] {
				g.crashMember(m)
			}
			for _, id := range []uint64{1, 2, 1} {
				g.runFor(3 * time.Second)
				disk, sealed := g.shutDownMember(g.members[id-1])
				g.runFor(longAbsence)
				g.bootMember(id, disk, sealed)
				g.requireNoError(g.checkCommit(g.members[:runningCount]...))
			}
		})
	}
}

func TestRecordIsSealedOnlyOnABareMajorityOfTheNewVersion(t *testing.T) {
	for _, version := range []uint8{machine.VersionSealedRecords - 1, machine.VersionSealedRecords} {
		g := startRecordingGroupAtVersion(t, version)
		for crashedCount := range 3 {
			if crashedCount > 0 {
				g.crashMember(g.members[crashedCount])
			}
			g.runFor(3 * time.Second)
			expected := crashedCount == 1 && version == machine.VersionSealedRecords
			if _, isSealed := g.members[0].core.SealRecord(); isSealed != expected {
				t.Errorf("version=%d and crashed_count=%d: is_sealed=%t, expected %t", version, crashedCount, isSealed, expected)
			}
		}
	}
}

// The member runs again after its shutdown, and commits with one peer. Its disk then returns to that shutdown, and that
// peer is silent.
func TestDiskFromAnEarlierShutdownAwaitsTheHolderOfACommit(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		for _, holderID := range []uint64{2, 3} {
			t.Run(fmt.Sprintf("is_rebooted=%t/holder_id=%d", isRebooted, holderID), func(t *testing.T) {
				t.Parallel()
				g := startRecordingGroupAtVersion(t, machine.VersionSealedRecords)
				g.members[2].isPaused = true
				g.runFor(3 * time.Second)
				oldDisk, sealed := g.shutDownMember(g.members[0])
				if isRebooted {
					g.members[0].record = sealed
				}
				g.startMember(1, g.members[0].disk)
				holder, lagging := g.members[holderID-1], g.members[4-holderID]
				holder.isPaused, holder.inbox, lagging.isPaused = false, nil, true
				if holderID == 3 {
					if g.checkCommit(g.members[0], holder) == nil {
						t.Fatal("the member has committed without its guarantor, expected it to wait")
					}
					lagging.isPaused, lagging.inbox = false, nil
					g.runFor(longAbsence)
					g.commitWithout(lagging)
				} else {
					g.requireNoError(g.checkCommit(g.members[0], holder))
				}
				holder.isPaused, lagging.isPaused, lagging.inbox = true, false, nil
				rolledBack := g.bootMember(1, oldDisk, sealed)
				g.runFor(longAbsence)
				g.expectAwaited(rolledBack, holderID)
				holder.isPaused = false
				g.runFor(longAbsence)
				g.expectServing(len(holder.state.requests), g.members...)
			})
		}
	}
}

func TestMemberRebootsAfterAShutdownBeforeASuccessorsSurvey(t *testing.T) {
	g := startRecordingGroupAtVersion(t, machine.VersionSealedRecords)
	g.crashMember(g.members[2])
	g.runFor(longAbsence)
	disk, sealed := g.shutDownMember(g.members[0])
	g.config.IsUnservedSuccessor = true
	g.bootMember(3, vfs.NewMem(), VotingRecord{})
	g.config.IsUnservedSuccessor = false
	g.runFor(longAbsence)
	g.bootMember(1, disk, sealed)
	g.runFor(longAbsence)
	g.expectServing(1, g.members...)
}

// The first report of member 1 that reaches its guarantor is an answer.
func TestGuarantorAcceptsASealInAnAnswer(t *testing.T) {
	g := startRecordingGroupAtVersion(t, machine.VersionSealedRecords)
	g.crashMember(g.members[2])
	g.runFor(longAbsence)
	disk, sealed := g.shutDownMember(g.members[0])
	hasAnswered := false
	g.observe = func(message Message) bool {
		hasAnswered = hasAnswered || message.From == 1 && message.Report.GetIsAnswer()
		return message.From != 1 || hasAnswered
	}
	g.bootMember(1, disk, sealed)
	g.runFor(longAbsence)
	g.requireNoError(g.checkCommit(g.members[:2]...))
}

func TestKnownIssueGuarantorResumesAfterARestartDuringTheReboot(t *testing.T) {
	g := startRecordingGroupAtVersion(t, machine.VersionSealedRecords)
	g.crashMember(g.members[2])
	g.runFor(longAbsence)
	disk, sealed := g.shutDownMember(g.members[0])
	g.startMember(2, g.members[1].disk)
	g.runFor(longAbsence)
	g.bootMember(1, disk, sealed)
	knownissue.ExpectFailure(t, "have committed nothing", g.checkCommit(g.members[:2]...))
}

func TestDelayedReportRevivesNoSealedRecord(t *testing.T) {
	other := &peer{recordID: 7}
	other.observeRecordID(&pb.MemberReport{RecordId: 8, SealedRecordId: 7})
	other.observeRecordID(&pb.MemberReport{RecordId: 7, IsRecordCurrent: true})
	other.observeRecordID(&pb.MemberReport{RecordId: 9, SealedRecordId: 7})
	if other.recordID != 0 {
		t.Errorf("record_id=%d, expected 0 after a second use of the seal", other.recordID)
	}
}
