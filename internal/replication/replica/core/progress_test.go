package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// isReady is the replica's part of a node's readiness.
func (g *testGroup) isReady(m *testMember) bool {
	status := m.core.GetStatus(g.getInstant())
	return !status.GetFenced() && status.GetLeaderId() != 0 && m.core.CheckProgress(g.getInstant()) == nil
}

// expectReadiness checks members before each step of duration.
func (g *testGroup) expectReadiness(expected bool, duration time.Duration, members ...*testMember) {
	g.t.Helper()
	for start := g.now; g.now < start+duration; g.runFor(testStep) {
		for _, m := range members {
			if g.isReady(m) != expected {
				g.t.Fatalf("member %d has is_ready=%t after %s, expected %t",
					m.getID(), !expected, g.now-start, expected)
			}
		}
	}
}

func TestHealthyMembersStayReady(t *testing.T) {
	for _, commitDelay := range []time.Duration{0, 250 * time.Millisecond, 5 * time.Second} {
		t.Run(commitDelay.String(), func(t *testing.T) {
			g := startGroup(t, Config{CommitDelay: commitDelay})
			g.runFor(3 * commitDelay)
			g.expectReadiness(true, 10*time.Second, g.members...)

			// A restart makes the leader start a new term, in which the other follower stays up to date.
			_, followers := g.getRoles()
			g.startMember(followers[0].getID(), followers[0].disk)
			for range 100 {
				g.runFor(100 * time.Millisecond)
				g.requireNoError(followers[1].core.CheckProgress(g.getInstant()))
			}
			g.runFor(2 * commitDelay)
			g.expectReadiness(true, time.Second, g.members...)
		})
	}
}

func TestMemberThatAppliesABacklogIsNotReady(t *testing.T) {
	g := startGroup(t, Config{})
	_, followers := g.getRoles()
	behind := g.startMember(followers[0].getID(), followers[0].disk)
	behind.isApplyStalled = true
	g.runFor(13 * time.Second)

	// The state machine applies entries only as fast as the idle leader logs them.
	for range 40 {
		tasks := behind.pending.Tasks[:1]
		behind.pending.Tasks = behind.pending.Tasks[1:]
		_, err := behind.applier.Run(tasks[0])
		g.requireNoError(err)
		behind.core.FinishTasks(g.getInstant(), tasks, behind.applier.GetPosition())
		g.expectReadiness(false, idleInterval, behind)
	}
	if behind.core.IsFenced() {
		t.Fatal("the member is still fenced, so its lag was not tested")
	}
	behind.isApplyStalled = false
	g.runFor(idleInterval)
	g.expectReadiness(true, time.Second, behind)
}

func TestMemberThatIsCutOffDuringAPauseIsNotReady(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 5 * time.Second} {
		for role, index := range map[string]int{"leader": 0, "follower": 1} {
			t.Run(role+" "+pause.String(), func(t *testing.T) {
				g := startGroup(t, Config{CommitDelay: 100 * time.Millisecond})
				leader, followers := g.getRoles()
				paused := []*testMember{leader, followers[0]}[index]
				paused.isPaused = true
				// What was sent until the cut waits in the member's sockets.
				g.runFor(400 * time.Millisecond)
				g.observe = func(message Message) bool {
					return message.From != paused.getID() && message.To != paused.getID()
				}
				g.runFor(pause)
				paused.isPaused = false
				g.expectReadiness(false, 3*time.Second, paused)

				g.observe = func(Message) bool { return true }
				g.runFor(time.Second)
				g.expectReadiness(true, time.Second, g.members...)
			})
		}
	}
}

func TestEmptyLogOfAFormerLeaderDoesNotMakeAMemberReady(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	behind := followers[0]
	behind.isPaused = true
	g.runFor(time.Second)
	// The wiped leader learns the term from its survey, and the member that is behind still takes it for the leader.
	g.startMember(leader.getID(), vfs.NewMem())
	behind.isPaused = false
	g.observe = func(message Message) bool { return message.Raft == nil }
	g.expectReadiness(false, time.Second, behind)
}
