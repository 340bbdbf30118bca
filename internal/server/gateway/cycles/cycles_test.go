package cycles_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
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

// The restarted gateway has no settlement bound.
func TestSettledCycleIsAwaitedWithoutItsShardAndOneLedger(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"ledger_count=2", "gateway_count=1"}, apitest.SingleProcessGroups...)...)
	ctx, request := apitest.NewTestContext(t), &pb.GetCycleRequest{SubmissionId: "cycle"}
	f.SubmitAndExpect(t, f.PrepareCycle(t, "cycle", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	_, resumeShard := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "coordinator"})
	defer resumeShard()
	_, resumeLedger := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/2"})
	f.KillNodes("gateway")()
	api := f.NewClientWithoutRetries(t)
	clustertest.WaitUntil(t, func() error {
		cycle, err := api.GetCycle(ctx, request)
		if err == nil {
			t.Fatalf("cycle={%v}, expected UNAVAILABLE", cycle)
		}
		if rejection := client.GetError(err); !rejection.Retryable || !strings.Contains(rejection.Message, "ledgers=[2]") {
			return err
		}
		return nil
	})
	// The watch reads the cycle at least once while the ledger is paused.
	defer time.AfterFunc(3*time.Second, resumeLedger).Stop()
	stream, err := api.WatchCycle(ctx, request)
	require.NoError(t, err)
	defer func() { _ = stream.Close() }()
	if !stream.Receive() || stream.Msg().Status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Errorf("the watch has cycle={%v} and error=%v first, expected SETTLED", stream.Msg(), stream.Err())
	}
}
