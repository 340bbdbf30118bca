package driver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/wire"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func listUnconfirmedCycles(cluster *sim.Cluster, participant string) (descriptions []string) {
	query := &pb.InFlightCyclesQuery{Unconfirmed: true, Participant: participant}
	result := cluster.Shard.Query(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_InFlight{InFlight: query}})
	for _, cycle := range result.Cycles {
		descriptions = append(descriptions, fmt.Sprint(cycle.SubmissionId, cycle.UnconfirmedLedgers))
	}
	return descriptions
}

// startUnconfirmedCycle has the cycle "stuck" of alice and bob refused while ledger 4 is down.
func startUnconfirmedCycle(t *testing.T) *sim.Cluster {
	cluster := sim.NewCluster(t)
	hops := []sim.Hop{{Payer: "alice", Ledger: 1}, {Payer: "bob", Ledger: 4}}
	cluster.Deposit(100, hops...)
	submission := cluster.PostCycle("stuck", 100, hops...)
	cluster.GetLedger(4).IsDown = true
	cluster.Submit(submission)
	requireRefusal(t, cluster, "stuck", 5*time.Second, pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE)
	return cluster
}

func TestRefusedCycleIsUnconfirmedUntilItsLedgerReturns(t *testing.T) {
	cluster := startUnconfirmedCycle(t)
	// The release bound of two hops is 90 s.
	cluster.RunFor(100 * time.Second)
	cluster.Shard.Restart()
	cluster.RunFor(5 * time.Second)
	for participant, expected := range map[string][]string{"": {"stuck[4]"}, "bob": {"stuck[4]"}, "carol": nil} {
		if listed := listUnconfirmedCycles(cluster, participant); !slices.Equal(listed, expected) {
			t.Errorf("participant=%q has the unconfirmed cycles %q, expected %q", participant, listed, expected)
		}
	}
	if count := cluster.Shard.GetStatus().UnconfirmedCount; count != 1 {
		t.Errorf("unconfirmed_count=%d, expected 1", count)
	}

	cluster.GetLedger(4).IsDown = false
	requireIdle(t, cluster)
	if count := cluster.Shard.GetStatus().UnconfirmedCount; count != 0 {
		t.Errorf("unconfirmed_count=%d after the outage, expected 0", count)
	}
}

func TestUnconfirmedCycleDoesNotCountAgainstTheCongestionLimit(t *testing.T) {
	cluster := startUnconfirmedCycle(t)
	admission := cluster.Shard.GetStatus().Admission
	limited := &pb.AdmissionConditions{Ledgers: admission.Ledgers, CongestionLimit: 1}
	cluster.Shard.Execute(machine.RoleSelf, &pb.CoordinatorRequest{DriverUpdate: &pb.DriverUpdate{Admission: limited}})
	requireAdmission(t, cluster, "first", 1, 2, admitted)
	requireAdmission(t, cluster, "second", 1, 2, pb.RefusalReason_REFUSAL_REASON_OVERLOAD)
}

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
