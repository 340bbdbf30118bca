package core

import (
	"testing"
	"time"
)

func TestFollowerEndsTheCommitDelayOnlyForWhatItsLeaderHasApplied(t *testing.T) {
	t.Parallel()
	const commitDelay = time.Second
	g := startGroup(t, Config{CommitDelay: commitDelay})
	g.runFor(3 * commitDelay)
	leader, followers := g.getRoles()
	informed, other := followers[0], followers[1]
	// The followers' delay starts late, when the entry reaches them.
	g.observe = func(Message) bool { return false }
	g.requireNoError(g.submitCommand(leader, []byte("first"), false))
	g.runFor(idleInterval)
	g.observe = func(Message) bool { return true }
	g.requireNoError(g.submitCommand(leader, []byte("second"), false))
	for len(leader.state.requests) == 0 {
		g.runFor(testStep)
	}
	informed.core.ObserveLeaderApplied(leader.core.applied.Term, leader.core.applied.Index)
	g.runFor(2 * testStep)
	if len(informed.state.requests) != 1 || len(other.state.requests) != 0 {
		t.Errorf("request_count=%d on the informed follower and %d on the other, expected 1 and 0",
			len(informed.state.requests), len(other.state.requests))
	}
}
