package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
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

// isolateMembers loses the messages between isolated and the other replicas.
func (g *testGroup) isolateMembers(isolated ...*testMember) {
	var side memberSet
	for _, m := range isolated {
		side |= selectMember(m.getID())
	}
	g.observe = func(message Message) bool { return side.hasMember(message.From) == side.hasMember(message.To) }
}

func TestMovingPartitionStopsNoMajority(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{3, 5} {
		for _, restartsProcess := range []bool{false, true} {
			t.Run(fmt.Sprintf("member_count=%d/restarts_process=%t", memberCount, restartsProcess), func(t *testing.T) {
				g := startGroup(t, Config{MemberCount: memberCount, MaxVersion: machine.VersionTermIDs})
				g.runFor(time.Second)
				for turn := range memberCount + 1 {
					order := slices.Concat(g.members[turn%memberCount:], g.members[:turn%memberCount])
					isolated, connected := order[:memberCount/2], order[memberCount/2:]
					g.isolateMembers(isolated...)
					if last := len(connected) - 1; restartsProcess {
						connected[last] = g.startMember(connected[last].getID(), connected[last].disk)
					}
					g.requireNoError(g.checkCommit(connected...))
					g.runFor(4 * time.Second)
				}
			})
		}
	}
}

func TestFollowersOutliveALeaderThatCouldNotReachOneOfThem(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	g.cutLink(leader, followers[0])
	leader.core.ReportDisconnect(g.getInstant(), followers[0].getID())
	g.runFor(longAbsence)
	leader.isPaused = true
	g.expectCommit(followers...)
}

func TestReturningReplicaReplacesOneThatHasFailed(t *testing.T) {
	testCases := map[string]func(m *testMember){
		"paused":       func(m *testMember) { m.isPaused = true },
		"stalled disk": func(m *testMember) { m.isDiskStalled = true },
	}
	for name, failMember := range testCases {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			leader, followers := g.getRoles()
			followers[0].isPaused = true
			g.runFor(longAbsence)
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
		{name: "after a long pause", pause: 4 * time.Second},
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

func TestGroupSurvivesRestartsWhileAMemberIsDown(t *testing.T) {
	testCases := []struct {
		name string
		// The indexes select from the leader, which is first, and the followers.
		downIndex         int
		restartedIndexes  []int
		isSilent, isWiped bool
	}{
		{name: "follower", downIndex: 2, restartedIndexes: []int{1}},
		{name: "leader", downIndex: 2, restartedIndexes: []int{0}},
		{name: "leader is down", downIndex: 0, restartedIndexes: []int{1}},
		{name: "wiped leader", downIndex: 2, restartedIndexes: []int{0}, isWiped: true},
		{name: "both", downIndex: 2, restartedIndexes: []int{0, 1}},
		{name: "streams do not end", downIndex: 2, restartedIndexes: []int{1}, isSilent: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			g := startGroup(t, Config{MaxVersion: machine.VersionVotingRecords})
			leader, followers := g.getRoles()
			members := append([]*testMember{leader}, followers...)
			down := members[testCase.downIndex]
			if testCase.isSilent {
				down.isPaused = true
				g.runFor(longAbsence)
			} else {
				g.crashMember(down)
			}
			g.runFor(200 * time.Millisecond)
			g.commitCommand()

			for _, index := range testCase.restartedIndexes {
				disk := members[index].disk
				if testCase.isWiped {
					disk = vfs.NewMem()
				}
				members[index] = g.startMember(members[index].getID(), disk)
			}
			g.runFor(time.Second)
			g.commitCommand()
			running := slices.Delete(members, testCase.downIndex, testCase.downIndex+1)
			g.expectServing(2, running...)

			// The member that returns completes a quorum with either of the others.
			g.startMember(down.getID(), down.disk)
			g.runFor(time.Second)
			g.expectServing(2, g.members...)
			g.members[down.getID()%3].isPaused = true
			g.runFor(2 * time.Second)
			g.commitCommand()
			g.expectServing(3, g.members[down.getID()-1])
		})
	}
}

func TestWrongClockIsOutvotedAfterARestartWithoutAPeer(t *testing.T) {
	g := startGroup(t, Config{MaxVersion: machine.VersionVotingRecords})
	leader, followers := g.getRoles()
	g.crashMember(followers[0])
	g.runFor(time.Second)
	restarted := g.startMember(leader.getID(), leader.disk)
	g.runFor(time.Second)
	behind := Instant{Monotonic: g.now, Wall: testEpoch + g.now - time.Hour}
	if errorMS := restarted.core.GetTimeMS(behind) - (testEpoch + g.now).Milliseconds(); errorMS < -5 || errorMS > 0 {
		t.Errorf("error of the group's clock = %d ms, expected -5 to 0", errorMS)
	}
}

// The members of a new group stay fenced until its leader has logged an entry with a time.
func TestNewGroupStartsAfterAPauseOfItsFirstLeader(t *testing.T) {
	g := startGroup(t, Config{})
	for _, m := range g.members {
		m.record = VotingRecord{}
		g.startMember(m.getID(), vfs.NewMem())
	}
	for !slices.ContainsFunc(g.members, func(m *testMember) bool { return m.core.leadership.isLeading }) {
		g.runFor(testStep)
	}
	g.now += 2 * testElectionTimeout
	g.runFor(3 * time.Second)
	g.expectServing(0, g.members...)
}
