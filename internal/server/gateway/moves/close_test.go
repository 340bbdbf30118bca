package moves

import (
	"testing"
	"time"
)

// With many gateways and a shard that is down, each may wait long for every turn.
func TestRareTurnsAddUpToAStall(t *testing.T) {
	t.Parallel()
	now := time.Now()
	mover := &closeMover{idleSince: now, attemptedAt: now}
	for turn := range int(maxCloseStall / maxRoundGap) {
		if idle := now.Sub(mover.idleSince); idle >= maxCloseStall {
			t.Fatalf("turn %d has idle=%s, expected less than %s", turn, idle, maxCloseStall)
		}
		now = now.Add(time.Hour)
		mover.discountGap(now)
	}
	if idle := now.Sub(mover.idleSince); idle != maxCloseStall {
		t.Fatalf("idle=%s, expected %s", idle, maxCloseStall)
	}
}
