package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func startGroupOfFive(t *testing.T) *testGroup {
	g := startGroup(t, Config{MemberCount: 5, MaxVersion: machine.VersionTermIDs})
	g.commitCommand()
	return g
}

// rebootOnDisk restarts m without its record.
func (g *testGroup) rebootOnDisk(m *testMember, disk vfs.FS) *testMember {
	g.members[m.getID()-1].record = VotingRecord{}
	return g.startMember(m.getID(), disk)
}

// replaceMember starts the empty successor of m.
func (g *testGroup) replaceMember(m *testMember) *testMember {
	g.config.IsUnservedSuccessor = true
	defer func() { g.config.IsUnservedSuccessor = false }()
	return g.rebootOnDisk(m, vfs.NewMem())
}

func (g *testGroup) expectFenced(members ...*testMember) {
	g.t.Helper()
	for _, m := range members {
		if !m.core.IsFenced() {
			g.t.Fatalf("member %d serves with %d requests, expected it to be fenced", m.getID(), len(m.state.requests))
		}
	}
}

// expectAcceptedLoss requires that each member reports one decision, whose interval includes lostMS.
func (g *testGroup) expectAcceptedLoss(lostMS int64, members ...*testMember) {
	g.t.Helper()
	for _, m := range members {
		losses := m.core.GetStatus(g.getInstant()).AcceptedLosses
		if len(losses) != 1 || losses[0].StartMs == 0 || losses[0].StartMs >= lostMS || losses[0].EndMs <= lostMS {
			g.t.Fatalf("member %d has accepted_losses=%v, expected one around time_ms=%d", m.getID(), losses, lostMS)
		}
	}
}

// rollBackOneHolder commits a second command on two replicas. One then fails, and the other reboots with an older disk.
func (g *testGroup) rollBackOneHolder() (holder, rolledBack, lagging *testMember, lostMS int64) {
	holder, followers := g.getRoles()
	oldDisk := g.copyDisk(followers[0])
	g.commitWithout(followers[1])
	holder.isPaused, g.config.HasServedBefore = true, true
	rolledBack = g.rebootOnDisk(followers[0], oldDisk)
	g.runFor(3 * time.Second)
	return holder, rolledBack, followers[1], holder.state.requests[1].timeMS
}

func TestSuccessorDoesNotAnswerForAnAwaitedPredecessor(t *testing.T) {
	t.Parallel()
	for name, isLaggingRebooted := range map[string]bool{"third replica runs": false, "third replica reboots": true} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			holder, rolledBack, lagging, lostMS := g.rollBackOneHolder()
			if isLaggingRebooted {
				lagging = g.rebootOnDisk(lagging, lagging.disk)
			}
			successor := g.replaceMember(holder)
			g.runFor(longAbsence)
			g.expectDataLoss(fmt.Sprintf("the predecessors of replicas [%d] may have held", holder.getID()), successor, rolledBack)
			if err := g.checkCommit(successor, rolledBack, lagging); err == nil {
				t.Fatal("the group commits without a decision")
			}
			for _, m := range g.members {
				m.core.AcceptDataLoss(g.getInstant())
			}
			g.runFor(2 * time.Second)
			g.expectServing(1, g.members...)
			g.expectAcceptedLoss(lostMS, g.members...)
		})
	}
}

// rebuildSuccessor starts the successor of m on a copy from the log archive.
func (g *testGroup) rebuildSuccessor(m *testMember, archivedDisk vfs.FS) *testMember {
	g.config.IsUnservedSuccessor = true
	defer func() { g.config.IsUnservedSuccessor = false }()
	return g.rebuildMember(m, archivedDisk)
}

// rebuildMember reboots m on a proven copy from the log archive.
func (g *testGroup) rebuildMember(m *testMember, archivedDisk vfs.FS) *testMember {
	rebuilt := g.rebootOnDisk(m, archivedDisk)
	last := &pb.ArchivePosition{Term: rebuilt.core.last.term, Index: rebuilt.core.last.index}
	rebuilt.store.ArchiveCopy = &pb.ArchiveCopyPart_Header{Last: last, IsProven: true}
	return rebuilt
}

func TestOneSuccessorNeedsNoDecisionIfOnlyTheCopyHasTheLastCommit(t *testing.T) {
	t.Parallel()
	for name, isThirdDiskOld := range map[string]bool{"third disk is old": true, "third disk is current": false} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			thirdDisk := g.copyDisk(g.members[2])
			g.commitCommand()
			g.runFor(time.Second)
			disks := g.copyDisks()
			if !isThirdDiskOld {
				thirdDisk = disks[2]
			}
			g.replaceMember(g.members[0])
			g.rebuildMember(g.members[1], disks[1])
			g.rebootOnDisk(g.members[2], thirdDisk)
			g.runFor(longAbsence)
			if isThirdDiskOld {
				g.expectServing(2, g.members...)
			} else {
				g.expectDataLoss("may have held the only copy", g.members...)
			}
		})
	}
}

// The group has committed while it was detached, and no witness knows that.
func TestStaleArchiveCopyDoesNotAnswerForAnAwaitedPredecessor(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	leader, _ := g.getRoles()
	g.runFor(time.Second)
	archivedDisk := g.copyDisk(leader)
	holder, rolledBack, lagging, _ := g.rollBackOneHolder()
	lagging = g.rebootOnDisk(lagging, lagging.disk)
	successor := g.rebuildSuccessor(holder, archivedDisk)
	g.runFor(longAbsence)
	g.expectDataLoss("may have held the only copy", successor, rolledBack, lagging)
}

func TestRebuiltMajorityOfSuccessorsNeedsNoDecision(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	for index, disk := range g.copyDisks() {
		g.rebuildSuccessor(g.members[index], disk)
	}
	g.runFor(2 * time.Second)
	g.expectServing(1, g.members...)
}

func TestSuccessorOfVerifiedPeersNeedsNoDecision(t *testing.T) {
	t.Parallel()
	for name, restartedIDs := range map[string][]uint64{"running": nil, "one restarts": {1}, "both restart": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			g.config.HasServedBefore = true
			g.restartMembers(restartedIDs...)
			g.replaceMember(g.members[2])
			g.runFor(2 * time.Second)
			g.expectServing(1, g.members...)
			if losses := g.members[2].core.listAcceptedLosses(); len(losses) > 0 {
				t.Errorf("accepted_losses=%v, expected none", losses)
			}
		})
	}
}

func TestOperatorContinuesWithoutAnAwaitedReplica(t *testing.T) {
	t.Parallel()
	g := startRecordingGroupAtVersion(t, machine.VersionAcceptedLosses)
	holder, rolledBack, lagging, lostMS := g.rollBackOneHolder()
	g.expectAwaited(rolledBack, holder.getID())
	writes := rolledBack.core.GetStatus(g.getInstant()).AwaitedWrites
	if expected := lagging.core.getLoggedTimeMS(); writes.GetAfterMs() != expected || writes.GetConfirmedUntilMs() != 0 {
		t.Fatalf("awaited_writes=%v, expected after_ms=%d alone", writes, expected)
	}
	if rolledBack.core.AcceptDataLoss(g.getInstant()) || rolledBack.core.AcceptDataLoss(g.getInstant(), lagging.getID()) {
		t.Fatal("AcceptDataLoss = true without the awaited replica's ID")
	}
	if !rolledBack.core.AcceptDataLoss(g.getInstant(), holder.getID()) {
		t.Fatal("AcceptDataLoss = false with the awaited replica's ID")
	}
	g.runFor(2 * time.Second)
	g.expectServing(1, rolledBack, lagging)
	g.expectAcceptedLoss(lostMS, rolledBack, lagging)

	// The decision outlasts a snapshot, and the absent replica cannot bring its history back.
	g.requireNoError(lagging.applier.BeginSnapshot()())
	g.expectAcceptedLoss(lostMS, g.startMember(lagging.getID(), lagging.disk))
	g.allowsFailures, holder.isPaused, holder.inbox = true, false, nil
	g.runFor(5 * time.Second)
	if !errors.Is(holder.err, storage.ErrCorrupt) {
		t.Errorf("the absent replica has error=%v, expected ErrCorrupt", holder.err)
	}
}

func TestCursorsOfLostEntriesAreNotUsedAgain(t *testing.T) {
	t.Parallel()
	g := startRecordingGroupAtVersion(t, machine.VersionLostCursors)
	holder, rolledBack, lagging, _ := g.rollBackOneHolder()
	keptCursor, lostCursor := lagging.core.last.index, holder.applier.GetPosition().GetCursor()
	rolledBack.core.AcceptDataLoss(g.getInstant(), holder.getID())
	g.runFor(longAbsence)
	g.requireNoError(lagging.applier.BeginSnapshot()())
	g.restartMembers(rolledBack.getID(), lagging.getID())
	g.runFor(2 * time.Second)
	for _, id := range []uint64{rolledBack.getID(), lagging.getID()} {
		m := g.members[id-1]
		readAfter := func(cursor uint64) error {
			return m.store.History.GetReader().ReadRecords(machine.StreamEvents, cursor, func(uint64, []byte) bool { return true })
		}
		if index := m.applier.GetPosition().Index; index < lostCursor {
			t.Fatalf("member %d has index=%d, expected it to have passed the lost cursor=%d", id, index, lostCursor)
		}
		rejection, _ := errors.AsType[*pb.Error](readAfter(lostCursor))
		if rejection.GetBackupCursor() != keptCursor || !strings.Contains(rejection.GetMessage(), "accepted loss") {
			t.Errorf("member %d answers cursor=%d with %v, expected backup_cursor=%d", id, lostCursor, rejection, keptCursor)
		}
		g.requireNoError(errors.Join(readAfter(keptCursor), readAfter(m.applier.GetPosition().GetCursor())))
		if m.core.digests.mismatchCount > 0 {
			t.Errorf("member %d has mismatch_count=%d, expected 0", id, m.core.digests.mismatchCount)
		}
	}
}

func TestAcceptedLossOutlastsASnapshotOfVersion6(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	holder, rolledBack, _, lostMS := g.rollBackOneHolder()
	rolledBack.core.AcceptDataLoss(g.getInstant(), holder.getID())
	g.runFor(2 * time.Second)
	g.requireNoError(rolledBack.applier.BeginSnapshot()())
	g.expectAcceptedLoss(lostMS, g.startMember(rolledBack.getID(), rolledBack.disk))
}

func TestStatusNamesTheConfirmedWritesOfAnAwaitedReplica(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	g.config.HasWitnesses = true
	_, rolledBack, _, lostMS := g.rollBackOneHolder()
	g.runWithWitnesses(lostMS)
	if writes := rolledBack.core.GetStatus(g.getInstant()).AwaitedWrites; writes.GetConfirmedUntilMs() != lostMS {
		t.Errorf("awaited_writes=%v, expected confirmed_until_ms=%d", writes, lostMS)
	}
}

func TestReplicaAwaitsTheHolderOfTheRequiredLogAfterItsSurvey(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	holder, rolledBack, lagging, _ := g.rollBackOneHolder()
	g.observe = func(message Message) bool { return message.Raft == nil }
	holder.isPaused = false
	g.runFor(time.Second)
	g.observe, holder.isPaused = func(Message) bool { return true }, true
	g.runFor(3 * time.Second)
	g.expectAwaited(rolledBack, holder.getID())
	rolledBack.core.AcceptDataLoss(g.getInstant(), holder.getID())
	g.requireNoError(g.checkCommit(rolledBack, lagging))
}

func TestFourOfFiveReplicasResumeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for downIndex := range 5 {
		for name, isOneWiped := range map[string]bool{"intact": false, "one is wiped": true} {
			t.Run(fmt.Sprint(name, "/down=", downIndex+1), func(t *testing.T) {
				g := startGroupOfFive(t)
				g.members[downIndex].isPaused = true
				running := slices.Delete(slices.Clone(g.members), downIndex, downIndex+1)
				for index, m := range running {
					if index == 0 && isOneWiped {
						m.disk = vfs.NewMem()
					}
					running[index] = g.rebootOnDisk(m, m.disk)
				}
				g.runFor(2 * time.Second)
				g.commitCommand()
				g.expectServing(2, running...)
				g.rebootOnDisk(g.members[downIndex], g.members[downIndex].disk)
				g.runFor(2 * time.Second)
				g.expectServing(2, g.members...)
			})
		}
	}
}

func TestGroupOfFiveAwaitsTheLastHolderOfACommit(t *testing.T) {
	t.Parallel()
	// Each function takes the three holders of a commit, of which the first is silent.
	for name, injectFaults := range map[string]func(g *testGroup, holders []*testMember, oldDisks []vfs.FS){
		"two are silent": func(g *testGroup, holders []*testMember, oldDisks []vfs.FS) {
			holders[1].isPaused = true
			g.rebootOnDisk(holders[2], oldDisks[2])
		},
		"two are wiped": func(g *testGroup, holders []*testMember, _ []vfs.FS) {
			g.rebootOnDisk(holders[1], vfs.NewMem())
			g.rebootOnDisk(holders[2], vfs.NewMem())
		},
		"one is replaced": func(g *testGroup, holders []*testMember, oldDisks []vfs.FS) {
			g.replaceMember(holders[1])
			g.rebootOnDisk(holders[2], oldDisks[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroupOfFive(t)
			leader, followers := g.getRoles()
			holders := []*testMember{leader, followers[0], followers[1]}
			oldDisks := []vfs.FS{nil, g.copyDisk(holders[1]), g.copyDisk(holders[2])}
			g.isolateMembers(followers[2:]...)
			g.commitCommand()
			g.observe, leader.isPaused = func(Message) bool { return true }, true
			injectFaults(g, holders, oldDisks)
			g.runFor(longAbsence)
			g.expectFenced(g.members[holders[2].getID()-1])
			leader.isPaused = false
			g.runFor(5 * time.Second)
			g.expectServing(2, g.members[holders[2].getID()-1], followers[2], followers[3])
		})
	}
}

// The leader holds an acknowledgement of a replica that then loses the entry and skips the leader in its survey.
func TestSkippedLeaderCommitsNothingWithAForgottenAcknowledgement(t *testing.T) {
	t.Parallel()
	g := startGroupOfFive(t)
	leader, followers := g.getRoles()
	rolledBack, delayed := followers[0], followers[1]
	oldDisk := g.copyDisk(rolledBack)
	var held []Message
	holdAppend := func(message Message) {
		if message.To == delayed.getID() && message.Raft.GetType() == raftpb.MsgApp {
			held = append(held, message)
		}
	}
	g.observe = func(message Message) bool {
		holdAppend(message)
		return message.From != leader.getID() || message.To == rolledBack.getID()
	}
	isConfirmed := false
	g.requireNoError(leader.core.Submit(g.getInstant(), Command{Done: func(_ []byte, err error) { isConfirmed = err == nil }}))
	g.runFor(5 * testBatchWindow)

	// The survey completes while the leader is paused, and no election raises the term of the delayed replica.
	leader.isPaused, leader.inbox = true, nil
	rolledBack = g.rebootOnDisk(rolledBack, oldDisk)
	g.observe = func(message Message) bool { return message.Raft == nil && message.To != leader.getID() }
	for deadline := g.now + 2*time.Second; rolledBack.core.fence.requiredTerm == 0; g.runFor(testStep) {
		if g.now > deadline {
			t.Fatal("the survey has not skipped the leader")
		}
	}
	g.observe = func(message Message) bool { return message.From == delayed.getID() && message.To == leader.getID() }
	leader.isPaused, delayed.inbox = false, held
	g.runFor(5 * testBatchWindow)
	if isConfirmed {
		t.Error("the leader has confirmed a command that the survey of a restarted holder does not cover")
	}
}

// replaceWithoutTransfer starts a successor of m that completes its survey and gets no entry, like one that awaits a large snapshot.
func (g *testGroup) replaceWithoutTransfer(m *testMember, blocked ...*testMember) *testMember {
	successor := g.replaceMember(m)
	g.observe = func(message Message) bool {
		isReceiver := func(receiver *testMember) bool { return receiver.getID() == message.To }
		return message.Raft.GetType() != raftpb.MsgApp || !isReceiver(successor) && !slices.ContainsFunc(blocked, isReceiver)
	}
	g.runFor(3 * time.Second)
	return successor
}

func TestRebootDuringASuccessorsTransferStopsNoGroup(t *testing.T) {
	t.Parallel()
	for name, rebootedCount := range map[string]int{"one peer reboots": 1, "both peers reboot": 2} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			leader, followers := g.getRoles()
			g.config.HasServedBefore = true
			successor := g.replaceWithoutTransfer(followers[0])
			peers := []*testMember{leader, followers[1]}
			for index := range rebootedCount {
				peers[index] = g.rebootOnDisk(peers[index], peers[index].disk)
			}
			g.runFor(longAbsence)
			g.expectFenced(successor)
			g.requireNoError(g.checkCommit(peers...))
			g.observe = func(Message) bool { return true }
			g.runFor(2 * time.Second)
			g.expectServing(2, g.members...)
		})
	}
}

func TestSuccessorsSurveyDoesNotCoverACommitThatNoLogHas(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	leader, followers := g.getRoles()
	oldDisk := g.copyDisk(leader)
	g.commitWithout(followers[1])
	g.config.HasServedBefore = true
	successor := g.replaceWithoutTransfer(followers[0], followers[1])
	rolledBack := g.rebootOnDisk(leader, oldDisk)
	g.observe = func(Message) bool { return true }
	g.runFor(longAbsence)
	g.expectFenced(successor, rolledBack)
	if err := g.checkCommit(successor, rolledBack, followers[1]); err == nil {
		t.Fatal("the group commits without a decision")
	}
}
