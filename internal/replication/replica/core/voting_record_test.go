package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
)

// longAbsence exceeds the silence after which release 0.4.0 excluded a replica.
const longAbsence = 10 * time.Second

func startRecordingGroup(t *testing.T) *testGroup {
	return startRecordingGroupAtVersion(t, machine.VersionTermIDs)
}

func startRecordingGroupAtVersion(t *testing.T, version uint8) *testGroup {
	g := startGroup(t, Config{MaxVersion: version})
	g.commitCommand()
	return g
}

// rebootMembers restarts members with their disks and without their records.
func (g *testGroup) rebootMembers(ids ...uint64) {
	for _, id := range ids {
		g.members[id-1].record = VotingRecord{}
	}
	g.restartMembers(ids...)
}

// checkCommit returns an error unless one of members commits a command within ten seconds.
func (g *testGroup) checkCommit(members ...*testMember) error {
	isCommitted := false
	command := Command{Done: func(_ []byte, err error) { isCommitted = isCommitted || err == nil }}
	for range 10 {
		for _, m := range members {
			// A member that does not lead refuses the command.
			_ = m.core.Submit(g.getInstant(), command)
		}
		g.runFor(time.Second)
		if isCommitted {
			return nil
		}
	}
	return errors.New("the connected members with intact disks have committed nothing")
}

func TestTwoRunningMembersCommit(t *testing.T) {
	// Each function leaves first and second running, and down stopped.
	for name, injectFaults := range map[string]func(g *testGroup, first, second, down *testMember){
		"one restarts as the third fails": func(g *testGroup, first, _, down *testMember) {
			g.crashMember(down)
			g.restartMembers(first.getID())
		},
		"both restart as the third is paused": func(g *testGroup, first, second, down *testMember) {
			down.isPaused = true
			g.restartMembers(first.getID(), second.getID())
		},
		"one is wiped as the third fails": func(g *testGroup, first, _, down *testMember) {
			g.crashMember(down)
			g.runFor(time.Second)
			g.startMember(first.getID(), vfs.NewMem())
		},
		"one returns as another fails": func(g *testGroup, first, _, down *testMember) {
			g.crashMember(first)
			g.runFor(longAbsence)
			g.crashMember(down)
			g.restartMembers(first.getID())
		},
		"one resumes as another fails": func(g *testGroup, first, _, down *testMember) {
			first.isPaused = true
			g.runFor(longAbsence)
			g.crashMember(down)
			first.isPaused = false
		},
		"the longest log fails after the survey": func(g *testGroup, first, second, down *testMember) {
			g.observe = func(message Message) bool { return message.Raft == nil }
			g.runFor(2 * idleInterval)
			g.restartMembers(first.getID())
			g.runFor(idleInterval)
			g.crashMember(down)
			g.observe = func(Message) bool { return true }
		},
	} {
		for index := range 3 {
			t.Run(fmt.Sprint(name, "/first=", index+1), func(t *testing.T) {
				g := startRecordingGroup(t)
				injectFaults(g, g.members[index], g.members[(index+1)%3], g.members[(index+2)%3])
				running := []*testMember{g.members[index], g.members[(index+1)%3]}
				g.requireNoError(g.checkCommit(running...))
				for _, m := range running {
					if m.core.IsFenced() || len(m.state.requests) < 2 || m.state.requests[0].payload != "command" {
						t.Errorf("member %d has is_fenced=%t and requests=%v, expected false and the first command",
							m.getID(), m.core.IsFenced(), m.state.requests)
					}
				}
			})
		}
	}
}

// commitWithout commits a command that lagging does not receive, although it answers questions.
func (g *testGroup) commitWithout(lagging *testMember) {
	id := lagging.getID()
	g.observe = func(message Message) bool { return message.Raft == nil || message.To != id && message.From != id }
	g.runFor(2 * time.Second)
	g.commitCommand()
	g.observe = func(Message) bool { return true }
}

func TestRecordKeepsAnOldDiskFromSkippingTheHolderOfACommit(t *testing.T) {
	for name, isLeaderRolledBack := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			rolledBack, followers := g.getRoles()
			holder, lagging := followers[0], followers[1]
			if !isLeaderRolledBack {
				rolledBack, holder = holder, rolledBack
			}
			oldDisk := g.copyDisk(rolledBack)
			g.commitWithout(lagging)
			g.crashMember(holder)
			rolledBack = g.startMember(rolledBack.getID(), oldDisk)
			g.runFor(3 * time.Second)
			g.expectAwaited(rolledBack, holder.getID())
			holder.isPaused = false
			g.runFor(3 * time.Second)
			g.expectServing(2, g.members...)
		})
	}
}

// The two others commit in a later term, which the replica's only peer then forgets with its disk and its record.
func TestReplicaWithARecordServesNothingFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	restarted, followers := g.getRoles()
	oldDisks := map[*testMember]vfs.FS{followers[0]: g.copyDisk(followers[0]), followers[1]: g.copyDisk(followers[1])}
	oldRecords := map[*testMember]VotingRecord{followers[0]: followers[0].record, followers[1]: followers[1].record}
	restarted.isPaused = true
	g.runFor(time.Second)
	const commandCount = 5
	for range commandCount {
		g.commitCommand()
	}
	holder, _ := g.getRoles()
	rolledBack := followers[0]
	if rolledBack == holder {
		rolledBack = followers[1]
	}
	holder.isPaused, rolledBack.record = true, oldRecords[rolledBack]
	g.observe = func(message Message) bool { return message.Raft == nil }
	g.startMember(rolledBack.getID(), oldDisks[rolledBack])
	restarted = g.startMember(restarted.getID(), restarted.disk)
	g.runFor(time.Second)
	if required, term := restarted.core.fence.requiredTerm, holder.core.hardState.GetTerm(); required != term {
		t.Fatalf("required_term=%d, expected the holder's term=%d", required, term)
	}

	g.members[rolledBack.getID()-1].isPaused, holder.isPaused, holder.inbox = true, false, nil
	g.observe, restarted.applyBytesPerStep = func(Message) bool { return true }, 10
	for deadline := g.now + longAbsence; restarted.core.IsFenced() && g.now < deadline; {
		g.runFor(testStep)
	}
	g.expectServing(1+commandCount, restarted)
}

// The member runs for a while with another /dev/shm, and then finds its former record and its former disk.
func TestOutdatedRecordSkipsNobody(t *testing.T) {
	g := startRecordingGroup(t)
	holder, followers := g.getRoles()
	moved, lagging := followers[0], followers[1]
	oldDisk, oldRecord := g.copyDisk(moved), moved.record
	g.rebootMembers(moved.getID())
	g.runFor(time.Second)
	g.commitWithout(lagging)
	g.crashMember(holder)
	g.members[moved.getID()-1].record = oldRecord
	moved = g.startMember(moved.getID(), oldDisk)
	g.runFor(3 * time.Second)
	g.expectAwaited(moved, holder.getID())
}

// An earlier release may run in such a group, and leaves the records of both members as they were.
func TestRecordsOfAnEarlierVersionSkipNobody(t *testing.T) {
	g := startGroup(t, Config{MaxVersion: machine.VersionVotingRecords - 1})
	g.crashMember(g.members[2])
	g.runFor(time.Second)
	g.restartMembers(1, 2)
	g.runFor(3 * time.Second)
	g.expectAwaited(g.members[0], 3)
}

func TestRecordsRevealARollbackWithoutAnyWitness(t *testing.T) {
	g := startRecordingGroup(t)
	disks := []vfs.FS{g.copyDisk(g.members[0]), g.copyDisk(g.members[1]), g.copyDisk(g.members[2])}
	leader, followers := g.getRoles()
	isConfirmed := false
	g.requireNoError(leader.core.Submit(g.getInstant(), Command{Done: func([]byte, error) { isConfirmed = true }}))
	for !isConfirmed {
		g.runFor(testStep)
	}
	followers[0].record, followers[1].record = VotingRecord{}, VotingRecord{}
	for index, disk := range disks {
		g.startMember(uint64(index+1), disk)
	}
	g.runFor(3 * time.Second)
	g.expectDataLoss("but the group has committed", g.members...)
}

func TestStartWithTwoDifferentClocksAwaitsTheThird(t *testing.T) {
	const outage = 3 * 24 * time.Hour
	g := startRecordingGroup(t)
	g.now += outage
	g.wallErrors[0], g.members[2].isPaused = -outage, true
	// Release 0.4.0 has recorded no steady clock.
	g.members[0].steadyOffset, g.members[1].steadyOffset = 0, 0
	g.restartMembers(1, 2)
	g.runFor(2 * time.Second)
	g.restartMembers(3)
	g.runFor(3 * time.Second)
	g.expectTimeError(time.Second)
}

// The leader's last entries reach only the memory of the member with the hung disk.
func TestUnwrittenEntriesOfAHungDiskBlockNoElection(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	hung, healthy := followers[0], followers[1]
	hung.isDiskStalled, leader.isDiskStalled = true, true
	g.cutLink(leader, healthy)
	g.runFor(idleInterval + 10*testStep)
	if healthy.core.last.coversLog(hung.core.last) {
		t.Fatalf("the member with the hung disk has last=%v, expected more than %v", hung.core.last, healthy.core.last)
	}
	g.observe = func(Message) bool { return true }
	g.rebootMembers(leader.getID())
	g.requireNoError(g.checkCommit(g.members[leader.getID()-1], healthy))
}
