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

func submitAsFinder(cluster *sim.Cluster, submissions ...*pb.CycleSubmission) *pb.CoordinatorResponse {
	request := &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submissions...)}
	return cluster.Shard.Execute(machine.RoleFinder, request)
}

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
			submitAsFinder(cluster, postFoundCycle(cluster))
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
		if response := submitAsFinder(cluster, first, second); response.Error != nil || len(response.Results) > 0 {
			t.Fatalf("response=%v, expected no error and no result", response)
		}
		cluster.RunFor(300 * time.Millisecond)
		cluster.Shard.Restart()
	}
	cluster.RequireOutcome("finder/test/2", 2*time.Second, settled)
	requireIdle(t, cluster)
	submitAsFinder(cluster, first, second)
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

// buildExpiredCycle returns a submission that the shard refuses at admission.
func buildExpiredCycle(submissionID, payer string) *pb.CycleSubmission {
	return &pb.CycleSubmission{SubmissionId: submissionID, Amount: 1, DeadlineMs: 1, Legs: []*pb.Leg{
		{Ledger: 2, Payer: payer, Payee: "hub"}, {Ledger: 1, Payer: "hub", Payee: payer},
	}}
}

func TestIndexListsAParticipantInBothDirections(t *testing.T) {
	// The records span two windows of the search, and fill 9 values of the hub's bucket.
	const recordCount = 1_200
	cluster := sim.NewCluster(t)
	expectedIDs := map[string][]string{"stranger": nil}
	for record := range recordCount {
		var batch []*pb.CycleSubmission
		for index := range 3 {
			id, payer := fmt.Sprintf("finder/test/%d-%d", record, index), fmt.Sprint("firm-", (3*record+index)%500)
			batch = append(batch, buildExpiredCycle(id, payer))
			for _, participant := range []string{payer, "hub", ""} {
				expectedIDs[participant] = append(expectedIDs[participant], id)
			}
		}
		submitAsFinder(cluster, batch...)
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
		submission := buildExpiredCycle(fmt.Sprint(index), "alice")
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
	cluster, submission := sim.NewCluster(t), buildExpiredCycle("cycle", "alice")
	if results := cluster.Submit(submission, submission); results[0].Duplicate || !results[1].Duplicate {
		t.Fatalf("results=%v, expected only the second to be a duplicate", results)
	}
	expected := cluster.RequireOutcome("cycle", 10*time.Second, refused)
	if actual := cluster.Submit(submission)[0]; !actual.Duplicate || !proto.Equal(actual.Cycle, expected) {
		t.Errorf("result={%v}, expected a duplicate with cycle={%v}", actual, expected)
	}
}
