package driver_test

import (
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/test/longtest"
)

// countStepsToOutcome restarts the shard after restartStep steps, unless that is negative.
func countStepsToOutcome(t *testing.T, restartStep int) (stepCount int) {
	cluster := sim.NewCluster(t, "min_commit_delay=400ms", "max_commit_delay=400ms")
	cluster.SubmitAsFinder(postFoundCycle(cluster))
	for ; !sim.IsFinal(cluster.Shard.GetCycle("finder/test/1")); stepCount++ {
		if stepCount == restartStep {
			cluster.Shard.Restart()
		}
		cluster.Step()
	}
	cluster.RequireOutcome("finder/test/1", time.Second, settled)
	requireIdle(t, cluster)
	return stepCount
}

func TestTakeoverDoesNotRepeatACommitDelay(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	const maxDelayMS = 200
	normalCount := countStepsToOutcome(t, -1)
	for restartStep := 0; restartStep < normalCount; restartStep += 7 {
		if delayMS := (countStepsToOutcome(t, restartStep) - normalCount) * sim.StepMS; delayMS > maxDelayMS {
			t.Errorf("a takeover after %d ms delayed the cycle by %d ms, expected at most %d",
				restartStep*sim.StepMS, delayMS, maxDelayMS)
		}
	}
}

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
