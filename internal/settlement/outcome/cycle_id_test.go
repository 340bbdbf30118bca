package outcome_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// supersedeAndStopShard leaves a cycle whose second attempt is logged, and is queued on ledger 1 unless isAttemptLost.
func supersedeAndStopShard(t *testing.T, isAttemptLost bool) (*sim.Cluster, *pb.CycleSubmission) {
	cluster := sim.NewCluster(t)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = slices.ContainsFunc(message.GetCommands(), func(command wire.Command) bool {
			return command.Kind == wire.CommandClaim || isAttemptLost && command.Terms.Attempt > 0
		})
	}
	hops := []sim.Hop{{Payer: "alice", Ledger: 1}, {Payer: "bob", Ledger: 2}}
	cluster.StartCycle("holder", 100, hops[0], sim.Hop{Payer: "carol", Ledger: 3})
	cluster.RunUntilLegs("holder", 2, pb.LegLocked, time.Second)
	cluster.Deposit(100, hops[1])
	submission := cluster.PostCycle("cycle", 100, hops...)
	cluster.Submit(submission)
	cluster.RunFor(500 * time.Millisecond)
	if cycle := cluster.Shard.GetCycle("cycle"); len(cycle.SupersededCycleIds) != 1 || cycle.Status.IsFinal() {
		t.Fatalf("the shard has cycle={%v}, expected a second attempt in flight", cycle)
	}
	cluster.Shard.Kill()
	cluster.Intercept = nil
	return cluster, submission
}

// compareRefusals compares the answer of g with those after the shard's return.
func compareRefusals(g *gateway, submission *pb.CycleSubmission, outage time.Duration) error {
	first := g.waitForAnswer(g.startSubmissions(submission)).Cycle
	g.cluster.RunFor(outage)
	g.cluster.Shard.Restart()
	g.cluster.RequireOutcome("cycle", 5*time.Second, refused)
	for _, reader := range []*gateway{newGateway(g.t, g.cluster), newIsolatedGateway(g.t, g.cluster)} {
		repeated := reader.waitForAnswer(reader.startSubmissions(submission)).Cycle
		if first.CycleId == "" || repeated.CycleId != first.CycleId || len(repeated.SupersededCycleIds) != 1 {
			return fmt.Errorf("the repetition has cycle_id=%q and superseded_cycle_ids=%v, expected %q and one other",
				repeated.CycleId, repeated.SupersededCycleIds, first.CycleId)
		}
	}
	return nil
}

func TestRefusalKeepsItsCycleIDWhenTheShardReturns(t *testing.T) {
	for _, outage := range []time.Duration{0, 20 * time.Second} {
		for _, isAttemptLost := range []bool{false, true} {
			cluster, submission := supersedeAndStopShard(t, isAttemptLost)
			if err := compareRefusals(newIsolatedGateway(t, cluster), submission, outage); err != nil {
				t.Errorf("outage=%s, is_attempt_lost=%t: %v", outage, isAttemptLost, err)
			}
			cluster.RunFor(5 * time.Second)
			cluster.RequireCleanAudit()
		}
	}
}

func TestKnownIssueRefusalKeepsItsCycleIDWithoutTheLedgerOfItsLastAttempt(t *testing.T) {
	cluster, submission := supersedeAndStopShard(t, false)
	knownissue.ExpectFailure(t, "the repetition has cycle_id", compareRefusals(newIsolatedGateway(t, cluster, 1), submission, 0))
}

// compareWithLoggedRefusal restarts the shard, and compares its cycle ID with those of two repetitions and a look-up without it.
func compareWithLoggedRefusal(t *testing.T, cluster *sim.Cluster, submission *pb.CycleSubmission) error {
	cluster.Shard.Restart()
	logged := cluster.RequireOutcome("cycle", 5*time.Second, refused)
	if logged.Reason != swap.ReasonAbandoned {
		t.Fatalf("the shard has logged reason=%s, expected %s", logged.Reason, swap.ReasonAbandoned)
	}
	cluster.RunFor(time.Second)
	g := newIsolatedGateway(t, cluster)
	for index, derived := range []*pb.Cycle{
		g.waitForAnswer(g.startSubmissions(submission)).Cycle,
		g.waitForAnswer(g.startSubmissions(submission)).Cycle,
		g.lookUpCycle("cycle"),
	} {
		if derived.GetCycleId() != logged.CycleId {
			return fmt.Errorf("without the shard, cycle_id=%q in answer %d, expected %q", derived.GetCycleId(), index, logged.CycleId)
		}
	}
	return nil
}

func TestRefusalThatIsLoggedWithoutAMarkerKeepsItsCycleID(t *testing.T) {
	for _, isAttemptLost := range []bool{false, true} {
		cluster, submission := supersedeAndStopShard(t, isAttemptLost)
		// A cancellation after the first timeout writes no marker.
		firstTimeoutMS := cluster.DeriveCycle("cycle").FirstTimeoutMs
		cluster.RunUntil("the first timeout on both ledgers", time.Minute, func() bool {
			return min(cluster.GetLedger(1).GetTimeMS(), cluster.GetLedger(2).GetTimeMS()) > firstTimeoutMS
		})
		if err := compareWithLoggedRefusal(t, cluster, submission); err != nil {
			t.Errorf("is_attempt_lost=%t: %v", isAttemptLost, err)
		}
		cluster.RunFor(5 * time.Second)
		cluster.RequireCleanAudit()
	}
}

func TestKnownIssueRefusalThatFormat4LoggedKeepsItsCycleID(t *testing.T) {
	cluster, submission := supersedeAndStopShard(t, true)
	g := newIsolatedGateway(t, cluster)
	g.waitForAnswer(g.startSubmissions(submission))
	cluster.Intercept = func(message *sim.Message) {
		var request pb.CoordinatorRequest
		if message.Ledger != 0 || request.UnmarshalVT(message.Payload) != nil {
			return
		}
		// A shard before version 5 ignores reported_hashlock, as a later one does if it matches no attempt.
		for _, decision := range request.GetDriverUpdate().GetOutcomes() {
			clear(decision.ReportedHashlock)
			copy(message.Payload, pb.Encode(&request))
		}
	}
	knownissue.ExpectFailure(t, "without the shard, cycle_id", compareWithLoggedRefusal(t, cluster, submission))
}
