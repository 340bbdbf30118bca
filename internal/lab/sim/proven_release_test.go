package sim_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startLockedTriangle returns with every leg locked, and the first timeout less than 30 s ahead.
func startLockedTriangle(t *testing.T) *sim.Cluster {
	cluster := sim.NewCluster(t)
	cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
	cluster.RunUntilLegs("cycle", 3, pb.LegLocked, 2*time.Second)
	return cluster
}

// loseRelays silences every watcher, and loses the shard's claims for the ledgers that losesClaims selects.
func loseRelays(cluster *sim.Cluster, losesClaims func(ledger uint32) bool) {
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Ledger != 0 && (message.Caller == machine.RoleSelf ||
			message.HasCommand(wire.CommandClaim) && losesClaims(message.Ledger))
	}
}

func TestEveryEscrowIsRefundedOnceTheGuardHasItsProof(t *testing.T) {
	cluster := startLockedTriangle(t)
	cluster.Shard.Kill()
	// The other legs' timeouts follow after 60 s and 90 s.
	cluster.RunUntilLegs("cycle", 3, pb.LegRefunded, 40*time.Second)
	cluster.Shard.Restart()
	cluster.RequireOutcome("cycle", 3*time.Second, pb.CycleStatus_CYCLE_STATUS_REFUNDED)
	cluster.RequireCleanAudit()
}

func TestShardClaimsATimedOutEscrowWithoutWatchers(t *testing.T) {
	cluster := startLockedTriangle(t)
	loseRelays(cluster, func(ledger uint32) bool { return ledger == 2 })
	cluster.RunUntilLegs("cycle", 2, pb.LegClaimed, 2*time.Second)
	// The leg on ledger 2 times out after 60 s.
	cluster.RunFor(70 * time.Second)
	loseRelays(cluster, func(uint32) bool { return false })
	cluster.RequireOutcome("cycle", 10*time.Second, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	cluster.RequireCleanAudit()
}

func TestShardRefundsAFailedRevealWithoutWatchers(t *testing.T) {
	cluster := startLockedTriangle(t)
	loseRelays(cluster, func(uint32) bool { return true })
	cluster.RunFor(40 * time.Second)
	loseRelays(cluster, func(uint32) bool { return false })
	cluster.RequireOutcome("cycle", 15*time.Second, pb.CycleStatus_CYCLE_STATUS_REFUNDED)
	if count := cluster.CountLegs("cycle", pb.LegRefunded); count != 3 {
		t.Errorf("refunded_leg_count=%d, expected 3", count)
	}
	cluster.RequireCleanAudit()
}

func TestShardCancelsNoEscrowWhileALedgerMayHaveClaimed(t *testing.T) {
	cluster := startLockedTriangle(t)
	// Ledger 1 claims its leg, but the shard never hears from it.
	cluster.Intercept = func(message *sim.Message) {
		message.IsResponseLost = message.Ledger == 1
		message.IsLost = message.Ledger > 1 && (message.Caller == machine.RoleSelf ||
			message.HasCommand(wire.CommandClaim) && cluster.GetNowMS() < cluster.Shard.GetCycle("cycle").FirstTimeoutMs+5000)
	}
	cluster.DropNotices = true
	cluster.RunFor(60 * time.Second)
	if claimedCount, lockedCount := cluster.CountLegs("cycle", pb.LegClaimed),
		cluster.CountLegs("cycle", pb.LegLocked); claimedCount != 1 || lockedCount != 2 {
		t.Fatalf("claimed_leg_count=%d and locked_leg_count=%d, expected 1 and 2", claimedCount, lockedCount)
	}
	cluster.Intercept, cluster.DropNotices = nil, false
	cluster.RequireOutcome("cycle", 15*time.Second, pb.CycleStatus_CYCLE_STATUS_SETTLED)
}
