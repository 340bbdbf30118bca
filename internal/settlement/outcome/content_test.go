package outcome_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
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
