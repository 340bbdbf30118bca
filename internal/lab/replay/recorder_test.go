package replay

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestBatchedOutcomesAreTimedByTheirReceipt(t *testing.T) {
	var format dayfile.Format
	format.AddLedger("USD", 2)
	recorder := newRecorder(format, time.Minute)
	startTime := recorder.startClock()
	createSample := func(scheduledMS int64, offset time.Duration) outcomeSample {
		return outcomeSample{
			status: pb.CycleStatus_CYCLE_STATUS_SETTLED, scheduledMS: scheduledMS, receivedAt: startTime.Add(offset),
		}
	}
	recorder.recordOutcomes(
		createSample(2000, 2700*time.Millisecond), createSample(100, 400*time.Millisecond),
		createSample(0, -time.Second))
	report := recorder.createReport()
	if expected := (Latency{P50: 300, P99: 700, Max: 700}); report.Latency != expected {
		t.Errorf("latency is %+v, expected %+v", report.Latency, expected)
	}
	for second, expectedCount := range []int64{1, 0, 1} {
		if count := report.Series[second].CyclesSettled; count != expectedCount {
			t.Errorf("second=%d: cycles_settled=%d, expected %d", second, count, expectedCount)
		}
	}
}
