package outcome_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// followOutcomes gives the gateway the shard's event stream.
func (g *gateway) followOutcomes() {
	g.cluster.Shard.OnOutcome = func(cycle *pb.Cycle) {
		record := wire.AppendOutcome(nil, new(wire.ConvertCycle(cycle)))
		if err := g.tracker.HandleRecord(g.cluster.GetNowMS(), record); err != nil {
			g.t.Fatal(err)
		}
	}
}

// prepareRefusal has a gateway refuse a submission on ledgers 1 and 2. The shard runs, and has yet to hear of it.
func prepareRefusal(t *testing.T, unreachableLedgers ...uint32) (*sim.Cluster, *pb.CycleSubmission) {
	cluster := sim.NewCluster(t)
	original := preparePair(cluster, "cycle", 1, 2)
	newIsolatedGateway(t, cluster, unreachableLedgers...).requireAnswer(original, answerAbandoned)
	return cluster, original
}

func TestReuseDoesNotOvertakeARefusal(t *testing.T) {
	for name, buildReuse := range map[string]func(*sim.Cluster, *pb.CycleSubmission) *pb.CycleSubmission{
		"amount": func(_ *sim.Cluster, original *pb.CycleSubmission) *pb.CycleSubmission { return halveAmount(original) },
		"ledgers": func(cluster *sim.Cluster, _ *pb.CycleSubmission) *pb.CycleSubmission {
			return preparePair(cluster, "cycle", 3, 4)
		},
		"refused at admission": func(_ *sim.Cluster, original *pb.CycleSubmission) *pb.CycleSubmission {
			reuse := halveAmount(original)
			reuse.DeadlineMs = 1
			return reuse
		},
	} {
		for _, hasStream := range []bool{false, true} {
			cluster, original := prepareRefusal(t, 4)
			g, reuse := newGateway(t, cluster), buildReuse(cluster, original)
			if hasStream {
				g.followOutcomes()
			}
			if actual := g.submitCycle(reuse); actual != answerConflict {
				t.Fatalf("reuse=%q with has_stream=%t has answer=%s, expected a conflict", name, hasStream, actual)
			}
			g.runFor(5 * time.Second)
			for _, next := range []*gateway{g, newIsolatedGateway(t, cluster)} {
				next.requireAnswer(original, answerAbandoned)
				next.requireAnswer(reuse, answerConflict)
			}
			cycle, status := cluster.Shard.GetCycle("cycle"), cluster.Shard.GetStatus()
			if cycle.Amount != original.Amount || cycle.Legs[0].Ledger > 2 || status.Outcomes[0].Count != 1 ||
				status.InFlightCount+status.CancellingCount != 0 || cluster.CountOpenLegs() != 0 {
				t.Errorf("reuse=%q left cycle={%v} and status={%v}, expected only the original", name, cycle, status)
			}
		}
	}
}

// No gateway hands the shard the refusal, and the shard restarts.
func TestWithdrawalReservesTheIDForTheRefusedContent(t *testing.T) {
	cluster, original := prepareRefusal(t)
	reuse := proto.CloneOf(original)
	reuse.NoWait = true
	cluster.Submit(reuse)
	cluster.RunFor(5 * time.Second)
	cluster.Shard.Restart()
	if cycle := cluster.Shard.GetCycle("cycle"); cycle.Status != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED {
		t.Fatalf("the shard has cycle={%v}, expected none", cycle)
	}
	newGateway(t, cluster).requireAnswer(reuse, answerConflict)
	newGateway(t, cluster).requireAnswer(original, answerAbandoned)
}

func TestLookUpShowsNoContentOfAWithdrawnReuse(t *testing.T) {
	cluster, original := prepareRefusal(t)
	cluster.Submit(halveAmount(original))
	for _, g := range []*gateway{newGateway(t, cluster), newIsolatedGateway(t, cluster)} {
		if cycle := g.lookUpCycle("cycle"); cycle.GetStatus() != refused || cycle.Amount == original.Amount/2 {
			t.Errorf("cycle={%v}, expected the refusal of the original", cycle)
		}
	}
}

func TestOriginalKeepsItsRefusalWhileTheReuseIsInFlight(t *testing.T) {
	cluster, original := prepareRefusal(t)
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandReserve) })
	cluster.Submit(halveAmount(original))
	g := newGateway(t, cluster)
	received := g.startSubmissions(original)
	g.runFor(2 * time.Second)
	release()
	if actual := describeResult(g.waitForAnswer(received)); actual != answerAbandoned {
		t.Errorf("answer=%s, expected %s", actual, answerAbandoned)
	}
}

func TestRefusalIsLoggedAfterTheReuseThatWasInFlight(t *testing.T) {
	cluster, original := prepareRefusal(t)
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandReserve) })
	cluster.Submit(halveAmount(original))
	g := newGateway(t, cluster)
	g.runFor(2 * time.Second)
	release()
	g.runFor(5 * time.Second)
	if cycle := cluster.Shard.GetCycle("cycle"); cycle.Status != refused || cycle.Amount != original.Amount {
		t.Errorf("the shard has cycle={%v}, expected the refusal of the original", cycle)
	}
}

func TestAdmittedReuseIsAConflictWithoutTheShard(t *testing.T) {
	cluster, original := prepareRefusal(t)
	g := newGateway(t, cluster)
	received := g.startSubmissions(halveAmount(original))
	cluster.RunUntil("ABORT", time.Second, func() bool {
		return cluster.Shard.GetRecord("cycle").GetPhase() == pb.CyclePhase_CYCLE_PHASE_ABORTED
	})
	cluster.Shard.Kill()
	g.isShardUnreachable = true
	if actual := describeResult(g.waitForAnswer(received)); actual != answerConflict {
		t.Errorf("answer=%s, expected %s", actual, answerConflict)
	}
}

// The gateway of the reuse has reached no group, and hands the shard its unreported refusal first.
func TestUnmarkedRefusalDoesNotOvertakeAReportedOne(t *testing.T) {
	cluster, original := prepareRefusal(t)
	g := newIsolatedGateway(t, cluster, 1, 2, 3, 4)
	g.requireAnswer(halveAmount(original), answerUnavailable)
	g.isShardUnreachable = false
	g.runFor(3 * time.Second)
	newGateway(t, cluster).requireAnswer(original, answerAbandoned)
}

func TestReuseOfACycleInFlightIsAConflict(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := preparePair(cluster, "cycle", 1, 2)
	cluster.Shard.Execute(machine.RoleGateway, &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(original)})
	reuse := proto.CloneOf(original)
	reuse.NoWait = true
	newGateway(t, cluster).requireAnswer(reuse, answerConflict)
	cluster.RequireOutcome("cycle", time.Second, settled)
}

// Only ledger 3 has the marker that has stopped the reuse.
func TestWithdrawnReuseIsNoConflictWithoutItsMarkedLedger(t *testing.T) {
	cluster, original := prepareRefusal(t, 4)
	newGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 3, 4), answerConflict)
	g := newIsolatedGateway(t, cluster, 3)
	received := g.startSubmissions(original)
	g.runFor(20 * time.Second)
	g.unreachableLedgers = nil
	if actual := describeResult(g.waitForAnswer(received)); actual != answerAbandoned {
		t.Errorf("answer=%s, expected %s", actual, answerAbandoned)
	}
}
