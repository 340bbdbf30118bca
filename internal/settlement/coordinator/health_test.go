package coordinator_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/coordinator"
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
			config := coordinator.Config{Ledgers: make([]coordinator.LedgerConfig, 1)}
			driver := coordinator.NewDriver(config, coordinator.Changes{TimeMS: 1}, 0)
			queryCount, isUnavailable, streamTimeMS := 0, false, int64(1)
			for nowMS := int64(0); nowMS < durationMS; nowMS += coordinator.TickIntervalMS {
				if nowMS%heartbeatIntervalMS == 0 {
					if testCase.isAdvancing {
						streamTimeMS = nowMS + 1
					}
					driver.HandleStreamTime(1, streamTimeMS, nowMS)
				}
				output := driver.Advance(nowMS)
				for _, call := range output.Calls {
					queryCount++
					if !testCase.isAnswering {
						continue
					}
					response := pb.Encode(&pb.LedgerQueryResult{TimeMs: nowMS + 1})
					if err := driver.HandleResponse(call, response, nowMS); err != nil {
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
