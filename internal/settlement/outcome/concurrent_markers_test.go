package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// runBeforeMarkers calls action once, between the gateway's read of the ledgers and its first marker.
func (g *gateway) runBeforeMarkers(action func()) {
	g.beforeCall = func(message any) {
		if commands, isWrite := message.([]*pb.LedgerCommand); isWrite && commands[0].GetAbandon() != nil {
			g.beforeCall = func(any) {}
			action()
		}
	}
}

// The shard reaches only ledger 2, and the gateway both. See journal/bugs/outcomes/one-id-two-verdicts.md.
func TestKnownIssueConcurrentRefusalsHaveOneReason(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := prepareLatePair(cluster)
	g := newIsolatedGateway(t, cluster)
	const first = "CYCLE_STATUS_REFUSED REFUSAL_REASON_LEDGER_UNAVAILABLE"
	g.runBeforeMarkers(func() {
		cluster.GetLedger(1).IsDown = true
		cluster.RunFor(5 * time.Second)
		newGateway(t, cluster).requireAnswer(submission, first)
		cluster.GetLedger(1).IsDown = false
	})
	knownissue.ExpectFailure(t, "has answer="+answerAbandoned, compareAnswers(first, g.submitCycle(submission)))
}

// The ledgers get the same markers as in the previous test, but the gateway has reported first.
func TestShardAdoptsTheReasonOfAGatewayThatReachedOneLedger(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := prepareLatePair(cluster)
	newIsolatedGateway(t, cluster, 2).requireAnswer(submission, answerAbandoned)
	cluster.GetLedger(1).IsDown = true
	cluster.RunFor(5 * time.Second)
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandCancel) })
	cluster.Submit(submission)
	cluster.GetLedger(1).IsDown = false
	cluster.RunFor(2 * time.Second)
	release()
	cluster.RunFor(5 * time.Second)
	query := &pb.SubmissionsQuery{SubmissionIds: []string{"cycle"}}
	record := cluster.GetLedger(2).Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
	if reason := record.Submissions[0].Refusal; reason != pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE {
		t.Fatalf("ledger=2 has reason=%s, expected LEDGER_UNAVAILABLE", reason)
	}
	newGateway(t, cluster).requireAnswer(submission, answerAbandoned)
	newIsolatedGateway(t, cluster).requireAnswer(submission, answerAbandoned)
}

// A marker with a submission's digest does not show that its refusal was reported.
func TestConflictThatWroteMarkersStaysAConflict(t *testing.T) {
	cluster := sim.NewCluster(t)
	first, reuse := preparePair(cluster, "cycle", 3, 4), preparePair(cluster, "cycle", 1, 2)
	g := newIsolatedGateway(t, cluster)
	g.runBeforeMarkers(func() { newGateway(t, cluster).requireAnswer(first, answerSettled) })
	g.requireAnswer(reuse, answerConflict)
	newGateway(t, cluster).requireAnswer(reuse, answerConflict)
}
