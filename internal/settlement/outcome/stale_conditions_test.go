package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// A shard that was cut off has logged every ledger as unavailable, and then gets a request that was under way.
// It learns of the gateway's refusal either from the ledgers or from that gateway.
func TestShardThatWasCutOffAdoptsTheReportedReason(t *testing.T) {
	for _, reachesLedgers := range []bool{true, false} {
		cluster := sim.NewCluster(t)
		submission, g := preparePair(cluster, "cycle", 1, 2), newIsolatedGateway(t, cluster)
		g.requireAnswer(submission, answerAbandoned)
		cluster.GetLedger(1).IsDown, cluster.GetLedger(2).IsDown = true, true
		cluster.RunFor(5 * time.Second)
		cluster.Submit(submission)
		cluster.RunFor(500 * time.Millisecond)
		if reachesLedgers {
			cluster.GetLedger(1).IsDown, cluster.GetLedger(2).IsDown = false, false
		} else {
			g.isShardUnreachable, g.unreachableLedgers = false, []uint32{1, 2}
			g.runFor(time.Second)
		}
		if reason := cluster.RequireOutcome("cycle", 3*time.Second, refused).Reason; reason != swap.ReasonAbandoned {
			t.Errorf("reaches_ledgers=%t gave reason=%s, expected %s", reachesLedgers, reason, swap.ReasonAbandoned)
		}
	}
}
