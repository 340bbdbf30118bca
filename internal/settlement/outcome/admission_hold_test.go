package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Nobody renews or ends the hold.
func TestSubmissionWaitsForAHoldOfAdmission(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission, g := preparePair(cluster, "cycle", 3, 4), newGateway(t, cluster)
	hold := &pb.CoordinatorRequest{AdmissionHoldMs: new(time.Hour.Milliseconds())}
	if cluster.Shard.Execute(machine.RoleGateway, hold).IsAdmissionHeld ||
		!cluster.Shard.Execute(machine.RoleAdmin, hold).IsAdmissionHeld {
		t.Fatal("expected a hold for the admin, and for no gateway")
	}
	received := g.startSubmissions(submission)
	newFinder(t, cluster).submitFoundCycle()
	for range 2 {
		if status := cluster.Shard.GetStatus(); status.InFlightCount != 0 || status.SubmittedCount != 1 {
			t.Fatalf("the shard has status={%v}, expected only the refusal of the found cycle", status)
		}
		g.runFor(time.Second)
	}
	if actual := describeResult(g.waitForAnswer(received)); actual != answerSettled {
		t.Errorf("answer=%s, expected %s", actual, answerSettled)
	}
}
