package core

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestMemberWithAHungDiskIsNotReady(t *testing.T) {
	g := startGroup(t, Config{})
	_, followers := g.getRoles()
	followers[0].isDiskStalled = true
	g.runFor(maxWriteStall + idleInterval + 10*testStep)
	g.expectReadiness(false, time.Second, followers[0])
	followers[0].isDiskStalled = false
	g.runFor(idleInterval)
	g.expectReadiness(true, time.Second, followers[0])
}

// Clients follow the claim of the highest term, so a term that the others may never hear of must not be claimed.
func TestLeaderThatIsPausedInItsReelectionClaimsNoTermOfItsSuccessor(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	g.restartMembers(followers[0].getID())
	for leader.core.leadership.reelectionExpiresAt == 0 {
		g.runFor(testStep)
	}
	leader.isPaused = true
	g.runFor(3 * time.Second)
	successor, _ := g.getRoles()
	pausedTerm, isLeading := leader.core.GetLeadership()
	if term, _ := successor.core.GetLeadership(); isLeading && pausedTerm >= term {
		t.Errorf("the paused member claims term=%d, expected less than its successor's term=%d", pausedTerm, term)
	}
}

func TestCandidateAwaitsTheVoteOfASlowFollower(t *testing.T) {
	// The first vote request is sent before requestAge.
	const writeDuration, requestAge = 400 * time.Millisecond, 450 * time.Millisecond
	for name, isLost := range map[string]func(message Message, slowID uint64, age time.Duration) bool{
		"without its pre-votes": func(message Message, slowID uint64, _ time.Duration) bool {
			return message.From == slowID && message.Raft.GetType() == raftpb.MsgPreVote
		},
		"with its later pre-votes": func(message Message, slowID uint64, age time.Duration) bool {
			return message.From == slowID && message.Raft.GetType() == raftpb.MsgPreVote && age < requestAge
		},
		"after a lost request": func(message Message, slowID uint64, age time.Duration) bool {
			return message.From == slowID && message.Raft.GetType() == raftpb.MsgPreVote ||
				message.Raft.GetType() == raftpb.MsgVote && age < requestAge
		},
	} {
		g := startGroup(t, Config{})
		leader, followers := g.getRoles()
		oldTerm, _ := leader.core.GetLeadership()
		slow, crashedAt := followers[0], g.now
		g.observe = func(message Message) bool { return !isLost(message, slow.getID(), g.now-crashedAt) }
		g.crashMember(leader)
		for range 20 {
			slow.isDiskStalled = true
			g.runFor(writeDuration - testStep)
			slow.isDiskStalled = false
			g.runFor(testStep)
		}
		successor, _ := g.getRoles()
		if term, _ := successor.core.GetLeadership(); term != oldTerm+1 {
			t.Errorf("%s: the only candidate has needed term_count=%d, expected 1", name, term-oldTerm)
		}
	}
}

func TestCandidateRepeatsNoVoteRequestBeforeItsTermIsDurable(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	g.observe = func(message Message) bool {
		sender := g.members[message.From-1]
		if sender.isDiskStalled && message.Raft.GetType() == raftpb.MsgVote {
			t.Errorf("member_id=%d has requested a vote for term=%d, expected no request before its write", message.From, message.Raft.GetTerm())
		}
		if message.Raft.GetType() == raftpb.MsgPreVoteResp {
			followers[0].isDiskStalled = true
		}
		return sender != followers[1] || message.Raft.GetType() != raftpb.MsgPreVote
	}
	g.crashMember(leader)
	g.runFor(time.Second)
	if state := followers[0].core.state.RaftState; state != raft.StateCandidate {
		t.Errorf("state=%s, expected a candidate", state)
	}
}
