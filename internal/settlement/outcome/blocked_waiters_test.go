package outcome_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestBlockedWaitersLimitOnlySubmissionsOnTheirLedgers(t *testing.T) {
	// The waiter limit is 1.
	cluster := sim.NewCluster(t, "max_in_flight_cycles=2")
	g := newIsolatedGateway(t, cluster, 1, 2)
	submissionCount := 0
	// listRejectedIndexes submits one batch, with a cycle on each of firstLedgers and its successor.
	listRejectedIndexes := func(firstLedgers ...uint32) (indexes []uint64) {
		var submissions []*pb.CycleSubmission
		for _, ledger := range firstLedgers {
			submissionCount++
			submissions = append(submissions, preparePair(cluster, fmt.Sprint(submissionCount), ledger, ledger+1))
		}
		for _, result := range g.startSubmissions(submissions...).results {
			indexes = append(indexes, result.Index)
		}
		g.runFor(10 * time.Second)
		return indexes
	}
	listRejectedIndexes(1)
	if indexes, expected := listRejectedIndexes(1, 3, 3), []uint64{0, 2}; !slices.Equal(indexes, expected) {
		t.Errorf("rejected indexes=%v during the outage, expected %v", indexes, expected)
	}
	g.unreachableLedgers = nil
	g.runFor(time.Second)
	if indexes, expected := listRejectedIndexes(1, 3), []uint64{1}; !slices.Equal(indexes, expected) {
		t.Errorf("rejected indexes=%v after the outage, expected %v", indexes, expected)
	}
}
