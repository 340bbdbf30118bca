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

func expireLedgerHistory(cluster *sim.Cluster) {
	cluster.RunFor(time.Second)
	for _, ledger := range cluster.GetLedgers() {
		ledger.ExpireHistory()
	}
}

func halveAmount(submission *pb.CycleSubmission) *pb.CycleSubmission {
	halved := proto.CloneOf(submission)
	halved.Amount /= 2
	for _, leg := range halved.Legs {
		leg.Allocations[0].Amount /= 2
	}
	return halved
}

// Each step has a new gateway, which remembers nothing.
func TestRefusalWithoutTheShardOutlivesHistory(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "cycle", 1, 2)
	newIsolatedGateway(t, cluster).requireAnswer(submission, answerAbandoned)
	expireLedgerHistory(cluster)
	newIsolatedGateway(t, cluster).requireAnswer(halveAmount(submission), answerConflict)
	newGateway(t, cluster).requireAnswer(submission, answerAbandoned)
	if balance := cluster.GetLedger(1).GetAccount("alice").Balance; balance != 100 {
		t.Errorf("alice has balance=%d, expected 100", balance)
	}
}

func TestReuseOfARefusedIDIsAConflict(t *testing.T) {
	for name, buildReuse := range map[string]func(*sim.Cluster, *pb.CycleSubmission) *pb.CycleSubmission{
		"amount": func(_ *sim.Cluster, original *pb.CycleSubmission) *pb.CycleSubmission { return halveAmount(original) },
		"ledgers": func(cluster *sim.Cluster, _ *pb.CycleSubmission) *pb.CycleSubmission {
			return preparePair(cluster, "cycle", 3, 4)
		},
		"no_wait": func(_ *sim.Cluster, original *pb.CycleSubmission) *pb.CycleSubmission {
			reuse := proto.CloneOf(original)
			reuse.NoWait = true
			return reuse
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sim.NewCluster(t)
			original := preparePair(cluster, "cycle", 1, 2)
			reuse, second := buildReuse(cluster, original), newIsolatedGateway(t, cluster, 1)
			newIsolatedGateway(t, cluster).requireAnswer(original, answerAbandoned)
			cluster.RunFor(time.Second)
			second.requireAnswer(reuse, answerConflict)
			if count := len(second.unanswered); count != 0 {
				t.Fatalf("%d requests wait for the shard, expected none that could overtake the refusal", count)
			}
			second.isShardUnreachable = false
			second.runFor(time.Second)
			newGateway(t, cluster).requireAnswer(reuse, answerConflict)
			newGateway(t, cluster).requireAnswer(original, answerAbandoned)
		})
	}
}

func TestRefusalIsSeenWithoutTheLedgersOfItsCycle(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := preparePair(cluster, "cycle", 1, 2)
	newIsolatedGateway(t, cluster).requireAnswer(original, answerAbandoned)
	newIsolatedGateway(t, cluster, 1, 2).requireAnswer(preparePair(cluster, "cycle", 3, 4), answerConflict)
	newIsolatedGateway(t, cluster, 1, 2).requireAnswer(original, answerAbandoned)
}

// The shard does not know the refusal yet, and gets the reuse from a request that was under way.
func TestSubmissionThatGotAConflictNeverSettles(t *testing.T) {
	cluster := sim.NewCluster(t)
	newIsolatedGateway(t, cluster, 3, 4).requireAnswer(preparePair(cluster, "cycle", 1, 2), answerAbandoned)
	reuse := preparePair(cluster, "cycle", 3, 4)
	newIsolatedGateway(t, cluster, 3, 4).requireAnswer(reuse, answerUnavailable)
	newIsolatedGateway(t, cluster).requireAnswer(reuse, answerConflict)
	cluster.Submit(reuse)
	cluster.RunFor(time.Second)
	if count := cluster.Shard.GetStatus().InFlightCount; count != 0 || cluster.CountLegs("cycle", pb.LegClaimed) != 0 {
		t.Fatalf("in_flight_count=%d, expected no cycle and no claim", count)
	}
	newGateway(t, cluster).requireAnswer(reuse, answerConflict)
}

func TestConcurrentUsesOfAnIDWaitForTheShard(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster)
	received := g.startSubmissions(preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4))
	g.runFor(15 * time.Second)
	if len(received.results) > 0 {
		t.Fatalf("results=%v without the shard, expected none", received.results)
	}
	g.isShardUnreachable = false
	g.runFor(2 * time.Second)
	counts := map[string]int{}
	for _, result := range received.results {
		counts[describeResult(result)]++
	}
	if counts[answerAbandoned] != 1 || counts[answerConflict] != 1 {
		t.Errorf("answers=%v, expected one refusal and one conflict", counts)
	}
}

func TestExpiredFirstUseGivesNoSecondOutcome(t *testing.T) {
	for _, isFunded := range []bool{true, false} {
		cluster := sim.NewCluster(t)
		original := preparePair(cluster, "cycle", 1, 2)
		if !isFunded {
			original.Legs[0].Allocations[0].ObligationId = "unknown"
		}
		first := newGateway(t, cluster).submitCycle(original)
		expireLedgerHistory(cluster)
		newIsolatedGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 3, 4), answerConflict)
		newIsolatedGateway(t, cluster).requireAnswer(original, answerUnavailable)
		newGateway(t, cluster).requireAnswer(original, first)
	}
}

func TestAnotherGatewayHasTheShardLogARefusal(t *testing.T) {
	cluster := sim.NewCluster(t)
	newIsolatedGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 1, 2), answerAbandoned)
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_UnloggedRefusals{UnloggedRefusals: 1}}
	g := newIsolatedGateway(t, cluster, 1)
	g.runFor(3 * time.Second)
	if kept := cluster.GetLedger(2).Query(query).UnloggedRefusals; len(kept) != 1 {
		t.Fatalf("the ledger has unlogged_refusals=%v before the shard's return, expected one", kept)
	}
	g.isShardUnreachable = false
	g.runFor(2 * time.Second)
	if cycle := cluster.Shard.GetCycle("cycle"); cycle.Status != refused || len(cycle.Legs) != 2 {
		t.Errorf("the shard has cycle={%v}, expected a refusal with 2 legs", cycle)
	}
	if kept := cluster.GetLedger(2).Query(query); kept.RefusalPosition != nil {
		t.Errorf("the ledger has unlogged_refusals=%v, expected none", kept.UnloggedRefusals)
	}
}

func TestDuplicateOfAResentRequestIsFlagged(t *testing.T) {
	for _, isResent := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		g, submission := newIsolatedGateway(t, cluster), preparePair(cluster, "cycle", 1, 2)
		received := g.startSubmissions(submission)
		cluster.Submit(submission)
		cluster.RequireOutcome("cycle", time.Second, settled)
		request := &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submission)}
		g.unanswered[0](cluster.Shard.Execute(machine.RoleGateway, request), isResent)
		if result := g.waitForAnswer(received); !result.Duplicate || result.Resent != isResent {
			t.Errorf("result={%v}, expected duplicate=true and resent=%t", result, isResent)
		}
	}
}
