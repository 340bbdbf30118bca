package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// refuseWithoutLedger2 has the shard refuse a submission whose only ledger is down, and leaves that ledger down.
func refuseWithoutLedger2(t *testing.T, cluster *sim.Cluster) *pb.CycleSubmission {
	cluster.Deposit(100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 2})
	submission, g := postCycleOnLedger2(cluster), newGateway(t, cluster)
	cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
	cluster.RunFor(5 * time.Second)
	g.requireAnswer(submission, answerLedgerUnavailable)
	return submission
}

func repeatAfterReuse(g *gateway, submission *pb.CycleSubmission) string {
	g.submitCycle(halveAmount(submission))
	return newIsolatedGateway(g.t, g.cluster, g.unreachableLedgers...).submitCycle(submission)
}

// checkRefusalAfterTheLedgersReturn has ledger 2 return while the shard is down, so that it gets no deferred marker.
func checkRefusalAfterTheLedgersReturn(t *testing.T, unreachableLedgers ...uint32) error {
	cluster := sim.NewCluster(t)
	submission := refuseWithoutLedger2(t, cluster)
	cluster.Shard.Kill()
	cluster.GetLedger(2).IsDown = false
	cluster.RunFor(10 * time.Second)
	g := newIsolatedGateway(t, cluster, unreachableLedgers...)
	return compareAnswers(answerLedgerUnavailable, repeatAfterReuse(g, submission))
}

func TestRefusalWithoutALedgerIsReadFromTheOtherLedgers(t *testing.T) {
	if err := checkRefusalAfterTheLedgersReturn(t); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueReuseOnALedgerWithoutTheMarkerKeepsTheRefusal(t *testing.T) {
	t.Run("the ledger returns while the shard is down", func(t *testing.T) {
		knownissue.ExpectFailure(t, "has answer="+answerConflict, checkRefusalAfterTheLedgersReturn(t, 1, 3, 4))
	})
	t.Run("the shard has withdrawn a reuse", func(t *testing.T) {
		cluster, submission := prepareRefusal(t, 2)
		newGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 3, 4), answerConflict)
		newGateway(t, cluster).requireAnswer(submission, answerAbandoned)
		cluster.RunFor(10 * time.Second)
		answer := repeatAfterReuse(newIsolatedGateway(t, cluster, 1, 3, 4), submission)
		knownissue.ExpectFailure(t, "has answer="+answerConflict, compareAnswers(answerAbandoned, answer))
	})
}

func TestExpiredSettlementIsRepeatedAfterAShardsLoss(t *testing.T) {
	for _, variant := range []string{"repetition first", "reuse first", "expired on one ledger"} {
		t.Run(variant, func(t *testing.T) {
			cluster, submission := loseClaimedCycle(t, 3, 40*time.Second)
			g := newGateway(t, cluster)
			if cluster.GetLedger(2).ExpireHistory(); variant != "expired on one ledger" {
				expireLedgerHistory(cluster)
			}
			if variant == "reuse first" {
				g.requireAnswer(halveAmount(submission), answerConflict)
			}
			if result := g.waitForAnswer(g.startSubmissions(submission)); describeResult(result) != answerSettled || !result.Duplicate {
				t.Fatalf("result={%v}, expected a settled duplicate", result)
			}
			g.requireAnswer(halveAmount(submission), answerConflict)
			requireOneClaimOnEachLedger(t, cluster)

			g.unreachableLedgers = []uint32{3}
			received := g.startSubmissions(submission)
			if g.runFor(5 * time.Second); len(received.results) > 0 {
				t.Fatalf("results=%v, expected none without ledger=3", received.results)
			}
			g.unreachableLedgers = nil
			requireStatus(t, g.waitForAnswer(received).Cycle, settled)
		})
	}
}

func TestKnownIssueExpiredRefundIsRepeatedAfterAShardsLoss(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "cycle", 1, 2)
	expected := loseUnsettledCycle(cluster, submission, 0, time.Second)
	expireLedgerHistory(cluster)
	answer := newGateway(t, cluster).submitCycle(submission)
	knownissue.ExpectFailure(t, "has answer="+answerConflict, compareAnswers(expected, answer))
}

// Ledger 1 has the same record as in an outage without any outcome, which must read IN_DOUBT.
func TestKnownIssueLoggedRefusalIsReadFromALedgerThatMissedItsCancellation(t *testing.T) {
	cluster := sim.NewCluster(t)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Ledger == 1 && message.HasCommand(wire.CommandCancel)
	}
	submission := preparePair(cluster, "cycle", 1, 2)
	submission.Legs[1].Allocations[0].ObligationId = "unknown"
	cluster.Submit(submission)
	cluster.RunFor(2 * time.Second)
	requireStatus(t, cluster.Shard.GetCycle("cycle"), refused)
	status := newIsolatedGateway(t, cluster, 2).lookUpCycle("cycle").GetStatus()
	knownissue.ExpectFailure(t, "has answer=CYCLE_STATUS_IN_DOUBT", compareAnswers(refused.String(), status.String()))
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
