package coordinator_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine/snapshottest"
	"github.com/cervane/cervane/internal/settlement/coordinator"
)

// unstoredFields need not survive a snapshot.
var unstoredFields = []string{
	// Configuration, and the leader's subscription to changes.
	"Machine.shard", "Machine.inspect", "Machine.changes", "Machine.takenChanges", "Machine.isFollowed",
	// Zeroed memory for a future leader.
	"Machine.standby",
	// Scratch space of one entry.
	"Machine.applyContext", "outcomeIndex.pendingKeys",
	// Stored together as a record's legs.
	"Record.submission", "Record.revealedAllocations", "Record.PairLegs", "Record.IsTrade",
	// Indexes and sums that Restore rebuilds.
	"Record.Slot", "Record.idHash", "state.conditions", "state.load",
}

func TestSnapshotHoldsEveryField(t *testing.T) {
	cluster := sim.NewCluster(t)
	cluster.StartCycle("finished", 100, sim.NewTriangle()...)
	cluster.RunFor(5 * time.Second)
	cluster.StartCycle("in-flight", 100, sim.NewTriangle()...)
	newMachine := func() snapshottest.Machine { return coordinator.NewMachine(1) }
	snapshottest.RequireStoredFields(t, cluster.Shard.GetMachine(), newMachine, unstoredFields...)
}
