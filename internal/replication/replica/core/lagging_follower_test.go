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

func TestVerySlowFollowerKeepsUp(t *testing.T) {
	g, leader, followers := startGroupWithSlowFollower(t, 2.0/5)
	g.transfersSnapshots = true
	slow := followers[0]
	if share := g.offerLoad(leader, 12*time.Second); share > 0 {
		t.Errorf("the leader has refused_share=%.2f, expected 0", share)
	}
	for range 50 {
		g.requireNoError(slow.core.CheckProgress(g.getInstant()))
		g.offerLoad(leader, 100*time.Millisecond)
	}
}

func TestFollowerThatSkipsItsBacklogKeepsItsLog(t *testing.T) {
	g, leader, followers := startGroupWithSlowFollower(t, 2.0/5)
	g.transfersSnapshots = true
	slow := followers[0]
	for deadline := g.now + 10*time.Second; slow.store.GetSnapshotMetadata() == nil; g.offerLoad(leader, testBatchWindow) {
		if g.now > deadline {
			t.Fatal("the follower has installed no snapshot")
		}
	}
	if firstIndex, _ := slow.store.Log.FirstIndex(); firstIndex != 1 {
		t.Errorf("the follower has first_index=%d, expected 1", firstIndex)
	}
	if retained := slow.core.getRetainedLog(); retained.index <= slow.store.GetSnapshotMetadata().GetIndex() {
		t.Errorf("the follower has retained_index=%d, expected one after its snapshot", retained.index)
	}
	restarted := g.startMember(slow.getID(), slow.disk)
	g.runFor(2 * time.Second)
	if actual, expected := restarted.applier.GetPosition().Digest, leader.applier.GetPosition().Digest; restarted.core.IsFenced() || actual != expected {
		t.Errorf("is_fenced=%t and digest=%x after a restart, expected false and %x", restarted.core.IsFenced(), actual, expected)
	}
}

func TestNoSnapshotIsSentIfItCannotHelp(t *testing.T) {
	for name, injectFault := range map[string]func(leader *testMember, followers []*testMember){
		"larger than the backlog": func(leader *testMember, _ []*testMember) { leader.state.stateBytes = 32 << 20 },
		"follower in each quorum": func(_ *testMember, followers []*testMember) { followers[1].isPaused = true },
		"hung follower":           func(_ *testMember, followers []*testMember) { followers[0].isApplyStalled = true },
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, followers := startGroupWithSlowFollower(t, 2.0/5)
			g.transfersSnapshots = true
			injectFault(leader, followers)
			g.runFor(unfencedQuestionInterval)
			g.offerLoad(leader, 6*time.Second)
			if metadata := followers[0].store.GetSnapshotMetadata(); metadata != nil {
				t.Errorf("the follower has a snapshot at index=%d, expected none", metadata.GetIndex())
			}
		})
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
