package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestListHasEachCycleOnce(t *testing.T) {
	for _, pageInterval := range []time.Duration{0, 10 * time.Millisecond, 50 * time.Millisecond, 2 * time.Second} {
		cluster := sim.NewCluster(t)
		var expected []string
		for index := range 30 {
			if index == 8 {
				cluster.RunFor(2 * time.Second)
			}
			id := fmt.Sprint(index * 7 % 30)
			cluster.StartCycle(id, 100, sim.Hop{Payer: "a" + id, Ledger: 1}, sim.Hop{Payer: "b" + id, Ledger: 2})
			expected = append(expected, id)
		}
		actual := listPages(t, cluster, func(pageToken []byte) *pb.CoordinatorQuery {
			if len(pageToken) > 0 {
				cluster.RunFor(pageInterval)
			}
			return &pb.CoordinatorQuery{
				Kind: &pb.CoordinatorQuery_All{All: &pb.AllCyclesQuery{Limit: 2, PageToken: pageToken}},
			}
		})
		slices.Sort(actual)
		if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			t.Errorf("with %s between pages the list is %v, expected each of %v once", pageInterval, actual, expected)
		}
	}
}
