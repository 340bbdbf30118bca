package core

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// rebootWithSavedCommit reboots the group on disks, and reports whether a witness's saved commit stops it.
func (g *testGroup) rebootWithSavedCommit(disks []vfs.FS, saved *pb.SavedCommit, isLate bool) (isStopped bool) {
	g.config.HasWitnesses, g.allowsFailures = !isLate, true
	for index, m := range g.members {
		m.record = VotingRecord{}
		g.startMember(m.getID(), disks[index])
	}
	g.runFor(2 * time.Second)
	report := &pb.WitnessReport{SavedCommit: saved}
	for _, m := range g.members {
		if isLate {
			m.core.ReceiveLateWitnessReport(m.core.GetRestartGap(g.getInstant()), report)
		} else {
			m.core.ReceiveWitnessReport(g.getInstant(), report)
		}
	}
	g.runFor(2 * time.Second)
	m := g.members[0]
	return errors.Is(m.err, ErrLostCommit) || m.core.getDataLoss() != ""
}

func (g *testGroup) listDisks() []vfs.FS {
	return []vfs.FS{g.members[0].disk, g.members[1].disk, g.members[2].disk}
}

func (g *testGroup) getAppliedCommit() *pb.SavedCommit {
	leader, _ := g.getRoles()
	return &pb.SavedCommit{Term: leader.core.applied.Term, TimeMs: leader.core.applied.TimeMS}
}

func TestSavedCommitStopsOnlyAGroupThatHasLostIt(t *testing.T) {
	for name, isLate := range map[string]bool{"in the survey": false, "late": true} {
		t.Run(name+", intact", func(t *testing.T) {
			g := startRecordingGroup(t)
			if g.rebootWithSavedCommit(g.listDisks(), g.getAppliedCommit(), isLate) {
				t.Error("the group has stopped, expected it to serve")
			}
			g.expectServing(1, g.members...)
		})
		t.Run(name+", rolled back", func(t *testing.T) {
			g := startRecordingGroup(t)
			disks := []vfs.FS{g.copyDisk(g.members[0]), g.copyDisk(g.members[1]), g.copyDisk(g.members[2])}
			g.commitCommand()
			if !g.rebootWithSavedCommit(disks, g.getAppliedCommit(), isLate) {
				t.Error("the group serves, expected it to report a loss")
			}
		})
		// The lost commit is from a clock that was ahead, and so follows the group's last entry.
		t.Run(name+", after an accepted loss", func(t *testing.T) {
			g, _ := startGroupAfterAcceptedLoss(t)
			saved := &pb.SavedCommit{Term: 1, TimeMs: (testEpoch + g.now).Milliseconds() + 1}
			if g.rebootWithSavedCommit(g.listDisks(), saved, isLate) {
				t.Error("the group has stopped, expected it to serve")
			}
			g.expectServing(1, g.members...)
		})
	}
}
