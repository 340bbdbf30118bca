package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestIndexListsAParticipantInBothDirections(t *testing.T) {
	// The records span two windows of the search, and fill 9 values of the hub's bucket.
	const recordCount = 1_200
	cluster := sim.NewCluster(t)
	expectedIDs := map[string][]string{"stranger": nil}
	for record := range recordCount {
		var batch []*pb.CycleSubmission
		for index := range 3 {
			id, payer := fmt.Sprintf("finder/test/%d-%d", record, index), fmt.Sprint("firm-", (3*record+index)%500)
			batch = append(batch, sim.NewExpiredCycle(id, payer))
			for _, participant := range []string{payer, "hub", ""} {
				expectedIDs[participant] = append(expectedIDs[participant], id)
			}
		}
		cluster.SubmitAsFinder(batch...)
	}
	cluster.Shard.Restart()
	for _, participant := range []string{"", "hub", "firm-7", "stranger"} {
		oldestFirst := listPages(t, cluster, func(token []byte) *pb.CoordinatorQuery {
			query := &pb.FinishedCyclesQuery{Participant: participant, Limit: 2, PageToken: token}
			return &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Finished{Finished: query}}
		})
		newestFirst := listPages(t, cluster, func(token []byte) *pb.CoordinatorQuery {
			query := &pb.RecentCyclesQuery{Participant: participant, Status: refused, Limit: 2, PageToken: token}
			return &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Recent{Recent: query}}
		})
		slices.Reverse(newestFirst)
		if expected := expectedIDs[participant]; !slices.Equal(oldestFirst, expected) ||
			!slices.Equal(newestFirst, expected) {
			t.Errorf("participant=%q has %d cycles oldest first and %d newest first, expected the same %d in order",
				participant, len(oldestFirst), len(newestFirst), len(expected))
		}
	}
	for _, id := range expectedIDs["firm-7"] {
		cycle := cluster.Shard.GetCycle(id)
		query := &pb.CoordinatorQuery_Cycles{Cycles: &pb.CyclesQuery{CycleId: cycle.CycleId}}
		if found := cluster.Shard.Query(&pb.CoordinatorQuery{Kind: query}).Cycles; cycle.Status != refused ||
			!proto.Equal(found[0], cycle) {
			t.Errorf("submission_id=%q gave %v, and its cycle_id %v, expected the same refused cycle", id, cycle, found)
		}
	}
}

func TestRepetitionsBeyondTheReadLimitAreRetryable(t *testing.T) {
	cluster := sim.NewCluster(t)
	var submissions []*pb.CycleSubmission
	var outcomes []*pb.Cycle
	for index := range 200 {
		submission := sim.NewExpiredCycle(fmt.Sprint(index), "alice")
		// A gateway's refusal has its outcome in the same entry.
		results := cluster.Shard.Execute(machine.RoleGateway, &pb.CoordinatorRequest{
			Refusals:        []*pb.DerivedRefusal{{Submission: submission, Reason: swap.ReasonAbandoned}},
			SubmissionBatch: wire.EncodeSubmissions(submission),
		}).Results
		if !results[0].Duplicate || !proto.Equal(results[0].Cycle, cluster.Shard.GetCycle(submission.SubmissionId)) {
			t.Fatalf("results=%v, expected the submission to repeat the refusal", results)
		}
		submissions, outcomes = append(submissions, submission), append(outcomes, results[0].Cycle)
	}
	retryableCount := 0
	for index, result := range cluster.Submit(submissions...) {
		if result.Error.GetRetryable() {
			retryableCount++
			result = cluster.Submit(submissions[index])[0]
		}
		if !proto.Equal(result.Cycle, outcomes[index]) {
			t.Fatalf("result=%v, expected cycle=%v", result, outcomes[index])
		}
	}
	if retryableCount != 200-128 {
		t.Errorf("%d repetitions were retryable, expected those after the first 128 records", retryableCount)
	}
}

func TestRefusalAtAdmissionIsADuplicateWithinItsBatch(t *testing.T) {
	cluster, submission := sim.NewCluster(t), sim.NewExpiredCycle("cycle", "alice")
	if results := cluster.Submit(submission, submission); results[0].Duplicate || !results[1].Duplicate {
		t.Fatalf("results=%v, expected only the second to be a duplicate", results)
	}
	expected := cluster.RequireOutcome("cycle", 10*time.Second, refused)
	if actual := cluster.Submit(submission)[0]; !actual.Duplicate || !proto.Equal(actual.Cycle, expected) {
		t.Errorf("result={%v}, expected a duplicate with cycle={%v}", actual, expected)
	}
}
