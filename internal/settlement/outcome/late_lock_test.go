package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The clock of ledger 2 is ahead. Its lock report reaches ledger 1 before the reservation, and before that one's timeout.
func TestReservationAfterALockReportGivesOneOutcome(t *testing.T) {
	cluster := sim.NewCluster(t)
	release := cluster.HoldMessages(func(message *sim.Message) bool {
		return message.Ledger == 1 && message.HasCommand(wire.CommandReserve)
	})
	cluster.Submit(preparePair(cluster, "cycle", 1, 2))
	cluster.RunUntilLegs("cycle", 1, pb.LegLocked, time.Second)
	firstTimeoutMS := cluster.Shard.GetRecord("cycle").Terms.FirstTimeoutMs
	cluster.Shard.Kill()
	cluster.RunUntil("1 s before the first timeout", time.Minute, func() bool {
		return cluster.GetLedger(1).GetStatus().TimeMs >= firstTimeoutMS-1_000
	})
	release()
	cluster.RunFor(50 * time.Second)
	// Neither look-up may leave a marker for the other.
	cluster.GetLedger(2).IsDown = true
	alone := cluster.DeriveCycle("cycle").GetStatus()
	cluster.GetLedger(2).IsDown = false
	if together := cluster.DeriveCycle("cycle").GetStatus(); alone != together || !alone.IsFinal() {
		t.Errorf("ledger 1 alone gives status=%s, and both ledgers give %s", alone, together)
	}
}
