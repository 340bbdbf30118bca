package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// rebootOnDisks starts each member without its voting record, and runs the group for 2 s.
func (g *testGroup) rebootOnDisks(disks []vfs.FS) {
	for index, m := range g.members {
		m.record = VotingRecord{}
		g.startMember(m.getID(), disks[index])
	}
	g.runFor(2 * time.Second)
}

func (g *testGroup) copyDisks() []vfs.FS {
	return []vfs.FS{g.copyDisk(g.members[0]), g.copyDisk(g.members[1]), g.copyDisk(g.members[2])}
}

func createEmptyDisks() []vfs.FS { return []vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()} }

// startRolledBackGroup returns a group that has continued without the commit lost.
func startRolledBackGroup(t *testing.T) (g *testGroup, lost *pb.SavedCommit) {
	return rollBackLastCommit(startRecordingGroup(t))
}

func rollBackLastCommit(g *testGroup) (_ *testGroup, lost *pb.SavedCommit) {
	disks := g.copyDisks()
	g.commitCommand()
	lost, g.allowsFailures = g.getAppliedCommit(), true
	g.rebootOnDisks(disks)
	return g, lost
}

// acceptLossOn requires a loss on each of members, and accepts it with that member's wall clock.
func (g *testGroup) acceptLossOn(members ...*testMember) {
	g.t.Helper()
	for _, m := range members {
		now := g.getInstant()
		now.Wall += g.wallErrors[m.getID()-1]
		if !m.core.AcceptDataLoss(now) {
			g.t.Fatalf("member %d reports no loss, expected one", m.getID())
		}
	}
	g.runFor(2 * time.Second)
}

// restartAfterLostCommit restarts the members with the marker that ErrLostCommit leaves.
func (g *testGroup) restartAfterLostCommit(ids ...uint64) {
	for _, id := range ids {
		g.restartWithMarker(id, g.members[id-1].core.GetLostCommitBound())
	}
	g.runFor(2 * time.Second)
}

func (g *testGroup) restartWithMarker(id uint64, marker CommitBound) {
	g.config.Committed = marker
	g.restartMembers(id)
	g.config.Committed = CommitBound{}
}

func (g *testGroup) expectNoFailure(members ...*testMember) {
	g.t.Helper()
	for _, m := range members {
		if m.err != nil || m.core.IsFenced() {
			g.t.Fatalf("member %d has error=%v and fenced=%t, expected neither", m.getID(), m.err, m.core.IsFenced())
		}
	}
}

func TestSavedCommitOfOneMemberFencesItsPeersUntilTheAcceptance(t *testing.T) {
	g := startRecordingGroup(t)
	disks := g.copyDisks()
	g.commitCommand()
	g.config.SavedCommit = g.getAppliedCommit()
	for index, m := range g.members {
		m.record = VotingRecord{}
		g.startMember(m.getID(), disks[index])
		g.config.SavedCommit = nil
	}
	g.runFor(2 * time.Second)
	g.expectDataLoss("but the group has committed", g.members...)
	g.acceptLossOn(g.members...)
	g.expectServing(1, g.members...)
}

func TestGapBeforeAnAcceptedLossStopsNoMember(t *testing.T) {
	g, lost := startRolledBackGroup(t)
	gap := g.members[0].core.GetRestartGap(g.getInstant())
	g.restartAfterLostCommit(1, 2, 3)
	g.acceptLossOn(g.members...)
	g.restartMembers(1, 2, 3)
	g.runFor(2 * time.Second)
	g.members[0].core.ReceiveLateWitnessReport(gap, &pb.WitnessReport{SavedCommit: lost, EarlierTimeMs: lost.TimeMs})
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members...)
}

func TestGapThatEndsWithAnAcceptedLossStopsNoMember(t *testing.T) {
	g := startRecordingGroup(t)
	disks := g.copyDisks()
	g.commitCommand()
	lost := g.getAppliedCommit()
	g.config.SavedCommit, g.allowsFailures = lost, true
	g.rebootOnDisks(disks)
	g.config.SavedCommit = nil
	g.members[0].core.AcceptDataLoss(g.getInstant())
	g.members[1].core.AcceptDataLoss(g.getInstant())
	restarted := g.startMember(3, disks[2])
	g.runFor(3 * time.Second)
	gap := restarted.core.GetRestartGap(g.getInstant())
	if gap.GetStartMs() >= lost.TimeMs || gap.GetEndMs() <= lost.TimeMs {
		t.Fatalf("gap = %v, expected it to contain time_ms=%d", gap, lost.TimeMs)
	}
	restarted.core.ReceiveLateWitnessReport(gap, &pb.WitnessReport{SavedCommit: lost})
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members...)
}

// startGroupAfterAcceptedLostCommit also returns the disk and the marker of member 3 from before the acceptance.
func startGroupAfterAcceptedLostCommit(t *testing.T) (*testGroup, vfs.FS, CommitBound) {
	g, _ := startRolledBackGroup(t)
	g.restartAfterLostCommit(1, 2, 3)
	oldDisk, oldMarker := g.copyDisk(g.members[2]), g.members[2].core.GetLostCommitBound()
	g.acceptLossOn(g.members...)
	g.restartMembers(1, 2, 3)
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members...)
	return g, oldDisk, oldMarker
}

func TestLostCommitMarkerBeforeAnAcceptedLossStopsNoPeer(t *testing.T) {
	g, oldDisk, oldMarker := startGroupAfterAcceptedLostCommit(t)
	g.members[2].disk = oldDisk
	g.restartWithMarker(3, oldMarker)
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members[:2]...)
}

func TestFastClockDoesNotRaiseTheTermOfAnAcceptance(t *testing.T) {
	g := startRecordingGroup(t)
	g.config.HasServedBefore, g.wallErrors[0] = true, time.Hour
	g.rebootOnDisks(createEmptyDisks())
	g.acceptLossOn(g.members...)
	saved := g.getAppliedCommit()
	g.wallErrors[0] = 0
	g.rebootOnDisks(createEmptyDisks())
	g.acceptLossOn(g.members...)
	if g.rebootWithSavedCommit(g.listDisks(), saved, false) {
		t.Errorf("saved commit %v has stopped the group, expected the second acceptance to supersede it", saved)
	}
}

func TestLateWitnessStopsAGroupThatHasRestartedFromGenesis(t *testing.T) {
	g := startRecordingGroup(t)
	if !g.rebootWithSavedCommit(createEmptyDisks(), g.getAppliedCommit(), true) {
		t.Error("the group serves, expected it to report a loss")
	}
}

// deliverLateCommit reports whether saved, from a late witness, stops m.
func (g *testGroup) deliverLateCommit(m *testMember, saved *pb.SavedCommit) (isStopped bool) {
	g.allowsFailures = true
	m.core.ReceiveLateWitnessReport(m.core.GetRestartGap(g.getInstant()), &pb.WitnessReport{SavedCommit: saved})
	g.runFor(2 * time.Second)
	return errors.Is(m.err, ErrLostCommit)
}

// rollBackWithSlowClocks loses a commit that follows restartCount restarts, and starts with every clock 20 s behind.
func rollBackWithSlowClocks(t *testing.T, restartCount int) (g *testGroup, lost *pb.SavedCommit) {
	g = startRecordingGroup(t)
	disks := g.copyDisks()
	for range restartCount {
		g.rebootOnDisks(g.listDisks())
	}
	g.commitCommand()
	lost, g.wallErrors = g.getAppliedCommit(), [3]time.Duration{-20 * time.Second, -20 * time.Second, -20 * time.Second}
	g.rebootOnDisks(disks)
	return g, lost
}

// The lost commit's term is below, equal to, and above the term at the end of the gap.
func TestLateWitnessStopsAGroupWithItsClockBehindTheLostCommit(t *testing.T) {
	for restartCount := range 3 {
		if g, lost := rollBackWithSlowClocks(t, restartCount); !g.deliverLateCommit(g.members[0], lost) {
			t.Errorf("restart_count=%d: the group serves without commit %v, expected ErrLostCommit", restartCount, lost)
		}
	}
}

func TestLateWitnessDoesNotStopAFollowerThatLags(t *testing.T) {
	g := startRecordingGroup(t)
	g.rebootOnDisks(g.listDisks())
	_, followers := g.getRoles()
	g.observe = func(message Message) bool { return message.Raft == nil || message.To != followers[0].getID() }
	g.commitCommand()
	if g.deliverLateCommit(followers[0], g.getAppliedCommit()) {
		t.Error("the follower has stopped with ErrLostCommit, expected it to run")
	}
}

// The elections of the restarts outnumber the seconds since the acceptance.
func TestLateWitnessStopsAGroupSoonAfterAnAcceptedLoss(t *testing.T) {
	g, _ := startGroupAfterAcceptedLoss(t)
	for range 10 {
		g.restartMembers(1, 2, 3)
		g.runFor(400 * time.Millisecond)
	}
	g.runFor(time.Second)
	disks := g.copyDisks()
	g.commitCommand()
	lost := g.getAppliedCommit()
	if electionCount := lost.Term % termsPerLossEpoch; int64(getLossEpoch(lost.Term)+electionCount)*1000 <= lost.TimeMs {
		t.Fatalf("commit = %v, expected more elections than seconds since the acceptance", lost)
	}
	if !g.rebootWithSavedCommit(disks, lost, true) {
		t.Error("the group serves, expected it to report a loss")
	}
}

func TestEntriesTellTheTimeOfAnAcceptedLoss(t *testing.T) {
	g := startGroup(t, Config{})
	readLossTimeMS := func() (timeMS int64) {
		leader, _ := g.getRoles()
		leader.applier.config.OnApplied = func(entry *machine.Entry) { timeMS = entry.LossAcceptedBeforeMS }
		g.commitCommand()
		return timeMS
	}
	if timeMS := readLossTimeMS(); timeMS >= testEpoch.Milliseconds() {
		t.Errorf("loss_accepted_before_ms=%d without a loss, expected a time before the group's start", timeMS)
	}
	g.config.HasServedBefore = true
	for _, m := range g.members {
		g.startMember(m.getID(), vfs.NewMem())
	}
	g.runFor(3 * time.Second)
	acceptedAtMS := g.getInstant().Wall.Milliseconds()
	for _, m := range g.members {
		m.core.AcceptDataLoss(g.getInstant())
	}
	g.runFor(2 * time.Second)
	g.restartMembers(1, 2, 3)
	g.runFor(3 * time.Second)
	if timeMS := readLossTimeMS(); timeMS < acceptedAtMS || timeMS > acceptedAtMS+10_000 {
		t.Errorf("loss_accepted_before_ms=%d, expected at most 10 s after %d", timeMS, acceptedAtMS)
	}
}

// The disks stand for the backup of an earlier release. An entry of that version would tell the state machine of no loss.
func TestLossOfAGroupFromAnEarlierVersionIsRecorded(t *testing.T) {
	for _, version := range []uint8{machine.VersionTermIDs - 1, machine.VersionTermIDs} {
		for _, absentIDs := range [][]uint64{nil, {3}} {
			t.Run(fmt.Sprintf("version=%d,absent=%v", version, absentIDs), func(t *testing.T) {
				g := startGroup(t, Config{MaxVersion: version})
				g.commitCommand()
				g.runFor(2 * time.Second)
				g.config.MaxVersion = machine.NewestVersion
				g.observe = func(message Message) bool { return absentIDs == nil || message.From != 3 && message.To != 3 }
				g.restartAfterLostCommit(1, 2, 3)
				g.runFor(2 * time.Second)
				for _, m := range g.members[:3-len(absentIDs)] {
					if !m.core.AcceptDataLoss(g.getInstant(), absentIDs...) {
						t.Fatalf("member %d reports no loss, expected one", m.getID())
					}
				}
				g.runFor(2 * time.Second)
				if applied := g.members[0].core.applied; len(applied.AcceptedLosses) != 1 || applied.CursorOffset == 0 {
					t.Errorf("accepted_losses=%v and cursor_offset=%d, expected one loss and skipped cursors", applied.AcceptedLosses, applied.CursorOffset)
				}
			})
		}
	}
}

func TestAdjoiningLossEpochsAreListedAsOneLoss(t *testing.T) {
	t.Parallel()
	c := &Core{}
	c.applied.AcceptedLosses = []TermStart{{PreviousTimeMS: 10, TimeMS: 20}, {PreviousTimeMS: 20, TimeMS: 21}, {PreviousTimeMS: 30, TimeMS: 40}}
	if losses := c.listAcceptedLosses(); len(losses) != 2 || losses[0].StartMs != 10 || losses[0].EndMs != 21 || losses[1].StartMs != 30 {
		t.Errorf("losses=%v, expected 10 to 21, and 30 to 40", losses)
	}
}
