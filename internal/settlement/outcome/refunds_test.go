package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const refunded = pb.CycleStatus_CYCLE_STATUS_REFUNDED

// refundWithoutShard runs submission, of two legs, until they are refunded. It leaves the shard killed.
func refundWithoutShard(cluster *sim.Cluster, submission *pb.CycleSubmission) {
	cluster.Intercept = func(message *sim.Message) { message.IsLost = message.HasCommand(wire.CommandClaim) }
	cluster.Submit(submission)
	killShardAfterLocks(cluster, "cycle")
	cluster.RunFor(65 * time.Second)
}

// restartShardWithoutLedger2 returns a gateway that reaches every other group.
func restartShardWithoutLedger2(t *testing.T, cluster *sim.Cluster) *gateway {
	g := newGateway(t, cluster)
	cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
	cluster.Shard.Restart()
	g.runFor(10 * time.Second)
	return g
}

func requireStatus(t *testing.T, cycle *pb.Cycle, expected pb.CycleStatus) {
	t.Helper()
	if cycle.GetStatus() != expected {
		t.Fatalf("cycle={%v}, expected %s", cycle, expected)
	}
}

func TestUnloggedRefundIsReadWithoutItsLedgers(t *testing.T) {
	for name, isLookUp := range map[string]bool{"look-up": true, "submission": false} {
		t.Run(name, func(t *testing.T) {
			cluster := sim.NewCluster(t)
			submission, g := postCycleOnLedger2(cluster), newIsolatedGateway(t, cluster)
			refundWithoutShard(cluster, submission)
			if isLookUp {
				requireStatus(t, g.lookUpCycle("cycle"), refunded)
			} else {
				requireStatus(t, g.waitForAnswer(g.startSubmissions(submission)).Cycle, refunded)
			}
			g = restartShardWithoutLedger2(t, cluster)
			requireStatus(t, g.lookUpCycle("cycle"), refunded)
			requireStatus(t, g.resolver.CompleteList(t.Context(), 1, listCycles(cluster, &pb.InFlightCyclesQuery{}))[0], refunded)
			requireStatus(t, g.waitForAnswer(g.startSubmissions(submission)).Cycle, refunded)
			cluster.GetLedger(2).IsDown = false
			cluster.RequireOutcome("cycle", 20*time.Second, refunded)
		})
	}
}

// One refund proves the outcome only 10 s after the final timeout.
func TestUnloggedRefundIsReadWithoutItsShardAndOneLedger(t *testing.T) {
	cluster := sim.NewCluster(t)
	refundWithoutShard(cluster, preparePair(cluster, "cycle", 1, 2))
	requireStatus(t, newIsolatedGateway(t, cluster).lookUpCycle("cycle"), refunded)
	requireStatus(t, newIsolatedGateway(t, cluster, 2).lookUpCycle("cycle"), refunded)
}

func TestFinderCannotRecordARefund(t *testing.T) {
	command := &pb.RecordAnswersCommand{Refunds: []*pb.RefundRecord{{}}}
	kind := &pb.LedgerCommand_RecordAnswers{RecordAnswers: command}
	result := sim.NewCluster(t).GetLedger(1).Execute(machine.RoleFinder, &pb.LedgerCommand{Kind: kind})[0]
	if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		t.Errorf("result={%v}, expected PERMISSION_DENIED", result)
	}
}

func TestKnownIssueGatewayWithoutLedgersReadsNoDoubtAfterAnOutcome(t *testing.T) {
	cluster := sim.NewCluster(t)
	refundWithoutShard(cluster, postCycleOnLedger2(cluster))
	requireStatus(t, newIsolatedGateway(t, cluster).lookUpCycle("cycle"), refunded)
	// The shard logs no outcome while it has no answer from a ledger.
	cluster.HoldMessages(func(message *sim.Message) bool { return message.Ledger != 0 })
	cluster.Shard.Restart()
	g := newGateway(t, cluster)
	g.unreachableLedgers = []uint32{1, 2, 3, 4}
	var err error
	if cycle := g.lookUpCycle("cycle"); cycle != nil {
		err = compareAnswers(refunded.String(), cycle.Status.String())
	}
	knownissue.ExpectFailure(t, "has answer=CYCLE_STATUS_IN_DOUBT", err)
}

// See journal/bugs/outcomes/in-doubt-after-refunded.md for the proof that this test cannot pass.
func TestKnownIssueRefundOfAnIsolatedGatewayIsReadWithoutItsLedgers(t *testing.T) {
	cluster := sim.NewCluster(t)
	refundWithoutShard(cluster, postCycleOnLedger2(cluster))
	requireStatus(t, newIsolatedGateway(t, cluster, 1, 3, 4).lookUpCycle("cycle"), refunded)
	status := restartShardWithoutLedger2(t, cluster).lookUpCycle("cycle").GetStatus()
	knownissue.ExpectFailure(t, "has answer=CYCLE_STATUS_IN_DOUBT", compareAnswers(refunded.String(), status.String()))
}

func TestRecordedRefundIsReadAfterTheExpiryOfHistory(t *testing.T) {
	cluster := sim.NewCluster(t)
	refundWithoutShard(cluster, postCycleOnLedger2(cluster))
	requireStatus(t, newIsolatedGateway(t, cluster).lookUpCycle("cycle"), refunded)
	g := restartShardWithoutLedger2(t, cluster)
	for _, ledger := range []uint32{1, 3, 4} {
		cluster.GetLedger(ledger).ExpireHistory()
	}
	requireStatus(t, g.lookUpCycle("cycle"), refunded)
}
