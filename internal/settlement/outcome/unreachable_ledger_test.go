package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const answerLedgerUnavailable = "CYCLE_STATUS_REFUSED REFUSAL_REASON_LEDGER_UNAVAILABLE"

func postCycleOnLedger2(cluster *sim.Cluster) *pb.CycleSubmission {
	return cluster.PostCycle("cycle", 100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 2})
}

// repeatRefusalAfterReuse has the shard refuse a submission while its only ledger is down. After that ledger's
// return, a gateway without the shard gets a reuse of the ID, and then the repetition whose answer is the result.
func repeatRefusalAfterReuse(t *testing.T, restartsShard bool) string {
	cluster := sim.NewCluster(t)
	submission, g := postCycleOnLedger2(cluster), newGateway(t, cluster)
	cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
	cluster.RunFor(5 * time.Second)
	g.requireAnswer(submission, answerLedgerUnavailable)
	if restartsShard {
		cluster.Shard.Restart()
	}
	cluster.GetLedger(2).IsDown = false
	cluster.RunFor(10 * time.Second)
	newIsolatedGateway(t, cluster).submitCycle(halveAmount(submission))
	return newIsolatedGateway(t, cluster).submitCycle(submission)
}

func TestRefusalWithoutALedgerGetsItsMarkerAfterTheOutage(t *testing.T) {
	if err := compareAnswers(answerLedgerUnavailable, repeatRefusalAfterReuse(t, false)); err != nil {
		t.Error(err)
	}
}

func TestDeferredMarkerSurvivesALeaderChange(t *testing.T) {
	if err := compareAnswers(answerLedgerUnavailable, repeatRefusalAfterReuse(t, true)); err != nil {
		t.Error(err)
	}
}

func TestDeferredMarkerIsRepeatedWithTheLoggedReason(t *testing.T) {
	for _, expected := range []string{answerLedgerUnavailable, answerAbandoned} {
		t.Run(expected, func(t *testing.T) {
			cluster := sim.NewCluster(t)
			submission, g := preparePair(cluster, "cycle", 1, 2), newGateway(t, cluster)
			cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
			cluster.RunFor(5 * time.Second)
			if expected == answerAbandoned {
				newIsolatedGateway(t, cluster, 2, 3, 4).requireAnswer(submission, expected)
			}
			g.requireAnswer(submission, expected)
			listed, found := listCycles(cluster, &pb.InFlightCyclesQuery{Unconfirmed: true}), g.lookUpCycle("cycle")
			if len(listed)+len(found.UnconfirmedLedgers) > 0 {
				t.Errorf("the list has %v and the look-up {%v}, expected no unconfirmed_ledgers", listed, found)
			}
			lostCount := 0
			cluster.Intercept = func(message *sim.Message) {
				var request pb.LedgerRequest
				if lostCount == 0 && message.Ledger == 2 && request.UnmarshalVT(message.Payload) == nil &&
					len(request.Commands) > 0 && request.Commands[0].GetAbandon() != nil {
					message.IsLost, lostCount = true, 1
				}
			}
			cluster.GetLedger(2).IsDown = false
			cluster.RunFor(10 * time.Second)
			if phase := cluster.Shard.GetRecord("cycle").GetPhase(); phase != pb.CyclePhase_CYCLE_PHASE_RETIRED || lostCount != 1 {
				t.Errorf("phase=%s and lost_count=%d, expected RETIRED and 1", phase, lostCount)
			}
			newIsolatedGateway(t, cluster, 1).requireAnswer(halveAmount(submission), answerConflict)
			newIsolatedGateway(t, cluster, 1).requireAnswer(submission, expected)
		})
	}
}

func TestRefusalWithoutOneOfItsLedgersGetsThatMarkerAfterTheOutage(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission, g := preparePair(cluster, "cycle", 1, 2), newGateway(t, cluster)
	cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
	cluster.RunFor(5 * time.Second)
	g.requireAnswer(submission, answerLedgerUnavailable)
	cluster.GetLedger(2).IsDown = false
	cluster.RunFor(10 * time.Second)
	newIsolatedGateway(t, cluster, 1).requireAnswer(halveAmount(submission), answerConflict)
	newIsolatedGateway(t, cluster, 1).requireAnswer(submission, answerLedgerUnavailable)
}
