package driver_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// postFoundCycle posts debts of 30 and 100 on each leg, and returns a cycle of pair legs over 100.
func postFoundCycle(cluster *sim.Cluster) *pb.CycleSubmission {
	hops := sim.NewTriangle()
	cluster.Deposit(200, hops...)
	cluster.PostCycle("older", 30, hops...)
	submission := cluster.PostCycle("newer", 100, hops...)
	submission.SubmissionId = "finder/test/1"
	for _, leg := range submission.Legs {
		leg.Allocations = nil
	}
	return submission
}

func TestPairLegsKeepTheirAllocationsAcrossATakeover(t *testing.T) {
	expected := &pb.Leg{Allocations: []*pb.Allocation{{ObligationId: "older", Amount: 30},
		{ObligationId: "newer", Amount: 70}}}
	for stepCount := 0; stepCount < 90; stepCount += 3 {
		runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
			cluster.SubmitAsFinder(postFoundCycle(cluster))
			for range stepCount {
				cluster.Step()
			}
			cluster.Shard.Restart()
			for _, leg := range cluster.RequireOutcome("finder/test/1", 1500*time.Millisecond, settled).Legs {
				if !proto.Equal(&pb.Leg{Allocations: leg.Allocations}, expected) {
					t.Errorf("a takeover after %d steps gave leg=%v, expected %v", stepCount, leg, expected)
				}
			}
			requireIdle(t, cluster)
		})
	}
}

func TestResentFinderBatchStartsNoCycle(t *testing.T) {
	cluster := sim.NewCluster(t)
	first := postFoundCycle(cluster)
	second := proto.CloneOf(first)
	second.SubmissionId, second.Amount = "finder/test/2", 10
	for range 3 {
		if response := cluster.SubmitAsFinder(first, second); response.Error != nil || len(response.Results) > 0 {
			t.Fatalf("response=%v, expected no error and no result", response)
		}
		cluster.RunFor(300 * time.Millisecond)
		cluster.Shard.Restart()
	}
	cluster.RequireOutcome("finder/test/2", 2*time.Second, settled)
	requireIdle(t, cluster)
	cluster.SubmitAsFinder(first, second)
	if count := cluster.Shard.GetStatus().SubmittedCount; count != 2 {
		t.Errorf("submitted_count=%d, expected 2", count)
	}
}

func TestMalformedBatchChangesNothing(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := postFoundCycle(cluster)
	batch := wire.EncodeSubmissions(submission, submission)
	response := cluster.Shard.Execute(machine.RoleFinder, &pb.CoordinatorRequest{SubmissionBatch: batch[:len(batch)-1]})
	if count := cluster.Shard.GetStatus().SubmittedCount; count != 0 ||
		response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		t.Errorf("response=%v and submitted_count=%d, expected INVALID_ARGUMENT and 0", response, count)
	}
}
