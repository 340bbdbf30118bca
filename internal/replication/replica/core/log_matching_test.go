package core

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
)

// checkHistoriesAreNotJoined runs the group for 3 s, and fails if members 1 and 3 serve with and without lostPayload.
func (g *testGroup) checkHistoriesAreNotJoined() error {
	first, third := g.members[0], g.members[2]
	for deadline := g.now + 3*time.Second; g.now < deadline; g.runFor(testStep) {
		if !first.core.IsFenced() && !third.core.IsFenced() && first.hasLostPayload() != third.hasLostPayload() {
			return errors.New("members 1 and 3 serve different histories")
		}
	}
	return nil
}

// startGroupWithLostDisk returns a group that serves without lostPayload in the term of that command, and a disk of
// member 3 with it. No member knows of the loss. The terms have no IDs, so only times and fingerprints show it.
func startGroupWithLostDisk(t *testing.T, extendLostLog, extendOtherLog func(*testGroup)) (*testGroup, vfs.FS) {
	return startGroupWithLostDiskAtVersion(t, machine.VersionVotingRecords, extendLostLog, extendOtherLog)
}

func startGroupWithLostDiskAtVersion(t *testing.T, version uint8, extendLostLog, extendOtherLog func(*testGroup)) (*testGroup, vfs.FS) {
	g := startRecordingGroupAtVersion(t, version)
	disks := g.copyDisks()
	g.rebootOnDisks(g.listDisks())
	g.commitPayload(lostPayload)
	extendLostLog(g)
	holderDisk := g.copyDisk(g.members[2])
	g.rebootOnDisks(disks)
	g.commitPayload("other command")
	extendOtherLog(g)
	g.allowsFailures = true
	return g, holderDisk
}

func appendIdleEntries(g *testGroup) { g.runFor(3 * idleInterval) }

// slowClockError makes a lost disk reach the time of each commit after the rollback, so that no survey shows the divergence.
const slowClockError = -time.Minute

// startGroupWithLongerLostDisk extends the disk's log by lostDuration. After the rollback, each wall clock has clockError.
func startGroupWithLongerLostDisk(t *testing.T, version uint8, lostDuration, clockError time.Duration) (*testGroup, vfs.FS) {
	return startGroupWithLostDiskAtVersion(t, version, func(g *testGroup) {
		g.runFor(lostDuration)
		g.wallErrors = [3]time.Duration{clockError, clockError, clockError}
	}, keepLog)
}

// expectHolderQuarantine requires that member 3 stops while it is fenced, and that the others commit.
func (g *testGroup) expectHolderQuarantine() {
	g.t.Helper()
	g.requireNoError(g.checkHistoriesAreNotJoined())
	if holder := g.members[2]; !errors.Is(holder.err, storage.ErrCorrupt) || !holder.core.IsFenced() {
		g.t.Fatalf("member 3 has error=%v and fenced=%t, expected ErrCorrupt and true", holder.err, holder.core.IsFenced())
	}
	g.expectNoFailure(g.members[:2]...)
	g.commitPayload("later command")
}

func TestDiskThatReturnsAfterAnAcceptanceJoinsNoOtherHistory(t *testing.T) {
	g := startDivergedGroup(t, keepLog, func(g *testGroup) { g.runFor(time.Second) })
	holderDisk := g.copyDisk(g.members[2])
	g.members[2].disk = vfs.NewMem()
	g.restartAfterLostCommit(3)
	g.acceptLossOn(g.members...)
	g.startMember(3, holderDisk)
	g.expectHolderQuarantine()
}

func TestDiskThatReturnsBeforeALossReportJoinsNoOtherHistory(t *testing.T) {
	for _, restartsPeers := range []bool{false, true} {
		g, holderDisk := startGroupWithLostDisk(t, keepLog, appendIdleEntries)
		if restartsPeers {
			g.restartMembers(1, 2)
		}
		g.startMember(3, holderDisk)
		g.expectHolderQuarantine()
	}
}

func TestElectedDiskOfAnotherHistoryWaitsForTheOperator(t *testing.T) {
	testOperatorSelection(t, machine.VersionVotingRecords, slowClockError, "member 3 has another entry")
}

func TestLatestDiskOfAnotherHistoryWaitsForTheOperator(t *testing.T) {
	testOperatorSelection(t, machine.VersionVotingRecords, 0, latestLogEvidence)
}

func testOperatorSelection(t *testing.T, version uint8, clockError time.Duration, evidence string) {
	for _, keepsHolder := range []bool{false, true} {
		g, holderDisk := startGroupWithLongerLostDisk(t, version, 3*idleInterval, clockError)
		g.members[2].disk = holderDisk
		g.rebootOnDisks(g.listDisks())
		g.requireNoError(g.checkHistoriesAreNotJoined())
		g.requireNoError(errors.Join(g.members[0].err, g.members[1].err, g.members[2].err))
		g.expectDataLoss(evidence, g.members[:2]...)
		g.expectComparison(ErrDivergedLogs)
		if keepsHolder {
			g.startMember(1, vfs.NewMem())
			g.startMember(2, vfs.NewMem())
		} else {
			g.startMember(3, vfs.NewMem())
		}
		g.runFor(2 * time.Second)
		// With slow clocks, no remaining log reaches the time that member 3 has reported.
		if keepsHolder || clockError != 0 {
			g.acceptLossOn(g.members...)
		}
		g.expectServing(2, g.members...)
		for _, m := range g.members {
			if m.hasLostPayload() != keepsHolder {
				t.Errorf("member %d: hasLostPayload = %t, expected %t", m.getID(), !keepsHolder, keepsHolder)
			}
		}
	}
}

func TestRunningMembersDeposeAnElectedDiskOfAnotherHistory(t *testing.T) {
	g, holderDisk := startGroupWithLongerLostDisk(t, machine.VersionVotingRecords, 4*time.Second, slowClockError)
	holder := g.startMember(3, holderDisk)
	// Members 1 and 2 exchange no Raft message until member 3 is elected.
	wasElected := false
	g.observe = func(message Message) bool {
		wasElected = wasElected || holder.core.leadership.isLeading
		return wasElected || message.Raft == nil || message.From == 3 || message.To == 3
	}
	g.expectHolderQuarantine()
	if !wasElected {
		t.Error("member 3 has not been elected")
	}
}
