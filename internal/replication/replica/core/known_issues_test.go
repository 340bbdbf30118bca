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

// journal/decisions/fence-without-exclusions.md shows that this cannot pass in a group that survives moving partitions.
func TestKnownIssueTwoRunningMembersCommitAfterAReboot(t *testing.T) {
	g := startRecordingGroup(t)
	g.crashMember(g.members[2])
	g.runFor(longAbsence)
	g.rebootMembers(2)
	knownissue.ExpectFailure(t, "have committed nothing", g.checkCommit(g.members[:2]...))
}

func TestKnownIssueRollbackWithoutARecordOrAWitnessIsNoticed(t *testing.T) {
	g := startRecordingGroup(t)
	disks := []vfs.FS{g.copyDisk(g.members[0]), g.copyDisk(g.members[1]), g.copyDisk(g.members[2])}
	g.commitCommand()
	g.config.HasWitnesses = true
	for index, m := range g.members {
		m.record = VotingRecord{}
		g.startMember(m.getID(), disks[index])
	}
	g.runWithWitnesses(0)
	var err error
	if m := g.members[0]; !m.core.IsFenced() {
		err = fmt.Errorf("the group serves with %d of 2 confirmed commands", len(m.state.requests))
	}
	knownissue.ExpectFailure(t, "the group serves with 1 of 2", err)
}

func TestKnownIssueRebootWithEveryClockAheadKeepsTheTime(t *testing.T) {
	g := startRecordingGroup(t)
	g.wallErrors = [3]time.Duration{wrongClockError, wrongClockError, wrongClockError}
	g.rebootMembers(1, 2, 3)
	knownissue.ExpectFailure(t, "is ahead by", g.checkTimeAfterStart())
}

func TestKnownIssueTwoSlowClocksOfFiveSetNoTimeWhileAMemberIsSilent(t *testing.T) {
	g := startGroup(t, Config{MemberCount: 5, MaxVersion: machine.VersionTermIDs})
	g.crashMember(g.members[4])
	g.runFor(3 * time.Second)
	g.wallErrors = [3]time.Duration{-20 * time.Second, -20 * time.Second}
	g.now += time.Minute
	g.rebootMembers(1, 2, 3, 4)
	g.runFor(10 * time.Second)
	leader, _ := g.getRoles()
	var err error
	if lag := g.getInstant().Wall - time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond; lag > modelTolerance {
		err = fmt.Errorf("the group's time is behind by %s", lag)
	}
	knownissue.ExpectFailure(t, "is behind by", err)
}

func TestKnownIssueVerySlowFollowerKeepsUp(t *testing.T) {
	g, leader, followers := startGroupWithSlowFollower(t, 2.0/5)
	g.transfersSnapshots = true
	if share := g.offerLoad(leader, 12*time.Second); share > 0 {
		t.Fatalf("the leader has refused_share=%.2f, expected 0", share)
	}
	var err error
	for step := 0; step < 50 && err == nil; step++ {
		err = followers[0].core.CheckProgress(g.getInstant())
		g.offerLoad(leader, 100*time.Millisecond)
	}
	knownissue.ExpectFailure(t, "stalled or behind", err)
}

func TestKnownIssueLastingStepOfMostClocksLeavesNoLead(t *testing.T) {
	g := startRecordingGroup(t)
	g.wallErrors = [3]time.Duration{wrongClockError, wrongClockError}
	g.now += 2 * time.Hour
	knownissue.ExpectFailure(t, "is ahead by", g.checkTimeAfterStart())
}

// Three replicas hold the second commit. One is silent, and the other two reboot with earlier disks.
func TestKnownIssueGroupOfFiveWithTwoOldDisksAwaitsTheLastHolder(t *testing.T) {
	g := startGroupOfFive(t)
	leader, followers := g.getRoles()
	oldDisks := []vfs.FS{g.copyDisk(followers[0]), g.copyDisk(followers[1])}
	g.isolateMembers(followers[2:]...)
	g.commitCommand()
	g.observe, leader.isPaused = func(Message) bool { return true }, true
	rolledBack := g.rebootOnDisk(followers[0], oldDisks[0])
	g.rebootOnDisk(followers[1], oldDisks[1])
	for _, m := range followers[2:] {
		g.rebootOnDisk(m, m.disk)
	}
	g.runFor(longAbsence)
	knownissue.ExpectFailure(t, "serves with command_count=1", checkFencedOrCurrent(rolledBack, 2))
}

func TestKnownIssueGuarantorRestartsDuringAnOrderlyReboot(t *testing.T) {
	g := startRecordingGroupAtVersion(t, machine.VersionSealedRecords)
	g.crashMember(g.members[2])
	g.runFor(longAbsence)
	disk, sealed := g.shutDownMember(g.members[0])
	g.restartMembers(2)
	g.runFor(longAbsence)
	g.bootMember(1, disk, sealed)
	knownissue.ExpectFailure(t, "have committed nothing", g.checkCommit(g.members[:2]...))
}

func TestKnownIssueRebootedGroupResumesWithoutItsArchive(t *testing.T) {
	g := startRecordingGroup(t)
	g.config.HasWitnesses = true
	g.rebootMembers(1, 2, 3)
	g.runFor(longAbsence)
	g.answerWitnessQueries(&pb.WitnessReport{IsArchiveSilent: true})
	knownissue.ExpectFailure(t, "have committed nothing", g.checkCommit(g.members...))
}

func TestKnownIssueAcceptanceSupersedesTheWatermarkOfASilentWitness(t *testing.T) {
	g := startRecordingGroup(t)
	watermark := g.acceptLossWithSlowClocks()
	watermark.CommittedTimeMs += 1000
	g.rebootWithWitnessReport(g.listDisks(), watermark)
	var err error
	if dataLoss := g.members[0].core.getDataLoss(); dataLoss != "" {
		err = fmt.Errorf("data_loss=%q, expected none", dataLoss)
	}
	knownissue.ExpectFailure(t, "no log reaches", err)
}

func TestKnownIssueAcceptanceSupersedesAnUnrecordedOneWithMostClocksAhead(t *testing.T) {
	knownissue.ExpectFailure(t, "has stopped the group", checkSecondAcceptance(t, false))
}
