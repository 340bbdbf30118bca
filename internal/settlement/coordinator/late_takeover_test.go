package coordinator_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The ledgers' tombstones have expired, so they answer the repeated claim with NOT_FOUND.
func TestReturningShardReadsEndedSwapsAtOnce(t *testing.T) {
	cluster := sim.NewCluster(t)
	cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
	cluster.RunUntilLegs("cycle", 1, pb.LegClaimed, time.Second)
	cluster.Shard.Kill()
	cluster.RunFor(40 * time.Second)
	cluster.Shard.Restart()
	cluster.RequireOutcome("cycle", 500*time.Millisecond, settled)
}
