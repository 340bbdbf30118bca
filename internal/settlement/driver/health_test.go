package driver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"

	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStreamTimeReplacesStatusQueries(t *testing.T) {
	const durationMS, heartbeatIntervalMS = 5_000, 200
	testCases := []struct {
		name                     string
		isAdvancing, isAnswering bool
		expectedQueryCount       int
		isUnavailabilityExpected bool
	}{
		{name: "healthy", isAdvancing: true, isAnswering: true, expectedQueryCount: 6},
		{name: "stream repeats its time", isAnswering: true, expectedQueryCount: 20},
		{name: "queries are lost", isAdvancing: true, expectedQueryCount: 5, isUnavailabilityExpected: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			config := driver.Config{Ledgers: make([]driver.LedgerConfig, 1)}
			leader := driver.New(config, coordinator.Changes{TimeMS: 1}, driver.Standby{}, 0)
			queryCount, isUnavailable, streamTimeMS := 0, false, int64(1)
			for nowMS := int64(0); nowMS < durationMS; nowMS += driver.TickIntervalMS {
				if nowMS%heartbeatIntervalMS == 0 {
					if testCase.isAdvancing {
						streamTimeMS = nowMS + 1
					}
					leader.HandleStreamTime(1, streamTimeMS, nowMS)
				}
				output := leader.Advance(nowMS)
				for _, call := range output.Calls {
					queryCount++
					if !testCase.isAnswering {
						continue
					}
					response := pb.Encode(&pb.LedgerQueryResult{TimeMs: nowMS + 1})
					if err := leader.HandleResponse(call, response, nowMS); err != nil {
						t.Fatal(err)
					}
				}
				request := &pb.CoordinatorRequest{}
				if err := request.UnmarshalVT(slices.Concat(output.Proposals...)); err != nil {
					t.Fatal(err)
				}
				for _, condition := range request.DriverUpdate.GetAdmission().GetLedgers() {
					isUnavailable = condition.Unavailable
				}
			}
			if queryCount != testCase.expectedQueryCount || isUnavailable != testCase.isUnavailabilityExpected {
				t.Errorf("query_count=%d is_unavailable=%t, expected %d and %t",
					queryCount, isUnavailable, testCase.expectedQueryCount, testCase.isUnavailabilityExpected)
			}
		})
	}
}

func TestLedgerOneDayAheadLengthensNoTimeout(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
		cluster.GetLedger(3).SkewMS += (24 * time.Hour).Milliseconds()
		cluster.RunFor(5 * time.Second)

		requireAdmission(t, cluster, "mixed", 1, 3, pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE)
		mixed := cluster.RequireOutcome("mixed", 10*time.Second, refused)
		if mixed.Legs[mixed.GetBlockingLegIndex()].Ledger != 3 {
			t.Errorf("cycle=%v, expected the blocking leg on ledger 3", mixed)
		}
		requireAdmission(t, cluster, "healthy", 1, 2, admitted)
		cycle := cluster.RequireOutcome("healthy", time.Second, settled)
		if timeoutMS := cycle.FirstTimeoutMs - cycle.SubmittedAtMs; timeoutMS > 33_000 || cycle.StaggerMs != 30_000 {
			t.Errorf("first timeout after %d ms and stagger_ms=%d, expected 30 s plus the skew, and 30000",
				timeoutMS, cycle.StaggerMs)
		}
		requireAdmission(t, cluster, "one clock", 3, 3, admitted)
		cluster.RequireOutcome("one clock", 2*time.Second, settled)
	})
}
