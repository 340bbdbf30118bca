package capacity_test

import (
	"testing"

	"github.com/cervane/cervane/internal/base/capacity"
)

func TestGroupsOfFinishedItemsAreMeasuredOverTheirLatency(t *testing.T) {
	const drainTimeMS, groupSize, stepMS = 8_000, 1_000, 50
	for latencyMS, expectedCount := range map[int64]int{100: 80_000, 1_000: 8_000, 4_000: 2_000} {
		var meter capacity.Meter
		maxCount, nowMS := 0, int64(0)
		for ; nowMS <= 5*latencyMS; nowMS += stepMS {
			for index := 0; nowMS > 0 && nowMS%latencyMS == 0 && index < groupSize; index++ {
				meter.AddFinished(latencyMS)
			}
			maxCount = max(maxCount, meter.MeasureDrainable(nowMS, drainTimeMS))
		}
		if maxCount != expectedCount {
			t.Errorf("latency_ms=%d gives drainable_count=%d, expected %d", latencyMS, maxCount, expectedCount)
		}
		for endMS := nowMS + drainTimeMS/2; nowMS < endMS; nowMS += stepMS {
			meter.MeasureDrainable(nowMS, drainTimeMS)
		}
		if count := meter.MeasureDrainable(nowMS, drainTimeMS); count != 0 {
			t.Errorf("latency_ms=%d leaves drainable_count=%d after a pause, expected 0", latencyMS, count)
		}
	}
}
