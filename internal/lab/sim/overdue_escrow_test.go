package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueEscrowIsReleasedByItsBoundWhileAnotherLedgerIsDown(t *testing.T) {
	// The final timeout of three legs is 90 s after their start, and the bound 30 s later.
	const outageDuration = 130 * time.Second
	cluster := sim.NewCluster(t)
	cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
	cluster.RunUntilLegs("cycle", 3, pb.LegLocked, 2*time.Second)
	cluster.Shard.Kill()
	cluster.GetLedger(1).IsDown = true
	cluster.RunFor(outageDuration)

	var err error
	if status := cluster.GetLedger(3).GetStatus(); status.OverdueLegCount > 0 || status.EscrowTotal > 0 {
		err = fmt.Errorf("ledger=3 has overdue_leg_count=%d and escrow_total=%d, and the cycle has status=%s",
			status.OverdueLegCount, status.EscrowTotal, cluster.DeriveCycle("cycle").GetStatus())
	}
	knownissue.ExpectFailure(t, "overdue_leg_count=1 and escrow_total=100", err)
}
