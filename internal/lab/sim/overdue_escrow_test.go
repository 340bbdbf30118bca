package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// Every leg is locked and REVEAL is logged. Then the shard and ledger 1 fail, with or without a claim on that ledger.
// The others have the same records in both runs, and atomicity requires a claim in one and a refund in the other.
func TestKnownIssueEscrowIsReleasedByItsBoundWhileAnotherLedgerIsDown(t *testing.T) {
	// The final timeout of three legs is 90 s after their start, and the bound 30 s later.
	const outageDuration = 130 * time.Second
	var (
		err     error
		records [][]string
	)
	for _, expected := range []pb.LegState{pb.LegClaimed, pb.LegRefunded} {
		cluster := startLockedTriangle(t)
		cluster.Intercept = func(message *sim.Message) {
			if message.HasCommand(wire.CommandClaim) {
				message.IsLost, message.IsResponseLost = expected == pb.LegRefunded || message.Ledger != 1, true
			}
		}
		cluster.DropNotices = true
		cluster.RunUntil("REVEAL", time.Second, func() bool {
			return cluster.Shard.GetRecord("cycle").GetPhase() == pb.CyclePhase_CYCLE_PHASE_REVEALED
		})
		cluster.Step()
		cluster.Shard.Kill()
		cluster.RunFor(cluster.Settings.GetLedger(1).CommitDelay + sim.StepMS*time.Millisecond)
		cluster.GetLedger(1).IsDown = true
		cluster.RunFor(outageDuration)

		records = append(records, []string{readRecord(cluster, 2), readRecord(cluster, 3)})
		if status := cluster.GetLedger(3).GetStatus(); status.OverdueLegCount > 0 || status.EscrowTotal > 0 {
			err = fmt.Errorf("ledger=3 has overdue_leg_count=%d and escrow_total=%d, and the cycle has status=%s",
				status.OverdueLegCount, status.EscrowTotal, cluster.DeriveCycle("cycle").GetStatus())
		}
		cluster.GetLedger(1).IsDown = false
		cluster.RunUntilLegs("cycle", 3, expected, 5*time.Second)
	}
	if !slices.Equal(records[0], records[1]) {
		t.Fatalf("the reachable ledgers can tell the runs apart: %q and %q", records[0], records[1])
	}
	knownissue.ExpectFailure(t, "overdue_leg_count=1 and escrow_total=100", err)
}

func readRecord(cluster *sim.Cluster, ledger uint32) string {
	query := &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{SubmissionIds: []string{"cycle"}}}
	return cluster.GetLedger(ledger).Query(&pb.LedgerQuery{Kind: query}).Submissions[0].String()
}
