package core

import (
	"testing"
	"time"
)

// startGroupWithSlowFollower returns a group whose first follower applies share of the offered load.
func startGroupWithSlowFollower(t *testing.T, share float64) (g *testGroup, leader *testMember, followers []*testMember) {
	t.Helper()
	g = startGroup(t, Config{CommitDelay: 20 * time.Millisecond})
	leader, followers = g.getRoles()
	followers[0].applyBytesPerStep = int(share * loadBytesPerStep)
	return g, leader, followers
}

func TestMajorityKeepsItsRateBesideASlowFollower(t *testing.T) {
	g, leader, followers := startGroupWithSlowFollower(t, 2.0/3)
	if share := g.offerLoad(leader, 10*time.Second); share > 0 {
		t.Errorf("the leader has refused_share=%.2f, expected 0", share)
	}
	g.crashMember(followers[1])
	if share := g.offerLoad(leader, 5*time.Second); share > 0 {
		t.Errorf("the leader has refused_share=%.2f without the other follower, expected 0", share)
	}
}

// The installation of a snapshot blocks the follower's log writes, and therefore its votes and acknowledgements.
func TestVerySlowFollowerReceivesNoSnapshotAndThrottlesNothing(t *testing.T) {
	g, leader, followers := startGroupWithSlowFollower(t, 2.0/5)
	g.transfersSnapshots = true
	for range 12 {
		if share := g.offerLoad(leader, time.Second); share > 0 {
			t.Errorf("the leader has refused_share=%.2f, expected 0", share)
		}
		g.requireNoError(leader.applier.BeginSnapshot()())
	}
	if metadata := followers[0].store.GetSnapshotMetadata(); metadata != nil {
		t.Errorf("the follower has a snapshot at index=%d, expected none", metadata.GetIndex())
	}
}

// The other follower cannot win the election, because it lacks the last entries.
func TestLaggingFollowerWithTheLongestLogPassesTheLeadershipOn(t *testing.T) {
	const failoverLimit = 250 * time.Millisecond
	g, leader, followers := startGroupWithSlowFollower(t, 2.0/3)
	g.offerLoad(leader, 10*time.Second)
	g.observe = func(message Message) bool {
		return message.From != leader.getID() || message.To != followers[1].getID()
	}
	g.offerLoad(leader, 5*testBatchWindow)
	g.crashMember(leader)
	g.runFor(failoverLimit)
	if !followers[1].core.leadership.isReady {
		t.Errorf("the follower without a backlog does not serve %s after the crash", failoverLimit)
	}
}

func TestStoppingLeaderChoosesTheFollowerWithoutABacklog(t *testing.T) {
	for slowIndex := range 2 {
		g := startGroup(t, Config{})
		leader, followers := g.getRoles()
		followers[slowIndex].applyBytesPerStep = loadBytesPerStep / 2
		g.offerLoad(leader, 5*time.Second)
		g.runFor(testBatchWindow)
		leader.core.Resign(g.getInstant())
		g.runFor(testBatchWindow)
		if !g.hasLeaderAmong(followers[1-slowIndex:][:1]) {
			t.Errorf("with slow_index=%d, the other follower does not lead", slowIndex)
		}
	}
}

func TestStallOfTheOnlyFollowerLeavesTheLeadershipWithoutABacklog(t *testing.T) {
	g, leader, followers := startGroupWithSlowFollower(t, 2.0/5)
	g.offerLoad(leader, 10*time.Second)
	g.crashMember(leader)
	g.runFor(1500 * time.Millisecond)
	successor := followers[1]
	term, _ := successor.core.GetLeadership()
	g.observe = func(message Message) bool { return message.From != followers[0].getID() }
	g.runFor(testElectionTimeout + 2*campaignStagger)
	g.observe = func(Message) bool { return true }
	g.runFor(testElectionTimeout)
	if actual, isLeading := successor.core.GetLeadership(); actual != term || !isLeading {
		t.Errorf("term=%d and is_leading=%t after the stall, expected the leadership of term=%d", actual, isLeading, term)
	}
}

// The restarted follower stays fenced until an entry is proposed, and the lagging leader can propose none.
func TestLaggingLeaderPassesTheLeadershipToARestartedFollower(t *testing.T) {
	g := startRecordingGroup(t)
	leader, followers := g.getRoles()
	slow, restarted := followers[0], followers[1]
	slow.applyBytesPerStep = loadBytesPerStep / 10
	g.offerLoad(leader, 5*time.Second)
	g.crashMember(restarted)
	g.offerLoad(leader, 5*testBatchWindow)
	g.crashMember(leader)
	restarted = g.startMember(restarted.getID(), restarted.disk)
	g.runFor(3 * time.Second)
	if !restarted.core.leadership.isReady || restarted.core.IsFenced() {
		t.Errorf("status={%v} 3 s after the restart, expected an unfenced leader", restarted.core.GetStatus(g.getInstant()))
	}
}
