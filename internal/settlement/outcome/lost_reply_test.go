package outcome_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The gateway then asks with a query, whose cycle has no no_wait.
func TestReuseWithOtherNoWaitIsAConflictAfterALostReply(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := preparePair(cluster, "cycle", 1, 2)
	newGateway(t, cluster).requireAnswer(original, answerSettled)
	reuse := proto.CloneOf(original)
	reuse.NoWait = true
	for expected, submission := range map[string]*pb.CycleSubmission{answerConflict: reuse, answerSettled: original} {
		g := newIsolatedGateway(t, cluster)
		received := g.startSubmissions(submission)
		g.unanswered[0](buildFailure(pb.ErrorCode_ERROR_CODE_UNAVAILABLE), false)
		g.isShardUnreachable = false
		if actual := describeResult(g.waitForAnswer(received)); actual != expected {
			t.Errorf("no_wait=%t has answer=%s, expected %s", submission.NoWait, actual, expected)
		}
	}
}
