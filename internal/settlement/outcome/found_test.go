package outcome_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	foundID = swap.FinderPrefix + "a/1"
	// pairBound is the outcome bound of a cycle of 2 hops.
	pairBound = 90 * time.Second
)

// finder runs an outcome.FoundTracker in the environment of a gateway.
type finder struct {
	*gateway
	found *outcome.FoundTracker
}

func newFinder(t *testing.T, cluster *sim.Cluster) *finder {
	g := newGateway(t, cluster)
	g.role = machine.RoleFinder
	f := &finder{g, g.resolver.NewFoundTracker(cluster.Settings.BuildOutcomeSettings)}
	f.found.ReadClocks(context.Background())
	return f
}

// submitFoundCycle returns the submission of a funded cycle on ledgers 1 and 2.
func (f *finder) submitFoundCycle() *pb.CycleSubmission {
	submission := preparePair(f.cluster, "debt", 1, 2)
	submission.SubmissionId, submission.DeadlineMs = foundID, slices.Max(f.found.ListDeadlines()[:2])
	f.found.SubmitBatch(1, wire.EncodeSubmissions(submission), func(*pb.CoordinatorResponse) {})
	return submission
}

func (f *finder) runFor(duration time.Duration) {
	for range duration / outcome.CheckInterval {
		f.cluster.RunFor(outcome.CheckInterval)
		f.found.CheckShard(context.Background(), 1)
	}
}

func (f *finder) killShard() {
	f.cluster.Shard.Kill()
	f.isShardUnreachable = true
}

func holdReservations(cluster *sim.Cluster) (release func() int) {
	return cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandReserve) })
}

func TestFoundCycleHasAnOutcomeWithoutItsShard(t *testing.T) {
	for _, unreachableLedgers := range [][]uint32{nil, {1}} {
		cluster := sim.NewCluster(t)
		release, f := holdReservations(cluster), newFinder(t, cluster)
		f.unreachableLedgers = unreachableLedgers
		f.submitFoundCycle()
		f.runFor(2 * time.Second)
		f.killShard()
		f.runFor(pairBound - 5*time.Second)
		g := newIsolatedGateway(t, cluster, unreachableLedgers...)
		if cycle := g.lookUpCycle(foundID); cycle.GetStatus() != refused || !cycle.IsDerived {
			t.Fatalf("cycle={%v} at its bound, expected a refusal", cycle)
		}
		release()
		cluster.RunFor(time.Second)
		cluster.Shard.Restart()
		if reason := cluster.RequireOutcome(foundID, 10*time.Second, refused).Reason; reason != swap.ReasonAbandoned {
			t.Errorf("the shard has reason=%s, expected %s", reason, swap.ReasonAbandoned)
		}
	}
}

// The shard runs, but the finder hears nothing from it. The request arrives before or after its deadline.
func TestDelayedFoundCycleAgreesWithItsMarkers(t *testing.T) {
	for delay, expected := range map[time.Duration]pb.CycleStatus{32 * time.Second: settled, time.Minute: refused} {
		cluster := sim.NewCluster(t)
		f := newFinder(t, cluster)
		f.isShardUnreachable = true
		submission := f.submitFoundCycle()
		f.runFor(delay)
		early := newIsolatedGateway(t, cluster).lookUpCycle(foundID)
		if (early != nil) != (expected == refused) || !f.found.IsShardSilent(1) {
			t.Fatalf("delay=%s gave cycle={%v} and is_shard_silent=%t", delay, early, f.found.IsShardSilent(1))
		}
		cluster.Shard.Execute(machine.RoleFinder, &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submission)})
		f.runFor(15 * time.Second)
		logged, derived := cluster.Shard.GetCycle(foundID), cluster.DeriveCycle(foundID)
		if logged.Status != expected || derived.Status != expected || logged.Reason != derived.Reason {
			t.Errorf("delay=%s gave {%v} on the shard and {%v} on the ledgers, expected %s", delay, logged, derived, expected)
		}
	}
}

func TestFinderMarksNoCycleWhoseHistoryHasExpired(t *testing.T) {
	cluster := sim.NewCluster(t)
	f := newFinder(t, cluster)
	f.submitFoundCycle()
	cluster.RequireOutcome(foundID, time.Second, settled)
	cluster.RunFor(2 * time.Minute)
	expireLedgerHistory(cluster)
	f.isShardUnreachable = true
	f.beforeCall = func(message any) {
		if commands, isWrite := message.([]*pb.LedgerCommand); isWrite {
			t.Fatalf("the finder has sent commands=%v, expected none", commands)
		}
	}
	f.runFor(2 * time.Second)
}

func TestFinderForgetsAFinishedCycle(t *testing.T) {
	cluster := sim.NewCluster(t)
	f := newFinder(t, cluster)
	f.submitFoundCycle()
	f.runFor(3 * time.Second)
	f.beforeCall = func(message any) { t.Fatalf("the finder has sent %v, expected nothing", message) }
	f.runFor(time.Minute)
}

func TestFinderMarksOnlyAnUnseenFoundCycle(t *testing.T) {
	cluster := sim.NewCluster(t)
	for _, abandon := range []*pb.AbandonCommand{{SubmissionId: "cycle"}, {SubmissionId: foundID, FirstTimeoutMs: 1}} {
		abandon.Reason = swap.ReasonAbandoned
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: abandon}}
		err := cluster.GetLedger(1).Execute(machine.RoleFinder, command)[0].Error
		if err.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("command={%v} has error=%v, expected PERMISSION_DENIED", abandon, err)
		}
	}
}

func TestFoundCycleIsShownOnlyOnceItsLedgersCanEndIt(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	release := holdReservations(cluster)
	f, g := newFinder(t, cluster), newGateway(t, cluster)
	f.submitFoundCycle()
	listFoundCycles := func() []*pb.Cycle {
		return g.resolver.CompleteList(t.Context(), 1, listCycles(cluster, &pb.InFlightCyclesQuery{}))
	}
	if listed, cycle := listFoundCycles(), g.lookUpCycle(foundID); len(listed) != 0 || cycle != nil {
		t.Fatalf("the list has %v and the look-up {%v} before any reservation, expected no cycle", listed, cycle)
	}
	cluster.Intercept = func(message *sim.Message) { message.IsLost = message.HasCommand(wire.CommandClaim) }
	release()
	cluster.RunUntilLegs(foundID, 2, pb.LegLocked, time.Second)
	if listed := listFoundCycles(); len(listed) != 1 {
		t.Fatalf("the list has %v after the reservations, expected the cycle", listed)
	}
	f.killShard()
	cluster.RunFor(pairBound)
	requireStatus(t, newIsolatedGateway(t, cluster).lookUpCycle(foundID), refunded)
}
