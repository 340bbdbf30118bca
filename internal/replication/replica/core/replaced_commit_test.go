package core

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage"
)

// startGroupAfterAcceptedLoss returns a group that has continued from empty logs, and a disk of member 1 from before
// the loss, whose commit index exceeds the group's last index.
func startGroupAfterAcceptedLoss(t *testing.T) (g *testGroup, oldDisk vfs.FS) {
	g = startGroup(t, Config{})
	g.runFor(30 * time.Second)
	oldDisk = g.copyDisk(g.members[0])
	g.config.HasServedBefore, g.allowsFailures = true, true
	for _, m := range g.members {
		g.startMember(m.getID(), vfs.NewMem())
	}
	g.runFor(3 * time.Second)
	for _, m := range g.members {
		m.core.AcceptDataLoss(g.getInstant())
	}
	g.runFor(2 * time.Second)
	g.commitCommand()
	return g, oldDisk
}

func isAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() != 0
}

// rejectAcknowledgements fails the test if m acknowledges an entry.
func (g *testGroup) rejectAcknowledgements(m *testMember) {
	g.observe = func(message Message) bool {
		if message.From == m.getID() && isAcknowledgement(message.Raft) {
			g.t.Fatalf("member %d acknowledges index=%d of a replaced log", m.getID(), message.Raft.GetIndex())
		}
		return true
	}
}

func (g *testGroup) expectCorruption(m *testMember) {
	g.t.Helper()
	if !errors.Is(m.err, storage.ErrCorrupt) {
		g.t.Errorf("member %d has stopped with %v, expected ErrCorrupt", m.getID(), m.err)
	}
}

// expectNoCommit isolates the leader from every member, and fails the test if it confirms a command.
func (g *testGroup) expectNoCommit(leader *testMember) {
	g.observe = func(Message) bool { return false }
	g.requireNoError(leader.core.Submit(g.getInstant(), Command{Done: func(_ []byte, err error) {
		if err == nil {
			g.t.Error("an isolated leader has confirmed a command")
		}
	}}))
	g.runFor(time.Second)
}

func TestReplayingMemberAcknowledgesNoReplacedCommit(t *testing.T) {
	g, oldDisk := startGroupAfterAcceptedLoss(t)
	returned := g.startMember(1, oldDisk)
	returned.isApplyStalled = true
	g.rejectAcknowledgements(returned)
	g.runFor(2 * time.Second)
	g.expectCorruption(returned)
	leader, _ := g.getRoles()
	g.expectNoCommit(leader)
}

func TestLeaderDropsAnAcknowledgementBeyondItsLog(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	senderID := followers[0].getID()
	leader.core.Receive(g.getInstant(), Message{From: senderID, To: leader.getID(), Raft: &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(senderID), Term: new(leader.core.hardState.GetTerm()),
		Index: new(leader.core.last.index + 100),
	}})
	g.expectNoCommit(leader)
}

func TestSnapshotRevealsADiskFromBeforeAnAcceptedLoss(t *testing.T) {
	g, oldDisk := startGroupAfterAcceptedLoss(t)
	returned := g.startMember(1, oldDisk)
	g.observe = func(message Message) bool { return message.To != 1 || message.Raft.GetType() != raftpb.MsgApp }
	g.runFor(time.Second)
	leader, _ := g.getRoles()
	g.requireNoError(leader.applier.BeginSnapshot()())
	var exported bytes.Buffer
	g.requireNoError(leader.store.ExportSnapshot(&exported))
	staged, err := returned.store.ImportSnapshot(&exported)
	g.requireNoError(err)
	defer staged.Discard()

	g.rejectAcknowledgements(returned)
	g.requireNoError(returned.err)
	returned.core.ReceiveSnapshot(g.getInstant(), leader.getID(), leader.core.hardState.GetTerm(), staged)
	g.runFor(testStep)
	g.expectCorruption(returned)
}

// The member has committed term=5 at index=2, and knows it from term=7. Nothing is durable or applied.
func TestMemberComparesEachLeadersLogWithItsCommit(t *testing.T) {
	for name, testCase := range map[string]struct {
		leaderTerm, previousIndex, previousTerm uint64
		entryTerms                              []uint64
		isReplaced                              bool
	}{
		"same entries":                  {8, 1, 5, []uint64{5, 8}, false},
		"same entries below the commit": {8, 0, 0, []uint64{5}, false},
		"later term above the commit":   {8, 3, 8, nil, false},
		"deposed leader":                {6, 1, 5, []uint64{6}, false},
		"later term below the commit":   {8, 0, 0, []uint64{8}, true},
		"later term at the commit":      {8, 1, 5, []uint64{8, 8}, true},
		"later term in an empty append": {8, 2, 8, nil, true},
		"earlier term above the commit": {8, 3, 4, []uint64{8}, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			_, followers := g.getRoles()
			c := followers[0].core
			base := c.last
			if base.term >= 4 {
				t.Fatalf("last_term=%d, expected less than 4", base.term)
			}
			sendAppend := func(leaderTerm, previousIndex, previousTerm uint64, entryTerms ...uint64) error {
				message := &raftpb.Message{
					Type: raftpb.MsgApp.Enum(), From: new(followers[1].getID()), Term: new(leaderTerm),
					Index: new(base.index + previousIndex), LogTerm: new(max(previousTerm, base.term)),
					Commit: new(base.index + 2),
				}
				for offset, term := range entryTerms {
					message.Entries = append(message.Entries,
						&raftpb.Entry{Index: new(message.GetIndex() + uint64(offset) + 1), Term: new(term)})
				}
				c.Receive(g.getInstant(), Message{From: message.GetFrom(), Raft: message})
				_, err := c.Advance(g.getInstant())
				return err
			}
			g.requireNoError(sendAppend(7, 0, 0, 5, 5, 7))
			err := sendAppend(testCase.leaderTerm, testCase.previousIndex, testCase.previousTerm, testCase.entryTerms...)
			if errors.Is(err, storage.ErrCorrupt) != testCase.isReplaced {
				t.Errorf("error = %v, expected is_replaced=%t", err, testCase.isReplaced)
			}
		})
	}
}

// The follower knows that the command has committed, but has it only in memory when both holders are rolled back.
func TestSurveyRequiresACommitThatIsOnlyInMemory(t *testing.T) {
	g := startRecordingGroup(t)
	leader, followers := g.getRoles()
	stalled, holders := followers[0], []*testMember{leader, followers[1]}
	stalled.isDiskStalled = true
	g.runFor(idleInterval)
	disks := []vfs.FS{g.copyDisk(holders[0]), g.copyDisk(holders[1])}
	g.commitCommand()
	g.expectServing(2, leader)
	for index, m := range holders {
		m.record = VotingRecord{}
		g.startMember(m.getID(), disks[index])
	}
	g.runFor(2 * time.Second)
	stalled.isDiskStalled = false
	g.runFor(5 * time.Second)
	g.expectServing(2, g.members...)
}
