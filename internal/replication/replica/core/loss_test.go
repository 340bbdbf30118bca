package core

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (g *testGroup) copyDisk(m *testMember) vfs.FS {
	copied := vfs.NewMem()
	_, err := vfs.Clone(m.disk, copied, "data", "data")
	g.requireNoError(err)
	return copied
}

// expectDataLoss requires that each member is fenced, and reports a loss whose description contains expected.
func (g *testGroup) expectDataLoss(expected string, members ...*testMember) {
	g.t.Helper()
	for _, m := range members {
		if status := m.core.GetStatus(g.getInstant()); !status.Fenced || !strings.Contains(status.DataLoss, expected) {
			g.t.Fatalf("member %d has fenced=%t and data_loss=%q, expected true and %q",
				m.getID(), status.Fenced, status.DataLoss, expected)
		}
	}
}

// runWithWitnesses runs the group for two seconds, in the middle of which it answers every request for a report.
func (g *testGroup) runWithWitnesses(committedTimeMS int64) {
	g.runFor(time.Second)
	for _, m := range g.members {
		if m.core.loss.isWitnessReportPending {
			now := Instant{Monotonic: g.now, Wall: testEpoch + g.now + g.getWallError(m)}
			m.core.ReceiveWitnessReport(now, &pb.WitnessReport{
				CommittedTimeMs: committedTimeMS, CommittedTerm: g.witnessedTerm,
				SteadyTimeNs: int64(testEpoch + g.now),
			})
		}
	}
	g.runFor(time.Second)
}

func TestTwoRolledBackLogsDoNotSkipTheMemberWithACommit(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	holder, other := followers[0], followers[1]
	g.crashMember(holder)
	g.runFor(time.Second)
	leaderDisk, otherDisk := g.copyDisk(leader), g.copyDisk(other)
	holder = g.startMember(holder.getID(), holder.disk)
	g.runFor(time.Second)
	g.commitCommand()

	holder.isPaused = true
	leader.record, other.record = VotingRecord{}, VotingRecord{}
	leader, other = g.startMember(leader.getID(), leaderDisk), g.startMember(other.getID(), otherDisk)
	g.runFor(2 * time.Second)
	g.expectAwaited(leader, holder.getID())
	g.expectAwaited(other, holder.getID())
	g.startMember(holder.getID(), holder.disk)
	g.runFor(2 * time.Second)
	g.expectServing(1, g.members...)
}

func TestEmptyMajorityStaysFencedUntilTheLossIsAccepted(t *testing.T) {
	g := startGroup(t, Config{})
	g.commitCommand()
	leader, followers := g.getRoles()
	stale := followers[0]
	g.crashMember(stale)
	g.commitCommand()
	g.startMember(leader.getID(), vfs.NewMem())
	g.startMember(followers[1].getID(), vfs.NewMem())
	g.startMember(stale.getID(), stale.disk)
	g.runFor(3 * time.Second)
	g.expectDataLoss("2 of 3 members have no log", g.members...)

	for _, m := range g.members {
		if !m.core.AcceptDataLoss(g.getInstant()) {
			t.Fatalf("member %d has no loss to accept", m.getID())
		}
	}
	g.runFor(2 * time.Second)
	g.commitCommand()
	g.expectServing(2, g.members...)
}

func TestEmptyMajorityResumesOnlyIfItsRecordsShowNoLoss(t *testing.T) {
	t.Parallel()
	for name, isSurvivorBehind := range map[string]bool{"survivor has every commit": false, "survivor is behind": true} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			leader, followers := g.getRoles()
			survivor, absent, wiped := leader, followers[0], followers[1]
			if isSurvivorBehind {
				survivor, absent = absent, survivor
			}
			g.crashMember(followers[0])
			g.commitCommand()
			g.config.HasServedBefore = true
			g.startMember(survivor.getID(), survivor.disk)
			g.startMember(wiped.getID(), vfs.NewMem())
			g.startMember(absent.getID(), vfs.NewMem())
			g.runFor(3 * time.Second)
			if isSurvivorBehind {
				g.expectDataLoss("2 of 3 members have no log", g.members...)
			} else {
				g.expectServing(2, g.members...)
			}
		})
	}
}

// The wiped member hears the only other holder of a commit, which then loses it too.
func TestEvidenceOfACommitOutlastsThePeerThatGaveIt(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	oldDisk, staleID := g.copyDisk(leader), followers[1].getID()
	g.observe = func(message Message) bool { return message.To != staleID || message.Raft == nil }
	g.commitCommand()
	g.observe = func(message Message) bool { return message.Raft == nil }
	followers[0].record = VotingRecord{}
	wiped := g.startMember(followers[0].getID(), vfs.NewMem())
	g.runFor(100 * time.Millisecond)

	leader.record = VotingRecord{}
	rolledBack := g.startMember(leader.getID(), oldDisk)
	g.observe = func(Message) bool { return true }
	g.runFor(3 * time.Second)
	g.expectDataLoss("but the group has committed", wiped, rolledBack)
}

func TestWitnessRevealsARollbackOfEveryMember(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		g := startGroup(t, Config{})
		var disks []vfs.FS
		for _, m := range g.members {
			disks = append(disks, g.copyDisk(m))
		}
		g.commitCommand()
		leader, _ := g.getRoles()
		g.config.HasWitnesses = true
		for index, m := range g.members {
			if !isRolledBack {
				disks[index] = m.disk
			}
			m.record = VotingRecord{}
			g.startMember(m.getID(), disks[index])
		}
		g.runWithWitnesses(leader.applier.GetPosition().TimeMS)
		if isRolledBack {
			g.expectDataLoss("but the group has committed", g.members...)
		} else {
			g.expectServing(1, g.members...)
		}
	}
}

// A witness starts between the queries of the first replica and of the others.
func TestReplicaReportsALossThatItsPeersFindAfterItsSurvey(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	disks := g.copyDisks()
	g.commitCommand()
	lostMS := g.members[0].applier.GetPosition().TimeMS
	g.config.HasWitnesses = true
	for index, m := range g.members {
		g.rebootOnDisk(m, disks[index])
	}
	g.runFor(time.Second)
	g.members[0].core.ReceiveWitnessReport(g.getInstant(), &pb.WitnessReport{})
	g.runWithWitnesses(lostMS)
	g.expectDataLoss("but the group has committed", g.members...)
}

// The two others confirm a command while the leader is away, and are then rolled back.
func TestDeposedLeadersEntriesDoNotHideARollback(t *testing.T) {
	for name, isPaused := range map[string]bool{"pause and watermark": true, "partition and reply": false} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			deposed, holders := g.getRoles()
			disks := []vfs.FS{g.copyDisk(holders[0]), g.copyDisk(holders[1])}
			deposed.isPaused = isPaused
			g.observe = func(message Message) bool {
				return message.From != deposed.getID() && message.To != deposed.getID()
			}
			g.runFor(testElectionTimeout + 100*time.Millisecond)
			committed := holders[0].applier.GetPosition()
			if committed.Term == deposed.applier.GetPosition().Term {
				t.Fatalf("term=%d has no successor", committed.Term)
			}
			g.witnessedTerm = committed.Term
			if isPaused {
				g.runFor(time.Second)
				committed, g.witnessedTerm = holders[0].applier.GetPosition(), 0
			}
			deposed.isPaused = false
			g.runFor(idleInterval)

			g.config.HasWitnesses, g.observe = true, func(Message) bool { return true }
			for index, m := range holders {
				m.record = VotingRecord{}
				holders[index] = g.startMember(m.getID(), disks[index])
			}
			g.runWithWitnesses(committed.TimeMS)
			g.expectDataLoss("but the group has committed", holders...)

			for _, m := range holders {
				m.core.AcceptDataLoss(g.getInstant())
			}
			g.runFor(2 * time.Second)
			// The same witness has nothing against the group's next start.
			g.restartMembers(1, 2, 3)
			g.runWithWitnesses(committed.TimeMS)
			g.expectServing(0, g.members...)
		})
	}
}

func TestWitnessThatMissedAnAcceptedLossDoesNotFenceTheGroup(t *testing.T) {
	g := startGroup(t, Config{})
	g.config.HasServedBefore, g.config.HasWitnesses = true, true
	for _, m := range g.members {
		g.startMember(m.getID(), vfs.NewMem())
	}
	g.runWithWitnesses(0)
	g.expectDataLoss("3 of 3 members have no log", g.members...)
	for _, m := range g.members {
		m.core.AcceptDataLoss(g.getInstant())
	}
	g.runFor(2 * time.Second)
	g.commitCommand()

	g.witnessedTerm = 11
	g.restartMembers(1, 2, 3)
	g.runWithWitnesses(testEpoch.Milliseconds())
	g.expectServing(1, g.members...)
}

func TestDiskFromBeforeAnAcceptedLossIsQuarantined(t *testing.T) {
	for name, delay := range map[string]time.Duration{"shorter log": 20 * time.Second, "longer log": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			g.runFor(10 * time.Second)
			oldDisk := g.copyDisk(g.members[0])
			g.config.HasServedBefore = true
			for _, m := range g.members {
				g.startMember(m.getID(), vfs.NewMem())
			}
			g.runFor(3 * time.Second)
			for _, m := range g.members {
				m.core.AcceptDataLoss(g.getInstant())
			}
			g.runFor(delay)
			g.commitCommand()

			returned := g.startMember(1, oldDisk)
			g.allowsFailures = true
			g.runFor(5 * time.Second)
			if !errors.Is(returned.err, storage.ErrCorrupt) {
				t.Errorf("error = %v, expected ErrCorrupt", returned.err)
			}
		})
	}
}

// The peers complete their surveys and commit, while member 3 keeps their earlier answers and waits for its witnesses.
func TestOutdatedAnswersReportNoLoss(t *testing.T) {
	for name, isGenesis := range map[string]bool{"genesis": true, "restart": false} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			var errorLog strings.Builder
			g.config.HasWitnesses = true
			g.config.Logger = slog.New(slog.NewTextHandler(&errorLog, &slog.HandlerOptions{Level: slog.LevelError}))
			for _, m := range g.members {
				if isGenesis {
					m.disk, m.record = vfs.NewMem(), VotingRecord{}
				}
				g.startMember(m.getID(), m.disk)
			}
			g.runFor(200 * time.Millisecond)
			g.observe = func(message Message) bool { return message.To != 3 }
			for _, m := range g.members[:2] {
				m.core.ReceiveWitnessReport(g.getInstant(), CommitBound{}.BuildReport())
			}
			g.runFor(time.Second)
			g.expectServing(0, g.members[:2]...)

			delayed := g.members[2].core
			delayed.ReceiveWitnessReport(g.getInstant(), g.members[0].core.getCommitBound().BuildReport())
			if delayed.AcceptDataLoss(g.getInstant()) {
				t.Error("AcceptDataLoss = true, expected false in a group without a loss")
			}
			g.observe = func(Message) bool { return true }
			g.runFor(3 * time.Second)
			g.expectServing(0, g.members...)
			if errorLog.Len() != 0 {
				t.Errorf("error log = %q, expected it to be empty", errorLog.String())
			}
		})
	}
}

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
