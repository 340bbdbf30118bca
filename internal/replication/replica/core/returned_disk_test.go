package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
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
	g.returnDiskWithTheSameLastPosition(holderDisk)
	g.expectHolderQuarantine()
}

// returnDiskWithTheSameLastPosition reboots with an empty member 2, while member 1 cannot campaign.
func (g *testGroup) returnDiskWithTheSameLastPosition(holderDisk vfs.FS) {
	g.observe = func(message Message) bool { return message.From != 1 || message.Raft.GetType() != raftpb.MsgPreVote }
	servedLast := g.members[0].core.last
	if last := g.startMember(3, holderDisk).core.last; last != servedLast {
		g.t.Fatalf("the disk ends at %v, expected %v", last, servedLast)
	}
	g.rebootOnDisks([]vfs.FS{g.members[0].disk, vfs.NewMem(), holderDisk})
	g.requireNoError(g.members[0].err)
	g.observe = func(Message) bool { return true }
}
