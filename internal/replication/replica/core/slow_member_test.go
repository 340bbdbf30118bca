package core

import (
	"testing"
	"time"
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
