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
	newIsolatedGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
	expireLedgerHistory(cluster)
	newIsolatedGateway(t, cluster).requireAnswer(halveAmount(submission), answerDerivedRefusal)
	newGateway(t, cluster).requireAnswer(submission, answerAbandoned)
	if balance := cluster.GetLedger(1).GetAccount("alice").Balance; balance != 100 {
		t.Errorf("alice has balance=%d, expected 100", balance)
	}
}

func TestSubmissionDuringAnOutageDoesNotWaitForTheShardsReturn(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster)
	cluster.RunFor(6 * time.Second)
	g.requireAnswer(preparePair(cluster, "cycle", 1, 2), answerDerivedRefusal)
	if count := len(g.unanswered); count != 0 {
		t.Errorf("%d requests wait for the shard, expected none that could overtake an earlier refusal", count)
	}
}

func TestRefusalIsSeenWithoutTheLedgersOfItsCycle(t *testing.T) {
	t.Parallel()
	cluster, original := prepareRefusal(t)
	newIsolatedGateway(t, cluster, 1, 2).requireAnswer(preparePair(cluster, "cycle", 3, 4), answerDerivedRefusal)
	newIsolatedGateway(t, cluster, 1, 2).requireAnswer(original, answerDerivedRefusal)
}

// The shard knows neither refusal yet, and gets the reuse from a request that was under way.
func TestRefusedReuseNeverSettles(t *testing.T) {
	t.Parallel()
	cluster, _ := prepareRefusal(t, 3, 4)
	reuse := preparePair(cluster, "cycle", 3, 4)
	newIsolatedGateway(t, cluster, 3, 4).requireAnswer(reuse, answerUnavailable)
	newIsolatedGateway(t, cluster).requireAnswer(reuse, answerDerivedRefusal)
	cluster.Submit(reuse)
	cluster.RequireOutcome("cycle", time.Second, refused)
}

func TestConcurrentUsesOfAnIDAreAnsweredWithoutTheShard(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster)
	received := g.startSubmissions(preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4))
	g.runFor(7 * time.Second)
	if len(received.results) != 2 || received.results[0].Cycle.GetStatus() != refused ||
		received.results[1].Cycle.GetStatus() != refused {
		t.Errorf("results=%v, expected two refusals", received.results)
	}
}

func TestExpiredFirstUseKeepsItsOutcomeWithoutTheShard(t *testing.T) {
	t.Parallel()
	for expected, isFunded := range map[string]bool{answerSettled: true, answerDerivedRefusal: false} {
		cluster := sim.NewCluster(t)
		original := preparePair(cluster, "cycle", 1, 2)
		if !isFunded {
			original.Legs[0].Allocations[0].ObligationId = "unknown"
		}
		first := newGateway(t, cluster).submitCycle(original)
		expireLedgerHistory(cluster)
		newIsolatedGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 3, 4), answerConflict)
		newIsolatedGateway(t, cluster).requireAnswer(halveAmount(original), answerConflict)
		newIsolatedGateway(t, cluster).requireAnswer(original, expected)
		newGateway(t, cluster).requireAnswer(original, first)
	}
}

func TestExpiredRefusalOfVersion6WaitsForItsShard(t *testing.T) {
	t.Parallel()
	cluster := sim.NewClusterInVersion(t, machine.VersionContentKeys-1)
	original := preparePair(cluster, "cycle", 1, 2)
	original.DeadlineMs = 1
	newGateway(t, cluster).requireAnswer(original, answerDeadline)
	expireLedgerHistory(cluster)
	newIsolatedGateway(t, cluster).requireAnswer(original, answerUnavailable)
	newIsolatedGateway(t, cluster).requireAnswer(halveAmount(original), answerConflict)
	newGateway(t, cluster).requireAnswer(original, answerDeadline)
}

func TestAnotherGatewayHasTheShardLogARefusal(t *testing.T) {
	cluster := sim.NewCluster(t)
	newIsolatedGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 1, 2), answerDerivedRefusal)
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
