package core

import (
	"testing"
	"time"
)

// sendSteadily submits a command in each batch window.
func (g *testGroup) sendSteadily(leader *testMember, duration time.Duration) {
	for end := g.now + duration; g.now < end; g.runFor(testBatchWindow) {
		g.requireNoError(g.submitCommand(leader, nil, false))
	}
}

// pauseLeader reports whether another member became the leader during the pause.
func (g *testGroup) pauseLeader(leader *testMember, duration time.Duration) (isReplaced bool) {
	leader.isPaused = true
	g.runFor(duration)
	leader.isPaused = false
	for _, m := range g.members {
		_, isLeading := m.core.GetLeadership()
		isReplaced = isReplaced || isLeading && m != leader
	}
	return isReplaced
}

func TestSilenceTimeoutFollowsRecentDelays(t *testing.T) {
	const shortestFailover = testElectionTimeout/2 + 3*campaignStagger
	testCases := []struct {
		name             string
		earlierPause     time.Duration
		steadyTime       time.Duration
		pause            time.Duration
		expectedReplaced bool
	}{
		{name: "regular leader", pause: shortestFailover, expectedReplaced: true},
		{name: "short pause of a regular leader", pause: 280 * time.Millisecond},
		{
			name: "recent delay", earlierPause: 280 * time.Millisecond, steadyTime: time.Second,
			pause: 520 * time.Millisecond,
		},
		{
			name: "forgotten delay", earlierPause: 280 * time.Millisecond, steadyTime: 15 * time.Second,
			pause: shortestFailover, expectedReplaced: true,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			g := startGroup(t, Config{})
			leader, _ := g.getRoles()
			g.sendSteadily(leader, 6*time.Second)
			if g.pauseLeader(leader, testCase.earlierPause) {
				t.Fatalf("earlier_pause=%s replaced the leader", testCase.earlierPause)
			}
			g.sendSteadily(leader, testCase.steadyTime)
			if isReplaced := g.pauseLeader(leader, testCase.pause); isReplaced != testCase.expectedReplaced {
				t.Errorf("is_replaced=%t after pause=%s, expected %t", isReplaced, testCase.pause, !isReplaced)
			}
		})
	}
}

func TestEndOfTrafficCausesNoCampaign(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	g.sendSteadily(leader, 20*time.Second)
	g.observe = func(message Message) bool {
		if message.Raft != nil && message.Raft.GetTerm() > leader.core.hardState.GetTerm() {
			t.Fatalf("member %d sent %s", message.From, message.Raft.GetType())
		}
		return true
	}
	g.runFor(2 * time.Second)
}

func TestRestartedFollowerThatReplaysDoesNotSucceedTheLeader(t *testing.T) {
	for restartedIndex := range 2 {
		g := startGroup(t, Config{})
		leader, followers := g.getRoles()
		g.offerLoad(leader, time.Second)
		restarted := g.startMember(followers[restartedIndex].getID(), followers[restartedIndex].disk)
		restarted.applyBytesPerStep = loadBytesPerStep / 4
		g.offerLoad(leader, time.Second)
		g.runFor(2 * testBatchWindow)
		leader.isPaused = true
		g.runFor(testElectionTimeout)
		if !restarted.core.IsFenced() {
			t.Fatal("the restarted member has caught up, expected it to be replaying")
		}
		if successor, _ := g.getRoles(); successor == restarted {
			t.Errorf("member %d leads, although it is replaying", successor.getID())
		}
	}
}
