package coordinator_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// requireReleaseAfterReturn resumes a ledger whose watcher hears nothing, so that only the shard can refund its escrow.
func requireReleaseAfterReturn(t *testing.T, cluster *sim.Cluster, failed *sim.Ledger) {
	t.Helper()
	if count := cluster.CountOpenLegs(); count != 1 {
		t.Fatalf("open_leg_count=%d before the ledger's return, expected 1", count)
	}
	failed.IsDown = false
	cluster.RunFor(5 * time.Second)
	if status, count := cluster.Shard.GetStatus(), cluster.CountOpenLegs(); count != 0 || status.CancellingCount != 0 {
		t.Errorf("open_leg_count=%d and cancelling_count=%d, expected 0 and 0", count, status.CancellingCount)
	}
}

func TestRefundedCycleIsCancelledOnALedgerThatReturns(t *testing.T) {
	for _, restartsShard := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		release := cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandClaim) })
		cluster.StartCycle("cycle", 100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 1})
		cluster.RunUntil("REVEAL", time.Second, func() bool {
			return cluster.Shard.GetRecord("cycle").GetPhase() == pb.CyclePhase_CYCLE_PHASE_REVEALED
		})
		failed := cluster.GetLedger(2)
		failed.IsWatcherPaused = true
		cluster.Shard.Kill()
		cluster.RunUntilLegs("cycle", 1, pb.LegRefunded, 70*time.Second)
		release()
		failed.IsDown = true
		cluster.Shard.Restart()
		cluster.RequireOutcome("cycle", time.Minute, pb.CycleStatus_CYCLE_STATUS_REFUNDED)
		if restartsShard {
			cluster.Shard.Restart()
		}
		cluster.RunFor(5 * time.Second)
		requireReleaseAfterReturn(t, cluster, failed)
	}
}

func TestRefusedCycleIsCancelledOnALedgerThatReturnsAfterTheReleaseBound(t *testing.T) {
	cluster := sim.NewCluster(t)
	failed := cluster.GetLedger(2)
	failed.IsWatcherPaused = true
	hops := []sim.Hop{{Payer: "alice", Ledger: 2}, {Payer: "bob", Ledger: 1}}
	cluster.Deposit(100, hops[0])
	// The cancellations are lost, and bob has no funds.
	cluster.HoldMessages(func(message *sim.Message) bool {
		return message.Ledger == failed.ID && message.HasCommand(wire.CommandCancel)
	})
	cluster.Submit(cluster.PostCycle("cycle", 100, hops...))
	cluster.RunUntilLegs("cycle", 1, pb.LegLocked, time.Second)
	cluster.RunFor(100 * time.Second)
	cluster.Intercept, failed.IsDown = nil, true
	cluster.RunFor(10 * time.Second)
	requireReleaseAfterReturn(t, cluster, failed)
}
