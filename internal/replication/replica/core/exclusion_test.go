package core

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// excludeFollower logs the two entries with which release 0.4.0 excludes a replica, and pauses that replica.
func (g *testGroup) excludeFollower() (leader, included, excluded *testMember) {
	leader, followers := g.getRoles()
	included, excluded = followers[0], followers[1]
	excluded.isPaused = true
	set := selectMember(excluded.getID())
	for _, exclusion := range []Exclusion{{blocked: set}, {blocked: set, excluded: set}} {
		g.requireNoError(leader.core.raft.Propose(exclusion.encodeEntry()))
	}
	leader.core.drainRaft()
	for included.applier.GetPosition().Exclusion.excluded == 0 || leader.applier.GetPosition().Exclusion.excluded == 0 {
		// A leader that has yet to confirm its term proposes no readmission.
		leader.core.leadership.resumedAt = g.now + time.Hour
		g.runFor(testStep)
	}
	return leader, included, excluded
}

func TestStoredExclusionEnds(t *testing.T) {
	t.Parallel()
	for name, isInSnapshot := range map[string]bool{"log": false, "snapshot": true} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			leader, included, excluded := g.excludeFollower()
			for _, m := range []*testMember{leader, included} {
				if isInSnapshot {
					g.requireNoError(m.applier.BeginSnapshot()())
				}
				if !g.startMember(m.getID(), m.disk).core.IsBlocked(excluded.getID()) {
					t.Fatalf("member %d has not loaded the exclusion", m.getID())
				}
			}
			g.runFor(2 * time.Second)
			g.members[leader.getID()-1].isPaused, excluded.isPaused, excluded.inbox = true, false, nil
			g.requireNoError(g.checkCommit(g.members[included.getID()-1], excluded))
		})
	}
}

// A peer of release 0.4.0 skips an excluded replica for as long as its own log has the exclusion.
func TestExcludedReplicaIsSentNothingUntilTheOthersHaveReadmittedIt(t *testing.T) {
	t.Parallel()
	g := startGroup(t, Config{})
	leader, included, excluded := g.excludeFollower()
	leader.core.leadership.resumedAt = 0
	included.isPaused, excluded.isPaused, excluded.inbox = true, false, nil
	g.observe = func(message Message) bool {
		if message.To == excluded.getID() && (message.Raft.GetType() == raftpb.MsgApp || message.Raft.GetType() == raftpb.MsgPreVote) {
			t.Fatalf("the excluded replica is sent %s", message.Raft.GetType())
		}
		return true
	}
	g.runFor(longAbsence)
	g.observe, included.isPaused = func(Message) bool { return true }, false
	g.expectCommit(g.members...)
}

func TestStoredExclusionShortensNoSurvey(t *testing.T) {
	t.Parallel()
	g := startRecordingGroup(t)
	_, included, excluded := g.excludeFollower()
	g.rebootMembers(included.getID())
	g.runFor(2 * time.Second)
	g.expectAwaited(g.members[included.getID()-1], excluded.getID())
}
