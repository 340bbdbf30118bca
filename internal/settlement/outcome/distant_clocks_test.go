package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func setLedgerOneDayAhead(cluster *sim.Cluster) {
	cluster.GetLedger(2).SkewMS += (24 * time.Hour).Milliseconds()
	cluster.RunFor(5 * time.Second)
}

func TestRefusalForDistantClocksKeepsItsReasonWithoutTheShard(t *testing.T) {
	const expected = "CYCLE_STATUS_REFUSED REFUSAL_REASON_LEDGER_UNAVAILABLE"
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "cycle", 1, 2)
	setLedgerOneDayAhead(cluster)
	measureCompleteMS := func() int64 {
		result := cluster.GetLedger(1).Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{
			Submissions: &pb.SubmissionsQuery{},
		}})
		return result.TimeMs - result.CompleteFromMs
	}
	completeMS := measureCompleteMS()
	g := newGateway(t, cluster)
	received := g.startSubmissions(submission)
	cluster.Shard.Restart()
	if actual := describeResult(g.waitForAnswer(received)); actual != expected {
		t.Fatalf("answer=%s, expected %s", actual, expected)
	}
	newIsolatedGateway(t, cluster).requireAnswer(submission, expected)
	if actualMS := measureCompleteMS(); actualMS < completeMS-time.Minute.Milliseconds() {
		t.Errorf("the history is complete for %d ms, expected about %d ms as before the refusal", actualMS, completeMS)
	}
}

func TestReuseWithDistantClocksDoesNotOvertakeARefusal(t *testing.T) {
	cluster, original := prepareRefusal(t)
	setLedgerOneDayAhead(cluster)
	cluster.Submit(halveAmount(original))
	cluster.RunFor(5 * time.Second)
	newGateway(t, cluster).requireAnswer(original, answerAbandoned)
}
