package outcome_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestReuseWithOtherNoWaitIsAConflictWithoutTheShard(t *testing.T) {
	for _, noWait := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		original := preparePair(cluster, "cycle", 1, 2)
		reuse := proto.CloneOf(original)
		original.NoWait, reuse.NoWait = noWait, !noWait
		newGateway(t, cluster).requireAnswer(original, answerSettled)
		newIsolatedGateway(t, cluster).requireAnswer(reuse, answerConflict)
		newIsolatedGateway(t, cluster).requireAnswer(original, answerSettled)
	}
}

func TestReuseOfAnIDWithoutReservedLegsIsAConflictWithoutTheShard(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := prepareLatePair(cluster)
	reuse := preparePair(cluster, "other", 1, 2)
	reuse.SubmissionId = original.SubmissionId
	newGateway(t, cluster).requireAnswer(original, answerDeadline)
	for _, unreachable := range []uint32{1, 2} {
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(reuse, answerConflict)
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(original, answerDeadline)
	}
}

func invertNoWait(original *pb.CycleSubmission) *pb.CycleSubmission {
	reuse := proto.CloneOf(original)
	reuse.NoWait = !original.NoWait
	return reuse
}

func hasDigests(message *sim.Message) bool {
	var request pb.LedgerRequest
	return message.Ledger != 0 && request.UnmarshalVT(message.Payload) == nil && len(request.Commands) == 1 &&
		request.Commands[0].GetRecordDigests() != nil
}

func TestLostDigestIsSentAgain(t *testing.T) {
	for _, isFunded := range []bool{true, false} {
		for _, isReported := range []bool{true, false} {
			t.Run(fmt.Sprintf("is_funded=%t,is_reported=%t", isFunded, isReported), func(t *testing.T) {
				cluster := sim.NewCluster(t)
				original := preparePair(cluster, "cycle", 1, 2)
				if !isFunded {
					original.Legs[0].Allocations[0].ObligationId = "unknown"
				}
				endMS := cluster.GetNowMS() + 1_000
				cluster.Intercept = func(message *sim.Message) {
					if hasDigests(message) && cluster.GetNowMS() < endMS {
						message.IsRefused, message.IsLost = isReported, !isReported
					}
				}
				first := newGateway(t, cluster).submitCycle(original)
				if isFunded && first != answerSettled {
					t.Fatalf("answer=%s, expected %s", first, answerSettled)
				}
				cluster.RunFor(3 * time.Second)
				newIsolatedGateway(t, cluster).requireAnswer(invertNoWait(original), answerConflict)
				newIsolatedGateway(t, cluster).requireAnswer(original, first)
			})
		}
	}
}

// lockAndStopShard leaves a cycle that has every leg locked, and that no shard claims or cancels.
func lockAndStopShard(cluster *sim.Cluster, isDigestLost bool) *pb.CycleSubmission {
	original := preparePair(cluster, "cycle", 1, 2)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.HasCommand(wire.CommandClaim) || isDigestLost && hasDigests(message)
	}
	cluster.Submit(original)
	cluster.RunFor(500 * time.Millisecond)
	cluster.Shard.Kill()
	cluster.RunFor(time.Minute)
	return original
}

func TestEachLedgerOfARefundedCycleDetectsAReuse(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := lockAndStopShard(cluster, false)
	for _, unreachable := range []uint32{1, 2} {
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(invertNoWait(original), answerConflict)
	}
}

func TestKnownIssueReuseIsDetectedIfTheShardStopsAfterALostDigest(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := lockAndStopShard(cluster, true)
	newIsolatedGateway(t, cluster).submitCycle(original)
	var err error
	if answer := newIsolatedGateway(t, cluster).submitCycle(invertNoWait(original)); answer != answerConflict {
		err = fmt.Errorf("the reuse has answer=%s, expected %s", answer, answerConflict)
	}
	knownissue.ExpectFailure(t, "answer=CYCLE_STATUS_REFUNDED", err)
}
