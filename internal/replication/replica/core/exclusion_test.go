package core

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
)

func (m *testMember) getID() uint64 { return m.core.config.MemberID }

// crashMember stops m, and ends its streams.
func (g *testGroup) crashMember(m *testMember) {
	m.isPaused = true
	g.runFor(2 * testStep)
	for _, other := range g.members {
		other.core.ReportDisconnect(g.getInstant(), m.getID())
	}
}

// commitCommand submits one command to the leader, and waits for its commit.
func (g *testGroup) commitCommand() {
	g.t.Helper()
	leader, _ := g.getRoles()
	g.requireNoError(g.submitCommand(leader, []byte("command"), false))
	g.runFor(time.Second)
}

// expectServing requires that each member is unfenced and has applied requestCount requests.
func (g *testGroup) expectServing(requestCount int, members ...*testMember) {
	g.t.Helper()
	for _, m := range members {
		if m.core.IsFenced() || len(m.state.requests) != requestCount {
			g.t.Fatalf("member %d has is_fenced=%t and %d requests, expected false and %d",
				m.getID(), m.core.IsFenced(), len(m.state.requests), requestCount)
		}
	}
}

func (g *testGroup) expectAwaited(m *testMember, expectedID uint64) {
	g.t.Helper()
	if ids := m.core.GetStatus(g.getInstant()).GetAwaitedMemberIds(); !slices.Equal(ids, []uint64{expectedID}) {
		g.t.Fatalf("member %d awaits members %v, expected [%d]", m.getID(), ids, expectedID)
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
				g.runFor(exclusionTimeouts * testElectionTimeout)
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
			for _, m := range running {
				if !m.core.IsBlocked(down.getID()) {
					t.Fatalf("member %d has readmitted member %d, which is down", m.getID(), down.getID())
				}
			}

			// The member that returns is readmitted, and completes a quorum with either of the others.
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

// The stale member has the exclusion, and is cut off at each step of the readmission. If the others then commit without
// it, it must not let a wiped member skip the one that holds the commit.
func TestOutdatedExclusionDoesNotShortenASurvey(t *testing.T) {
	commitCount := 0
	for cutAfter := time.Duration(0); cutAfter < 40*testStep; cutAfter += testStep {
		g := startGroup(t, Config{})
		leader, followers := g.getRoles()
		returning, stale := followers[0], followers[1]
		g.crashMember(returning)
		g.runFor(2 * time.Second)
		returning.isPaused, returning.inbox = false, nil
		g.runFor(cutAfter)
		stale.isPaused = true
		g.requireNoError(leader.core.Submit(g.getInstant(), Command{Done: func([]byte, error) {}}))
		g.runFor(500 * time.Millisecond)
		if len(leader.state.requests) == 0 {
			continue
		}
		commitCount++
		returning.isPaused, stale.isPaused, stale.inbox = true, false, nil
		wiped := g.startMember(leader.getID(), vfs.NewMem())
		g.runFor(2 * time.Second)
		g.expectAwaited(wiped, returning.getID())
	}
	if commitCount == 0 {
		t.Error("no run committed without the stale member")
	}
}

// One fenced member's log may be a rollback to the time of an exclusion that has ended.
func TestOneFencedLogDoesNotShortenASurvey(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	g.crashMember(followers[0])
	g.runFor(time.Second)
	restarted, wiped := g.startMember(leader.getID(), leader.disk), g.startMember(followers[1].getID(), vfs.NewMem())
	g.runFor(2 * time.Second)
	g.expectAwaited(restarted, followers[0].getID())
	g.expectAwaited(wiped, followers[0].getID())
}

func TestExclusionSurvivesASnapshot(t *testing.T) {
	g := startGroup(t, Config{MaxVersion: machine.VersionVotingRecords})
	leader, followers := g.getRoles()
	g.crashMember(followers[0])
	g.runFor(time.Second)
	var restarted []*testMember
	for _, m := range []*testMember{leader, followers[1]} {
		g.requireNoError(m.applier.BeginSnapshot()())
		restarted = append(restarted, g.startMember(m.getID(), m.disk))
	}
	g.runFor(time.Second)
	g.commitCommand()
	g.expectServing(1, restarted...)
}

func TestWrongClockIsOutvotedAfterARestartWithoutAPeer(t *testing.T) {
	g := startGroup(t, Config{})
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

func (m *recordingMachine) Restore(io.Reader) error { return nil }
