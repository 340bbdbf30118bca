package core

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLateWitnessStopsOnlyAGroupThatHasLostItsCommit(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		g := startRecordingGroup(t)
		disks := []vfs.FS{g.copyDisk(g.members[0]), g.copyDisk(g.members[1]), g.copyDisk(g.members[2])}
		g.commitCommand()
		leader, _ := g.getRoles()
		report := &pb.WitnessReport{EarlierTimeMs: leader.applier.GetPosition().TimeMS}
		for index, m := range g.members {
			if m.record = (VotingRecord{}); !isRolledBack {
				disks[index] = m.disk
			}
			g.startMember(m.getID(), disks[index])
		}
		g.runFor(2 * time.Second)

		g.allowsFailures = true
		asker := g.members[0]
		gap := asker.core.GetRestartGap(g.getInstant())
		if gap.GetEndMs() <= report.EarlierTimeMs {
			t.Fatalf("gap = %v, expected an end_ms above %d", gap, report.EarlierTimeMs)
		}
		asker.core.ReceiveLateWitnessReport(gap, report)
		g.runFor(testStep)
		if asker.err != nil {
			g.config.Committed = LostCommitBound
			g.restartMembers(1)
			g.runFor(2 * time.Second)
		}
		for _, m := range g.members[1:] {
			if errors.Is(m.err, ErrLostCommit) != isRolledBack {
				t.Errorf("is_rolled_back=%t: member %d has stopped with %v", isRolledBack, m.getID(), m.err)
			}
		}
	}
}

// The entries that a snapshot replaces have times between those of the entries before and after it.
func TestSnapshotIsNoRestartGap(t *testing.T) {
	g := startRecordingGroup(t)
	m := g.startMember(1, g.members[0].disk)
	entries, err := m.store.Log.Entries(m.core.last.index, m.core.last.index+1, maxAppendBytes)
	g.requireNoError(err)
	m.core.observeRestartGap(entries[0])
	g.runFor(2 * time.Second)
	if gap := m.core.GetRestartGap(g.getInstant()); gap != nil {
		t.Errorf("gap = %v after entries were skipped, expected none", gap)
	}
}
