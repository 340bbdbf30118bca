package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/test/knownissue"
)

const latestLogEvidence = "member 3 has the latest log"

// returnDiskAndWipePeer gives holderDisk to member 3 and an empty disk to member 2, and returns the error of member 1.
func (g *testGroup) returnDiskAndWipePeer(holderDisk vfs.FS) error {
	g.members[1].disk, g.members[2].disk = vfs.NewMem(), holderDisk
	g.rebootMembers(2, 3)
	g.runFor(3 * time.Second)
	return g.members[0].err
}

func TestReturnedDiskAndEmptyMemberDoNotReplaceTheServedHistory(t *testing.T) {
	for evidence, extendLostLog := range map[string]func(*testGroup){
		latestLogEvidence: func(g *testGroup) { g.runFor(4 * time.Second) },
		"no log reaches":  startNextTerm,
	} {
		g, holderDisk := startGroupWithLostDisk(t, extendLostLog, keepLog)
		g.requireNoError(g.returnDiskAndWipePeer(holderDisk))
		g.expectDataLoss(evidence, g.members[1:]...)
		g.expectComparison(ErrDivergedLogs)

		g.startMember(3, vfs.NewMem())
		g.runFor(time.Second)
		g.expectComparison(nil)
		g.acceptLossOn(g.members[1:]...)
		g.expectServing(2, g.members...)
		g.expectEqualDigests()
	}
}

func TestSequentialDiscardsServeNothingBeforeTheAcceptance(t *testing.T) {
	g, holderDisk := startGroupWithLostDisk(t, appendIdleEntries, keepLog)
	g.members[2].disk = holderDisk
	g.rebootOnDisks(g.listDisks())
	for id := range uint64(2) {
		g.expectComparison(ErrDivergedLogs)
		g.startMember(id+1, vfs.NewMem())
		g.runFor(2 * time.Second)
		g.expectDataLoss([]string{latestLogEvidence, "2 of 3 members have no log"}[id], g.members...)
	}
	g.acceptLossOn(g.members...)
	g.expectServing(2, g.members...)
}

// No log is later than the served history's, so the surveys complete.
func TestReturnedDiskWithTheSameLastPositionDoesNotCampaign(t *testing.T) {
	g, holderDisk := startGroupWithLostDisk(t, appendIdleEntries, appendIdleEntries)
	g.observe = func(message Message) bool { return message.From != 1 || message.Raft.GetType() != raftpb.MsgPreVote }
	servedLast := g.members[0].core.last
	if last := g.startMember(3, holderDisk).core.last; last != servedLast {
		t.Fatalf("the disk ends at %v, expected %v", last, servedLast)
	}
	g.rebootOnDisks([]vfs.FS{g.members[0].disk, vfs.NewMem(), holderDisk})
	g.requireNoError(g.members[0].err)
	g.observe = func(Message) bool { return true }
	g.expectHolderQuarantine()
}

// See journal/bug-returned-disk-is-elected.md.
func TestKnownIssueReturnedDiskWithALaterTimeDoesNotReplaceTheServedHistory(t *testing.T) {
	g, holderDisk := startGroupWithLongerLostDisk(t, 4*time.Second, slowClockError)
	knownissue.ExpectFailure(t, "member 3 has another entry", g.returnDiskAndWipePeer(holderDisk))
}

// See journal/bug-returned-disk-stops-group.md.
func TestKnownIssueGroupWithAReturnedDiskCommitsAfterOneRestart(t *testing.T) {
	g, holderDisk := startGroupWithLostDisk(t, func(g *testGroup) {
		// Members 1 and 2 reach this term when they elect a successor to member 3.
		startNextTerm(g)
		g.runFor(20 * time.Second)
	}, keepLog)
	g.crashMember(g.members[2])
	g.runFor(2 * time.Second)
	holder := g.startMember(3, holderDisk)
	g.requireNoError(g.checkCommit(g.members[:2]...))
	g.expectDataLoss(latestLogEvidence, holder)

	g.restartMembers(1)
	err := g.checkCommit(g.members[:2]...)
	if err != nil {
		g.expectDataLoss(latestLogEvidence, g.members[0])
	}
	g.startMember(3, vfs.NewMem())
	g.requireNoError(g.checkCommit(g.members...))
	knownissue.ExpectFailure(t, "have committed nothing", err)
}
