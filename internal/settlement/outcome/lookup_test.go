package outcome_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (g *gateway) lookUpCycle(submissionID string) *pb.Cycle {
	cycle, _ := g.resolver.FindBySubmissionID(context.Background(), submissionID)
	g.checkRefusal(cycle)
	return cycle
}

func listCycles(cluster *sim.Cluster, query *pb.InFlightCyclesQuery) []*pb.Cycle {
	return cluster.Shard.Query(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_InFlight{InFlight: query}}).Cycles
}

// checkListAfterSettlement looks the cycle up as soon as its legs are claimed, and then lists the cycles in flight.
func checkListAfterSettlement(t *testing.T, isShardStalled bool) error {
	cluster := sim.NewCluster(t)
	cluster.Submit(preparePair(cluster, "cycle", 1, 2))
	cluster.RunUntilLegs("cycle", 1, pb.LegClaimed, time.Second)
	// The watcher claims the other leg.
	cluster.DropNotices = true
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandClaim) })
	cluster.RunUntilLegs("cycle", 2, pb.LegClaimed, 2*time.Second)
	release()
	cluster.Shard.IsDown = isShardStalled
	if status := newGateway(t, cluster).lookUpCycle("cycle").GetStatus(); status != settled {
		t.Fatalf("status=%s, expected %s", status, settled)
	}
	listed := listCycles(cluster, &pb.InFlightCyclesQuery{})
	if isShardStalled != (len(listed) > 0) {
		return fmt.Errorf("is_shard_stalled=%t, and the shard has cycles=%v in flight", isShardStalled, listed)
	}
	completed := newGateway(t, cluster).resolver.CompleteList(context.Background(), 1, listed)
	if len(completed) != len(listed) || isShardStalled && completed[0].Status != settled {
		return fmt.Errorf("a settled cycle is listed as %v", completed)
	}
	return nil
}

func TestListAgreesWithAnEarlierLookUp(t *testing.T) {
	if err := checkListAfterSettlement(t, false); err != nil {
		t.Error(err)
	}
}

func TestListAgreesWithALookUpWhileTheShardMissesTheOutcome(t *testing.T) {
	if err := checkListAfterSettlement(t, true); err != nil {
		t.Error(err)
	}
}

func TestSettledCycleIsFoundByItsCycleIDWithoutTheShard(t *testing.T) {
	cluster := sim.NewCluster(t)
	cluster.Submit(preparePair(cluster, "cycle", 1, 2))
	hashlock, _ := swap.ParseCycleID(cluster.RequireOutcome("cycle", time.Second, settled).CycleId)
	cycle, _ := newIsolatedGateway(t, cluster).resolver.FindByHashlock(context.Background(), hashlock)
	if cycle.GetStatus() != settled || cycle.SubmissionId != "cycle" {
		t.Errorf("cycle={%v}, expected the settled one", cycle)
	}
}

func TestOldRefusalHasNoUnconfirmedLedger(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "cycle", 1, 2)
	submission.Legs[0].Allocations[0].ObligationId = "unknown"
	cluster.Submit(submission)
	cluster.RunFor(time.Second)
	g := newGateway(t, cluster)
	g.unreachableLedgers = []uint32{2}
	if cycle := g.lookUpCycle("cycle"); cycle.GetStatus() != refused || len(cycle.UnconfirmedLedgers) > 0 {
		t.Errorf("cycle={%v}, expected a refusal without unconfirmed_ledgers", cycle)
	}
}

func TestRefundedCycleIsUnconfirmedUntilItsLedgerReturns(t *testing.T) {
	cluster := sim.NewCluster(t)
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandClaim) })
	cluster.Submit(preparePair(cluster, "cycle", 1, 2))
	cluster.RunUntil("REVEAL", time.Second, func() bool {
		return cluster.Shard.GetRecord("cycle").GetPhase() == pb.CyclePhase_CYCLE_PHASE_REVEALED
	})
	// Leg 1 is refunded at the first timeout, and the ledger of leg 0 fails before the next.
	cluster.Shard.Kill()
	cluster.RunUntilLegs("cycle", 1, pb.LegRefunded, 40*time.Second)
	release()
	failed := cluster.Shard.GetRecord("cycle").Terms.Ledgers[0]
	cluster.GetLedger(failed).IsDown = true
	cluster.Shard.Restart()
	cluster.RequireOutcome("cycle", time.Minute, pb.CycleStatus_CYCLE_STATUS_REFUNDED)
	cluster.Shard.Restart()
	cluster.RunFor(5 * time.Second)

	g, query := newGateway(t, cluster), &pb.InFlightCyclesQuery{Unconfirmed: true}
	g.unreachableLedgers = []uint32{failed}
	listed, found := listCycles(cluster, query), g.lookUpCycle("cycle")
	if len(listed) != 1 || !slices.Equal(found.UnconfirmedLedgers, g.unreachableLedgers) {
		t.Fatalf("the list has %v and the look-up {%v}, expected the cycle with ledger=%d", listed, found, failed)
	}
	cluster.GetLedger(failed).IsDown = false
	cluster.RunFor(5 * time.Second)
	if status := cluster.Shard.GetStatus(); status.CancellingCount != 0 || cluster.CountOpenLegs() != 0 {
		t.Errorf("the shard has status={%v}, expected no cycle and no open leg", status)
	}
}
