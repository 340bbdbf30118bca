package outcome_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func buildFailure(code pb.ErrorCode) *pb.CoordinatorResponse {
	return &pb.CoordinatorResponse{Error: pb.NewError(code, "injected failure")}
}

// The reply to the first attempt arrives while a check, which resubmits or abandons the cycle, probes the shard.
func TestRejectionDuringACheckIsNotTheAnswer(t *testing.T) {
	invalid := &pb.SubmissionResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "injected failure")}
	for name, reply := range map[string]*pb.CoordinatorResponse{
		"overloaded": buildFailure(pb.ErrorCode_ERROR_CODE_OVERLOADED),
		"invalid":    {Results: []*pb.SubmissionResult{invalid}},
	} {
		for expected, staysUnreachable := range map[string]bool{answerSettled: false, answerDerivedRefusal: true} {
			cluster := sim.NewCluster(t)
			g := newIsolatedGateway(t, cluster)
			received := g.startSubmissions(preparePair(cluster, "cycle", 1, 2))
			cluster.RunFor(6 * time.Second)
			g.beforeCall = func(message any) {
				if query, isProbe := message.(*pb.CoordinatorQuery); !isProbe || query.GetStatus().GetWithSettlementBound() {
					return
				}
				g.beforeCall, g.isShardUnreachable = func(any) {}, staysUnreachable
				g.unanswered[0](reply, false)
			}
			if actual := describeResult(g.waitForAnswer(received)); actual != expected {
				t.Errorf("reply=%s gave answer=%s, expected %s", name, actual, expected)
			}
		}
	}
}

func TestOverloadBeforeAnyCheckHasNoEffect(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster)
	submission := preparePair(cluster, "cycle", 1, 2)
	received := g.startSubmissions(submission)
	g.unanswered[0](buildFailure(pb.ErrorCode_ERROR_CODE_OVERLOADED), false)
	if actual := describeResult(g.waitForAnswer(received)); actual != "ERROR_CODE_OVERLOADED" {
		t.Fatalf("answer=%s, expected OVERLOADED", actual)
	}
	g.runFor(15 * time.Second)
	newGateway(t, cluster).requireAnswer(submission, answerSettled)
}

func TestUndecodableReplyIsNotTheAnswer(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster)
	submission := preparePair(cluster, "cycle", 1, 2)
	received := g.startSubmissions(submission)
	cluster.Submit(submission)
	g.isShardUnreachable = false
	g.unanswered[0](buildFailure(pb.ErrorCode_ERROR_CODE_INTERNAL), false)
	if actual := describeResult(g.waitForAnswer(received)); actual != answerSettled {
		t.Fatalf("answer=%s, expected %s", actual, answerSettled)
	}
}

func TestSubmissionThatNoGroupHasIsUncertainAndThenRefused(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster, 1, 2)
	g.requireAnswer(preparePair(cluster, "cycle", 1, 2), answerUnavailable)
	g.isShardUnreachable, g.unreachableLedgers = false, nil
	g.runFor(time.Second)
	if cycle := cluster.Shard.GetCycle("cycle"); cycle.Status != refused || cycle.Reason != swap.ReasonAbandoned {
		t.Fatalf("the shard has cycle={%v}, expected a refusal with reason=%s", cycle, swap.ReasonAbandoned)
	}
}

func TestUncertainSubmissionKeepsTheOutcomeThatItsShardHas(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster, 1, 2)
	submission := preparePair(cluster, "cycle", 1, 2)
	cluster.Submit(submission)
	g.requireAnswer(submission, answerUnavailable)
	g.isShardUnreachable, g.unreachableLedgers = false, nil
	g.requireAnswer(submission, answerSettled)
	if status := cluster.Shard.GetCycle("cycle").Status; status != settled {
		t.Fatalf("the shard has status=%s, expected %s", status, settled)
	}
}
