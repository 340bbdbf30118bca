package outcome_test

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// emptiedLedgerGateway sees ledger 2 as it is after an accepted loss of all its data.
type emptiedLedgerGateway struct {
	*gateway
	lossMS int64
}

func (g emptiedLedgerGateway) QueryLedger(
	ctx context.Context, ledger uint32, query *pb.LedgerQuery, timeout time.Duration,
) *pb.LedgerQueryResult {
	result := g.gateway.QueryLedger(ctx, ledger, query, timeout)
	if ledger == 2 {
		result.Submissions, result.LossAcceptedBeforeMs = []*pb.SubmissionRecord{{}}, g.lossMS
	}
	return result
}

func TestLedgerThatLostItsClaimCausesNoRefundOnAnother(t *testing.T) {
	cluster := sim.NewCluster(t)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Ledger == 3 && message.HasCommand(wire.CommandClaim)
	}
	cluster.GetLedger(3).IsWatcherPaused = true
	cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
	cluster.RunUntilLegs("cycle", 2, pb.LegClaimed, 5*time.Second)
	cluster.Shard.Kill()
	cluster.GetLedger(1).IsDown = true
	environment := emptiedLedgerGateway{newIsolatedGateway(t, cluster, 1), cluster.GetNowMS()}
	cluster.RunFor(cluster.Settings.FirstTimeout + 10*time.Second)
	resolver := outcome.NewResolver(environment, cluster.Settings.LedgerCount, cluster.Settings.GetShards())
	if cycle, _ := resolver.FindBySubmissionID(t.Context(), "cycle"); cycle == nil {
		t.Fatal("the look-up finds no cycle")
	}
	// The simulated ledger 2 still has the secret.
	cluster.GetLedger(2).IsDown, cluster.GetLedger(3).IsWatcherPaused = true, false
	cluster.RunFor(20 * time.Second)
	cluster.GetLedger(1).IsDown = false
	cluster.RunUntilLegs("cycle", 3, pb.LegClaimed, 5*time.Second)
}

func TestLedgerThatLostItsClaimCausesNoRefusal(t *testing.T) {
	for name, unreachableLedgers := range map[string][]uint32{"claim": nil, "escrow": {1}, "no trace": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			cluster := sim.NewCluster(t)
			cluster.Intercept = func(message *sim.Message) {
				message.IsLost = message.Ledger == 3 && message.HasCommand(wire.CommandClaim)
			}
			cluster.GetLedger(3).IsWatcherPaused = true
			cluster.Deposit(100, sim.NewTriangle()...)
			submission := cluster.PostCycle("cycle", 100, sim.NewTriangle()...)
			cluster.Submit(submission)
			cluster.RunUntilLegs("cycle", 2, pb.LegClaimed, 5*time.Second)
			cluster.Shard.Kill()
			g := newIsolatedGateway(t, cluster, unreachableLedgers...)
			g.useEnvironment(emptiedLedgerGateway{g, cluster.GetNowMS()})
			g.beforeCall = func(message any) {
				if commands, _ := message.([]*pb.LedgerCommand); len(commands) > 0 && commands[0].GetAbandon() != nil {
					t.Fatalf("commands=%v, expected no marker", commands)
				}
			}
			received := g.startSubmissions(submission)
			g.runFor(cluster.Settings.Stagger)
			if result := g.waitForAnswer(received); result.Cycle.GetStatus().IsFinal() {
				t.Errorf("result={%v}, expected no final status", result)
			}
			if cycle, _ := g.resolver.FindBySubmissionID(t.Context(), "cycle"); cycle.GetStatus().IsFinal() {
				t.Errorf("cycle={%v}, expected no final status", cycle)
			}
		})
	}
}
