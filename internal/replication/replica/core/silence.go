package core

import "time"

const (
	// A follower tolerates a silence of gapFactor times the longest recent gap between its leader's messages.
	gapFactor = 2
	// That gap is forgotten at 1/gapDecayDivisor of the time that passes: 10 ms a second.
	gapDecayDivisor = 100
)

// gapTracker measures how regularly a follower hears a leader. See journal/decisions/silent-leader.md.
type gapTracker struct {
	heardAt time.Duration
	peakGap time.Duration
}

// observeMessage ignores a gap above maxGap, which is an outage and says nothing about the usual delays.
func (g *gapTracker) observeMessage(now, maxGap time.Duration) {
	gap, isFirst := now-g.heardAt, g.heardAt == 0
	g.heardAt, g.peakGap = now, max(g.peakGap-gap/gapDecayDivisor, 0)
	if !isFirst && gap <= maxGap {
		g.peakGap = max(g.peakGap, gap)
	}
}

// getSilenceTimeout returns the silence after which the member gives up its leader. It is the election timeout on a
// machine or network with long delays, and down to half of it while the leader's messages are regular.
func (c *Core) getSilenceTimeout() time.Duration {
	timeout := c.getElectionTimeout()
	return min(max(gapFactor*c.election.gaps.peakGap, timeout/2), timeout)
}
