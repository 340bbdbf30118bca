package core

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/succession"
)

// usualBytesPerStep keeps a member 70% busy.
const usualBytesPerStep = loadBytesPerStep * 10 / 7

// startGroupOnSeparateMachines returns a group whose leader runs on the preferred machine.
func startGroupOnSeparateMachines(t *testing.T) (g *testGroup, preferred *testMember) {
	t.Helper()
	g = startGroup(t, Config{CommitDelay: 20 * time.Millisecond})
	preferred, _ = g.getRoles()
	for _, m := range g.members {
		preference := succession.Preference{IsEnabled: true, Rank: 1}
		if m == preferred {
			preference.Rank = 0
		}
		m.applyBytesPerStep, m.core.config.GetPreference = usualBytesPerStep, func() succession.Preference { return preference }
	}
	g.followLeaders(3 * time.Second)
	return g, preferred
}

// followLeaders offers the load to each leader, and returns the number of transfers.
func (g *testGroup) followLeaders(duration time.Duration) (transferCount int) {
	previous, _ := g.getRoles()
	for range duration / testBatchWindow {
		if !g.hasLeaderAmong(g.members) {
			g.runFor(testBatchWindow)
			continue
		}
		leader, _ := g.getRoles()
		if leader != previous {
			previous, transferCount = leader, transferCount+1
		}
		g.offerLoad(leader, testBatchWindow)
	}
	return transferCount
}

func (g *testGroup) expectTransfers(expectedCount int, duration time.Duration) {
	g.t.Helper()
	if count := g.followLeaders(duration); count != expectedCount {
		g.t.Fatalf("transfer_count=%d in the %s until %s, expected %d", count, duration, g.now, expectedCount)
	}
}

func TestLeadershipLeavesAnOverloadedMachineUntilItRecovers(t *testing.T) {
	t.Parallel()
	g, preferred := startGroupOnSeparateMachines(t)
	preferred.applyBytesPerStep = usualBytesPerStep / 2
	g.expectTransfers(1, 3500*time.Millisecond)
	// It then keeps up with the log, but has no reserve.
	preferred.applyBytesPerStep = loadBytesPerStep * 11 / 10
	g.expectTransfers(0, succession.MinSlowHoldDown+15*time.Second)
	preferred.applyBytesPerStep = usualBytesPerStep
	g.expectTransfers(1, succession.MinSlowHoldDown+10*time.Second)
}

func TestLeadershipReturnsToAHeldDownMachineIfTheOthersSlowDown(t *testing.T) {
	t.Parallel()
	g, _ := startGroupOnSeparateMachines(t)
	for range 4 {
		slow, _ := g.getRoles()
		slow.applyBytesPerStep = usualBytesPerStep / 2
		g.expectTransfers(1, 4500*time.Millisecond)
		slow.applyBytesPerStep = usualBytesPerStep
		g.expectTransfers(0, 4*time.Second)
	}
}

func TestOverloadOfEveryMachineMovesNoLeader(t *testing.T) {
	t.Parallel()
	g, preferred := startGroupOnSeparateMachines(t)
	for _, m := range g.members {
		m.applyBytesPerStep = loadBytesPerStep * 4 / 5
	}
	preferred.applyBytesPerStep = loadBytesPerStep * 7 / 10
	g.expectTransfers(0, 15*time.Second)
}

func TestBriefStallMovesNoLeader(t *testing.T) {
	t.Parallel()
	g, preferred := startGroupOnSeparateMachines(t)
	// The stalls begin at each tenth of a round.
	for range 10 {
		preferred.isApplyStalled = true
		g.expectTransfers(0, 400*time.Millisecond)
		preferred.isApplyStalled = false
		g.expectTransfers(0, 2700*time.Millisecond)
	}
}

// fakeDriver is busy for usualShare of a leader's time on a machine whose slowdown is 1.
type fakeDriver struct {
	g                    *testGroup
	member               *testMember
	usualShare, slowdown float64
	busyTime, readAt     time.Duration
	probeExpiresAt       time.Duration
}

func (d *fakeDriver) GetBusyTime() time.Duration {
	if d.member.core.leadership.isLeading {
		d.busyTime += time.Duration(float64(d.g.now-d.readAt) * min(d.usualShare*d.slowdown, 1))
	}
	d.readAt = d.g.now
	return d.busyTime
}

func (d *fakeDriver) StartProbe() { d.probeExpiresAt = d.g.now + 2*time.Second }

func (d *fakeDriver) GetProbeShare() float32 {
	if d.g.now >= d.probeExpiresAt {
		return 0
	}
	return float32(d.slowdown / 100)
}

// startShardOnSeparateMachines returns the driver of the preferred machine.
func startShardOnSeparateMachines(t *testing.T, usualShare float64) (g *testGroup, preferredDriver *fakeDriver) {
	t.Helper()
	g, preferred := startGroupOnSeparateMachines(t)
	for _, m := range g.members {
		driver := &fakeDriver{g: g, member: m, usualShare: usualShare, slowdown: 1, readAt: g.now}
		if m.core.config.Driver = driver; m == preferred {
			preferredDriver = driver
		}
	}
	return g, preferredDriver
}

func TestLeadershipLeavesASaturatedDriverUntilItsMachineRecovers(t *testing.T) {
	t.Parallel()
	g, driver := startShardOnSeparateMachines(t, 0.4)
	g.expectTransfers(0, 5*time.Second)
	if driver.probeExpiresAt != 0 {
		t.Errorf("probe_expires_at=%s, expected no probe beside a driver that keeps up", driver.probeExpiresAt)
	}
	driver.slowdown = 2
	g.expectTransfers(1, 7*time.Second)
	g.expectTransfers(0, succession.MinSlowHoldDown+15*time.Second)
	driver.slowdown = 1
	g.expectTransfers(1, succession.MinSlowHoldDown+10*time.Second)
}

func TestDriverThatSaturatesEveryMachineMovesNoLeader(t *testing.T) {
	t.Parallel()
	g, driver := startShardOnSeparateMachines(t, 0.9)
	driver.slowdown = 1.2
	g.expectTransfers(0, 20*time.Second)
}
