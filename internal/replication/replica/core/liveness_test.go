package core

import (
	"testing"
	"time"
)

// cutLink loses the messages between left and right, in both directions.
func (g *testGroup) cutLink(left, right *testMember) {
	g.observe = func(message Message) bool {
		return newMemberSet([]uint64{message.From, message.To}) != newMemberSet([]uint64{left.getID(), right.getID()})
	}
}

// expectCommit requires that members elect a leader, and that each applies a new command.
func (g *testGroup) expectCommit(members ...*testMember) {
	g.t.Helper()
	g.runFor(4 * time.Second)
	g.commitCommand()
	g.expectServing(1, members...)
}

func TestStreamResetWhileAnotherMemberIsSilentKeepsTheQuorum(t *testing.T) {
	for resetAfter := -400 * time.Millisecond; resetAfter < time.Second; resetAfter += 100 * time.Millisecond {
		t.Run(resetAfter.String(), func(t *testing.T) {
			g := startGroup(t, Config{})
			leader, followers := g.getRoles()
			healthy, silent := followers[0], followers[1]
			silent.isPaused = resetAfter >= 0
			g.runFor(resetAfter)
			g.crashMember(healthy)
			g.runFor(min(-resetAfter, 150*time.Millisecond))
			silent.isPaused = true
			g.runFor(50 * time.Millisecond)
			healthy.isPaused = false
			g.expectCommit(leader, healthy)
		})
	}
}

func TestFollowersOutliveALeaderThatCouldNotReachOneOfThem(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	g.cutLink(leader, followers[0])
	leader.core.ReportDisconnect(g.getInstant(), followers[0].getID())
	g.runFor(2 * exclusionTimeouts * testElectionTimeout)
	leader.isPaused = true
	g.expectCommit(followers...)
}

func TestMemberIsNotSuspendedUnlessTheOthersCanCommit(t *testing.T) {
	testCases := map[string]func(m *testMember){
		"paused":       func(m *testMember) { m.isPaused = true },
		"stalled disk": func(m *testMember) { m.isDiskStalled = true },
	}
	for name, failMember := range testCases {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			leader, followers := g.getRoles()
			followers[0].isPaused = true
			g.runFor(exclusionTimeouts*testElectionTimeout - 300*time.Millisecond)
			failMember(followers[1])
			g.runFor(2 * time.Second)
			followers[0].isPaused = false
			g.expectCommit(leader, followers[0])
		})
	}
}

func TestFollowerCatchesUpAfterAFullWindowOfAppendsIsLost(t *testing.T) {
	testCases := []struct {
		name  string
		pause time.Duration
	}{
		{name: "withheld from an excluded member", pause: 4 * time.Second},
		{name: "lost in the network"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			g := startGroup(t, Config{})
			leader, followers := g.getRoles()
			behind := followers[0]
			behind.isPaused = true
			g.runFor(testCase.pause)
			const commandCount = maxInflightBytes/maxBatchBytes + 4
			for range commandCount {
				g.requireNoError(g.submitCommand(leader, make([]byte, maxBatchBytes), true))
				g.runFor(20 * time.Millisecond)
			}
			behind.isPaused, behind.inbox = false, nil
			// Each step commits an entry, so each empty append has a new commit index.
			const steadyCount = 100
			for range steadyCount {
				g.requireNoError(g.submitCommand(leader, nil, true))
				g.runFor(testBatchWindow)
			}
			if count := len(behind.state.requests); count < commandCount {
				t.Fatalf("the follower has applied %d requests, expected at least %d", count, commandCount)
			}
			g.runFor(time.Second)
			g.expectServing(commandCount+steadyCount, g.members...)
		})
	}
}
