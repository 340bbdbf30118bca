package core

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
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

func TestOpenGapIsCompletedAfterACrash(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		g, lost := rollBackLastCommit(startRecordingGroupAtVersion(t, machine.VersionVotingRecords))
		open, expected := g.members[0].core.GetOpenRestartGap(g.getInstant()), g.members[0].core.GetRestartGap(g.getInstant())
		g.commitCommand()
		if !isLost {
			lost = g.getAppliedCommit()
		}
		m := g.startMember(1, g.members[0].disk)
		if gap, isPending := m.core.CompleteRestartGap(open); gap != nil || !isPending {
			t.Fatalf("CompleteRestartGap = %v, %t before the replay, expected nil, true", gap, isPending)
		}
		g.runFor(2 * time.Second)
		gap, _ := m.core.CompleteRestartGap(open)
		if expected.MemberStartMs = expected.EndMs - emptyLogStartMargin.Milliseconds(); !proto.Equal(gap, expected) {
			t.Fatalf("gap = %v, expected %v", gap, expected)
		}
		m.core.ReceiveLateWitnessReport(gap, &pb.WitnessReport{EarlierTimeMs: lost.TimeMs, SavedCommit: lost})
		if g.runFor(testStep); errors.Is(m.err, ErrLostCommit) != isLost {
			t.Errorf("is_lost=%t: member 1 has error=%v", isLost, m.err)
		}

		if gap, isPending := m.core.CompleteRestartGap(&pb.RestartGap{EndTerm: 1000}); gap != nil || isPending {
			t.Errorf("CompleteRestartGap = %v, %t for a term beyond the log, expected nil, false", gap, isPending)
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

func TestOpenGapIsCompletedAfterASnapshot(t *testing.T) {
	g, lost := startRolledBackGroup(t)
	openGap := g.members[0].core.GetOpenRestartGap(g.getInstant())
	g.commitCommand()
	g.requireNoError(g.members[0].applier.BeginSnapshot()())
	m := g.startMember(1, g.members[0].disk)
	g.runFor(2 * time.Second)
	if gap, _ := m.core.CompleteRestartGap(openGap); gap != nil {
		m.core.ReceiveLateWitnessReport(gap, &pb.WitnessReport{EarlierTimeMs: lost.TimeMs, SavedCommit: lost})
	}
	if g.runFor(testStep); !errors.Is(m.err, ErrLostCommit) {
		t.Errorf("member 1 has error=%v, expected ErrLostCommit", m.err)
	}
}

func TestOpenGapOfAGenesisIsCompletedAfterACrash(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		g := startRecordingGroup(t)
		saved := g.getAppliedCommit()
		g.rebootOnDisks(createEmptyDisks())
		openGap := g.members[0].core.GetOpenRestartGap(g.getInstant())
		if g.allowsFailures = true; !isLost {
			saved = g.getAppliedCommit()
		}
		g.rebootOnDisks(g.listDisks())
		m := g.members[0]
		gap, _ := m.core.CompleteRestartGap(openGap)
		if gap == nil {
			t.Fatalf("CompleteRestartGap(%v) = nil, expected a gap", openGap)
		}
		m.core.ReceiveLateWitnessReport(gap, &pb.WitnessReport{SavedCommit: saved})
		if g.runFor(2 * time.Second); errors.Is(m.err, ErrLostCommit) != isLost {
			t.Errorf("is_lost=%t: member 1 has error=%v", isLost, m.err)
		}
	}
}

func TestReplacedCommitOfALateWitnessShowsALoss(t *testing.T) {
	g, lost := rollBackLastCommit(startRecordingGroup(t))
	g.commitCommand()
	m := g.members[0]
	m.core.ReceiveLateWitnessReport(m.core.GetRestartGap(g.getInstant()), &pb.WitnessReport{SavedCommit: g.getAppliedCommit(), ReplacedCommit: lost})
	if g.runFor(testStep); !errors.Is(m.err, ErrLostCommit) {
		t.Errorf("member 1 has error=%v, expected %v", m.err, ErrLostCommit)
	}
}
