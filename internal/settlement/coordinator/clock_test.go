package coordinator_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLedgerOneDayAheadLengthensNoTimeout(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
		cluster.GetLedger(3).SkewMS += (24 * time.Hour).Milliseconds()
		cluster.RunFor(5 * time.Second)

		requireAdmission(t, cluster, "mixed", 1, 3, pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE)
		mixed := cluster.RequireOutcome("mixed", 10*time.Second, refused)
		if mixed.Legs[mixed.GetBlockingLegIndex()].Ledger != 3 {
			t.Errorf("cycle=%v, expected the blocking leg on ledger 3", mixed)
		}
		requireAdmission(t, cluster, "healthy", 1, 2, admitted)
		cycle := cluster.RequireOutcome("healthy", time.Second, settled)
		if timeoutMS := cycle.FirstTimeoutMs - cycle.SubmittedAtMs; timeoutMS > 33_000 || cycle.StaggerMs != 30_000 {
			t.Errorf("first timeout after %d ms and stagger_ms=%d, expected 30 s plus the skew, and 30000",
				timeoutMS, cycle.StaggerMs)
		}
		requireAdmission(t, cluster, "one clock", 3, 3, admitted)
		cluster.RequireOutcome("one clock", 2*time.Second, settled)
	})
}
