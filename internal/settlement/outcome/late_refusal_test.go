package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The cycle's only ledger is down past the first timeout. The shard or the client's gateway reaches it first.
func TestLateCancellationKeepsTheShardsReason(t *testing.T) {
	const expected = pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE
	for _, isGatewayFirst := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		submission := cluster.PostCycle("cycle", 100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 2})
		g := newGateway(t, cluster)
		cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
		received := g.startSubmissions(submission)
		g.runFor(40 * time.Second)
		cluster.GetLedger(2).IsDown, g.unreachableLedgers = false, nil
		if isGatewayFirst {
			g.tracker.CheckWaiters(t.Context())
		}
		logged := cluster.RequireOutcome("cycle", 10*time.Second, refused)
		for source, cycle := range map[string]*pb.Cycle{
			"shard": logged, "ledger": cluster.DeriveCycle("cycle"), "gateway": g.waitForAnswer(received).Cycle,
		} {
			if cycle.GetReason() != expected {
				t.Errorf("is_gateway_first=%t: the %s has reason=%s, expected %s",
					isGatewayFirst, source, cycle.GetReason(), expected)
			}
		}
	}
}
