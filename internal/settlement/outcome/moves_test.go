package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startMoveCluster funds alice on ledger 1, and makes bank-1 a provider for ledger 2.
func startMoveCluster(t *testing.T) *sim.Cluster {
	cluster := sim.NewCluster(t)
	cluster.Deposit(1000, sim.Hop{Payer: "alice", Ledger: 1}, sim.Hop{Payer: "bank-1", Ledger: 2})
	for ledger := range uint32(2) {
		limit := &pb.UpdateSettingsCommand{RequestId: "limit", Participant: "bank-1", Settings: &pb.AccountSettings{ProviderLimit: new(int64(1000))}}
		cluster.GetLedger(ledger+1).Execute(machine.RoleGateway, &pb.LedgerCommand{Kind: &pb.LedgerCommand_UpdateSettings{UpdateSettings: limit}})
	}
	return cluster
}

func buildMove(provider string, amount int64) *pb.CycleSubmission {
	const requester, providing = pb.MoveRole_MOVE_ROLE_REQUESTER, pb.MoveRole_MOVE_ROLE_PROVIDER
	return &pb.CycleSubmission{SubmissionId: swap.MovePrefix + "id", Amount: amount, Legs: []*pb.Leg{
		swap.NewCashLeg(1, "alice", provider, amount, &pb.LegPurpose{PayerRole: requester, PayeeRole: providing}),
		swap.NewCashLeg(2, provider, "alice", amount, &pb.LegPurpose{PayerRole: providing, PayeeRole: requester}),
	}}
}

func TestRepeatedMoveMayHaveAnotherProvider(t *testing.T) {
	t.Parallel()
	cluster := startMoveCluster(t)
	first, second := newGateway(t, cluster), newGateway(t, cluster)
	inFlight := first.startSubmissions(buildMove("bank-1", 100))
	second.requireAnswer(buildMove("bank-2", 100), answerSettled)
	first.waitForAnswer(inFlight)
	newIsolatedGateway(t, cluster).requireAnswer(buildMove("bank-3", 100), answerSettled)
	newIsolatedGateway(t, cluster).requireAnswer(buildMove("bank-1", 50), answerConflict)
	for _, leg := range newIsolatedGateway(t, cluster, 2).waitForMove(buildMove("bank-3", 100)).Legs {
		if leg.Payer != "bank-1" && leg.Payee != "bank-1" {
			t.Errorf("leg={%v}, expected the provider of the first request", leg)
		}
	}

	expireLedgerHistory(cluster)
	cluster.Shard.ExpireHistory()
	newIsolatedGateway(t, cluster).requireAnswer(buildMove("bank-4", 100), answerUnavailable)
	g := newIsolatedGateway(t, cluster)
	g.runFor(10 * time.Second)
	heldBack := g.startSubmissions(buildMove("bank-5", 100))
	g.isShardUnreachable = false
	if answer := describeResult(g.waitForAnswer(heldBack)); answer != answerSettled {
		t.Errorf("the repetition during the shard's return has answer=%s, expected %s", answer, answerSettled)
	}
	g.requireAnswer(buildMove("bank-1", 50), answerConflict)
}

func (g *gateway) waitForMove(submission *pb.CycleSubmission) *pb.Cycle {
	g.t.Helper()
	result := g.waitForAnswer(g.startSubmissions(submission))
	if result.Error != nil {
		g.t.Fatalf("submission={%v} has error=%v", submission, result.Error)
	}
	return result.Cycle
}

func TestEachRequestOfAMoveKeepsItsRefusal(t *testing.T) {
	t.Parallel()
	cluster := startMoveCluster(t)
	g := newIsolatedGateway(t, cluster)
	g.requireAnswer(buildMove("bank-1", 100), answerDerivedRefusal)
	g.requireAnswer(buildMove("bank-1", 200), answerDerivedRefusal)
	g = newGateway(t, cluster)
	g.runFor(10 * time.Second)
	g.requireAnswer(buildMove("bank-2", 100), answerAbandoned)
	g.requireAnswer(buildMove("bank-2", 200), answerDerivedRefusal)
	g.requireAnswer(buildMove("bank-2", 300), answerConflict)
	newIsolatedGateway(t, cluster).requireAnswer(buildMove("bank-3", 300), answerConflict)
}

// The reuse has a leg on ledger 2, where the first move has expired, and one on ledger 3, which has the copy of its marker.
func TestCopiedRefusalOfAnExpiredMoveRefusesNoReuse(t *testing.T) {
	t.Parallel()
	for expected, hasConflictRecord := range map[string]bool{answerConflict: true, answerUnavailable: false} {
		cluster := startMoveCluster(t)
		first, reuse := buildMove("bank-1", 5000), buildMove("bank-1", 100)
		reuse.Legs[0].Ledger = 3
		requireStatus(t, newGateway(t, cluster).waitForMove(first), refused)
		requireStatus(t, newIsolatedGateway(t, cluster).lookUpCycle(first.SubmissionId), refused)
		if hasConflictRecord {
			newIsolatedGateway(t, cluster).requireAnswer(reuse, answerConflict)
		}
		expireLedgerHistory(cluster)
		newIsolatedGateway(t, cluster, 1).requireAnswer(reuse, expected)
		newGateway(t, cluster).requireAnswer(reuse, answerConflict)
	}
}
