package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestNewestFirstMergesShards(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "shard_count=3")...)
	settleCycle := func(id string) string {
		return f.submitAndExpect(t, f.prepareCycle(t, id, 9, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED).SubmissionId
	}
	var expected []string
	for index := range 12 {
		expected = append(expected, settleCycle(fmt.Sprint("initial", index)))
	}
	for _, limit := range []uint32{1, 5, 100} {
		var actual, added []string
		var finishTimes []int64
		request := &pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_NEWEST_FIRST, Limit: limit}
		for cycle, err := range f.operator.IterateCycles(newTestContext(t), request) {
			requireNoError(t, err)
			actual, finishTimes = append(actual, cycle.SubmissionId), append(finishTimes, -cycle.FinishedAtMs)
			// Outcomes that follow the first page must not appear on later ones.
			if len(added) < 4 {
				added = append(added, settleCycle(fmt.Sprintf("added%d-%d", limit, len(added))))
			}
		}
		slices.Sort(actual)
		slices.Sort(expected)
		if !slices.Equal(actual, expected) || !slices.IsSorted(finishTimes) {
			t.Errorf("limit=%d listed %q with negated finish times %d, expected %q in descending order of time",
				limit, actual, finishTimes, expected)
		}
		expected = append(expected, added...)
	}
}
