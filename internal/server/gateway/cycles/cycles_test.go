package cycles_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestNewestFirstMergesShards(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "shard_count=3")...)
	settleCycle := func(id string) string {
		return f.SubmitAndExpect(t, f.PrepareCycle(t, id, 9, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED).SubmissionId
	}
	var expected []string
	for index := range 12 {
		expected = append(expected, settleCycle(fmt.Sprint("initial", index)))
	}
	for _, limit := range []uint32{1, 5, 100} {
		var actual, added []string
		var finishTimes []int64
		request := &pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_NEWEST_FIRST, Limit: limit}
		for cycle, err := range f.Operator.IterateCycles(apitest.NewTestContext(t), request) {
			require.NoError(t, err)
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

func TestFinishedCycleIsKeptUntilItsDayIsClosed(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"replica_count=1"}, apitest.ShortHistory...)...)
	f.CloseDay(t, "2020-01-01", false)
	cycle := f.SubmitAndExpect(t, f.PrepareCycle(t, "open-day", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	time.Sleep(7 * time.Second) // ShortHistory has history_retention=5s.
	listed, err := f.Operator.ListCycles(apitest.NewTestContext(t), &pb.ListCyclesRequest{})
	require.NoError(t, err)
	if len(listed.Cycles) != 1 || listed.Cycles[0].CycleId != cycle.CycleId {
		t.Fatalf("cycles=%v after history_retention, expected the one of the open day", listed.Cycles)
	}
	f.CloseDay(t, "2020-01-02", false)
	// The last closed day is retained for the audit.
	f.CloseDay(t, "2020-01-03", false)
	waitForExpiry(f, t, "open-day")
}
