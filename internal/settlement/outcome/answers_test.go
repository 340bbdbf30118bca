package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func killShardAfterLocks(cluster *sim.Cluster, submissionID string) {
	cluster.RunUntilLegs(submissionID, 2, pb.LegLocked, time.Second)
	cluster.Shard.Kill()
}

func TestLedgersRecordWhenAnOutcomeWasGivenWithoutTheShard(t *testing.T) {
	for name, runOutage := range map[string]func(cluster *sim.Cluster) (submissionID string){
		"submission": func(cluster *sim.Cluster) string {
			g := newGateway(t, cluster)
			g.startSubmissions(preparePair(cluster, "cycle", 1, 2))
			killShardAfterLocks(cluster, "cycle")
			g.isShardUnreachable = true
			g.runFor(pairBound)
			return "cycle"
		},
		"look-up": func(cluster *sim.Cluster) string {
			cluster.Submit(preparePair(cluster, "cycle", 1, 2))
			killShardAfterLocks(cluster, "cycle")
			cluster.RunFor(pairBound - 5*time.Second)
			newIsolatedGateway(t, cluster).lookUpCycle("cycle")
			return "cycle"
		},
		"finder": func(cluster *sim.Cluster) string {
			f := newFinder(t, cluster)
			f.submitFoundCycle()
			killShardAfterLocks(cluster, foundID)
			f.isShardUnreachable = true
			f.runFor(pairBound)
			return foundID
		},
		"late look-up": func(cluster *sim.Cluster) string {
			cluster.Submit(preparePair(cluster, "cycle", 1, 2))
			killShardAfterLocks(cluster, "cycle")
			cluster.RunFor(pairBound + time.Second)
			newIsolatedGateway(t, cluster).lookUpCycle("cycle")
			return "cycle"
		},
	} {
		cluster := sim.NewCluster(t)
		id := runOutage(cluster)
		cluster.RunFor(10 * time.Second)
		cluster.Shard.Restart()
		cluster.RunFor(5 * time.Second)
		cycle := newGateway(t, cluster).lookUpCycle(id)
		boundMS := cycle.FirstTimeoutMs + cycle.StaggerMs + swap.ReleaseBoundMS
		if cycle.FinishedAtMs <= boundMS || cycle.AnsweredAtMs == 0 || (cycle.AnsweredAtMs > boundMS) != (name == "late look-up") {
			t.Errorf("recipient=%q gave cycle={%v} with bound_ms=%d", name, cycle, boundMS)
		}
	}
}

// Without a record, the audit judges the shard's later time, which the ledger's outage does not explain.
func TestLookUpAfterALedgersOutageIsRecorded(t *testing.T) {
	cluster := sim.NewCluster(t)
	cluster.Submit(preparePair(cluster, "cycle", 1, 2))
	killShardAfterLocks(cluster, "cycle")
	cluster.GetLedger(1).IsDown = true
	cluster.RunFor(pairBound + 2*time.Second)
	cluster.GetLedger(1).IsDown = false
	cluster.RunFor(10 * time.Second)
	if cycle := newIsolatedGateway(t, cluster).lookUpCycle("cycle"); !cycle.GetStatus().IsFinal() {
		t.Fatalf("cycle={%v}, expected an outcome", cycle)
	}
	if newIsolatedGateway(t, cluster).lookUpCycle("cycle").AnsweredAtMs == 0 {
		t.Error("answered_at_ms=0, expected the time of the first look-up")
	}
}

// The audit fails outcome_bound for a cycle that has neither of the two times within its bound.
func TestTimelyAnswerIsRecordedIfItsGatewayStops(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newGateway(t, cluster)
	received := g.startSubmissions(preparePair(cluster, "cycle", 1, 2))
	killShardAfterLocks(cluster, "cycle")
	g.isShardUnreachable = true
	// The gateway does not run after this answer.
	answered := g.waitForAnswer(received).Cycle
	boundMS := answered.GetFirstTimeoutMs() + answered.GetStaggerMs() + swap.ReleaseBoundMS
	if !answered.GetStatus().IsFinal() || cluster.GetNowMS() > boundMS {
		t.Fatalf("cycle={%v} at time_ms=%d, expected an outcome by bound_ms=%d", answered, cluster.GetNowMS(), boundMS)
	}
	cluster.RunFor(pairBound)
	cluster.Shard.Restart()
	cluster.RunFor(5 * time.Second)
	if cycle := newGateway(t, cluster).lookUpCycle("cycle"); cycle.FinishedAtMs > boundMS && cycle.AnsweredAtMs == 0 {
		t.Errorf("answered_at_ms=0 and finished_at_ms=%d, expected a time by bound_ms=%d", cycle.FinishedAtMs, boundMS)
	}
}
