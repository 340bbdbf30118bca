package outcome_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const answerDeadline = "CYCLE_STATUS_REFUSED REFUSAL_REASON_DEADLINE_EXCEEDED"

func prepareLatePair(cluster *sim.Cluster) *pb.CycleSubmission {
	submission := preparePair(cluster, "cycle", 1, 2)
	submission.DeadlineMs = 1
	return submission
}

func TestRefusalAtAdmissionKeepsItsReasonWithoutTheShard(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := prepareLatePair(cluster)
	newGateway(t, cluster).requireAnswer(submission, answerDeadline)
	newIsolatedGateway(t, cluster).requireAnswer(submission, answerDeadline)
}

func TestAdmissionAdoptsTheReasonThatAGatewayHasReported(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := prepareLatePair(cluster)
	newIsolatedGateway(t, cluster).requireAnswer(submission, answerAbandoned)
	newGateway(t, cluster).requireAnswer(submission, answerAbandoned)
}

func TestRefusalForAFailedLedgerLeavesNoCycleInFlight(t *testing.T) {
	const expected = "CYCLE_STATUS_REFUSED REFUSAL_REASON_LEDGER_UNAVAILABLE"
	for _, failsSecondLedger := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		submission := preparePair(cluster, "cycle", 1, 2)
		cluster.GetLedger(1).IsDown = true
		cluster.RunFor(5 * time.Second)
		cluster.GetLedger(2).IsDown = failsSecondLedger
		g := newGateway(t, cluster)
		g.unreachableLedgers = []uint32{1, 2}
		received := g.startSubmissions(submission)
		cluster.Shard.Restart()
		if actual := describeResult(g.waitForAnswer(received)); actual != expected {
			t.Errorf("answer=%s, expected %s", actual, expected)
		}
		if status := cluster.Shard.GetStatus(); status.InFlightCount+status.CancellingCount != 0 {
			t.Errorf("the shard has status={%v}, expected no cycle", status)
		}
	}
}

func compareAnswers(first, second string) error {
	if first != second {
		return fmt.Errorf("the ID has answer=%s after answer=%s", second, first)
	}
	return nil
}

// See journal/bugs/outcomes/one-id-two-verdicts.md for the proof that this and the next test cannot pass.
func TestKnownIssueReuseIsDetectedWithoutAnyGroupOfTheFirstUse(t *testing.T) {
	cluster := sim.NewCluster(t)
	newGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 1, 2), answerSettled)
	answer := newIsolatedGateway(t, cluster, 1, 2).submitCycle(preparePair(cluster, "cycle", 3, 4))
	knownissue.ExpectFailure(t, "has answer="+answerAbandoned, compareAnswers(answerConflict, answer))
}

func TestKnownIssueRefusalHasOneReasonWithoutASharedLedger(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := prepareLatePair(cluster)
	cluster.GetLedger(1).IsDown = true
	cluster.RunFor(5 * time.Second)
	first := newGateway(t, cluster).submitCycle(submission)
	second := newIsolatedGateway(t, cluster, 2).submitCycle(submission)
	knownissue.ExpectFailure(t, "has answer="+answerAbandoned, compareAnswers(first, second))
}

// The burst exceeds the 1,000 refusals for an overload that a shard has under way.
func TestEveryRefusalOfABurstKeepsItsReasonWithoutTheShard(t *testing.T) {
	for _, isOverload := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		template := preparePair(cluster, "template", 1, 2)
		submissions := make([]*pb.CycleSubmission, 1_010)
		for index := range submissions {
			submissions[index] = &pb.CycleSubmission{SubmissionId: fmt.Sprint(index), Amount: 100, Legs: template.Legs}
			if !isOverload {
				submissions[index].DeadlineMs = 1
			}
		}
		g := newGateway(t, cluster)
		if isOverload {
			congestion := &pb.DriverUpdate{Admission: &pb.AdmissionConditions{CongestionLimit: 1}}
			cluster.Shard.Execute(machine.RoleSelf, &pb.CoordinatorRequest{DriverUpdate: congestion})
		}
		g.followOutcomes()
		received := g.startSubmissions(submissions...)
		g.runFor(2 * time.Second)
		overloadedCount := 0
		for _, result := range received.results {
			id := submissions[result.Index].SubmissionId
			logged, derived := cluster.Shard.GetCycle(id), cluster.DeriveCycle(id)
			if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_OVERLOADED {
				overloadedCount++
			}
			if logged.Status.IsFinal() == (result.Error != nil) || logged.Reason != derived.GetReason() {
				t.Fatalf("result={%v} is logged as {%v}, and the ledgers have {%v}", result, logged, derived)
			}
		}
		if len(received.results) != len(submissions) || isOverload != (overloadedCount > 0) {
			t.Errorf("is_overload=%t gave result_count=%d and overloaded_count=%d",
				isOverload, len(received.results), overloadedCount)
		}
	}
}

// The first copy of the request may still reach the shard.
func TestOverloadOfAResentSubmissionIsNotTheAnswer(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster)
	received := g.startSubmissions(preparePair(cluster, "cycle", 1, 2))
	overload := &pb.SubmissionResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "injected failure")}
	g.unanswered[0](&pb.CoordinatorResponse{Results: []*pb.SubmissionResult{overload}}, true)
	g.isShardUnreachable = false
	if actual := describeResult(g.waitForAnswer(received)); actual != answerSettled {
		t.Errorf("answer=%s, expected %s", actual, answerSettled)
	}
}

func TestKnownIssueReuseOnUnmarkedLedgersDoesNotOvertakeARefusal(t *testing.T) {
	cluster, original := prepareRefusal(t, 3, 4)
	cluster.Submit(preparePair(cluster, "cycle", 3, 4))
	cluster.RunFor(5 * time.Second)
	repeated := newGateway(t, cluster).submitCycle(original)
	knownissue.ExpectFailure(t, "has answer="+answerConflict, compareAnswers(answerAbandoned, repeated))
}
