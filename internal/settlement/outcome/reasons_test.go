package outcome_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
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

// See journal/bug-one-id-two-verdicts.md for the proof that this and the next test cannot pass.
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

func TestKnownIssueReuseDoesNotOvertakeARefusal(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := preparePair(cluster, "cycle", 1, 2)
	newIsolatedGateway(t, cluster).requireAnswer(original, answerAbandoned)
	newGateway(t, cluster).submitCycle(halveAmount(original))
	repeated := newGateway(t, cluster).submitCycle(original)
	knownissue.ExpectFailure(t, "has answer="+answerConflict, compareAnswers(answerAbandoned, repeated))
}
