package live

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAnswerAfterTheBoundCountsIfItPrecedesTheShardsTime(t *testing.T) {
	cycle := &pb.Cycle{FirstTimeoutMs: 60_000, HopCount: 2, StaggerMs: 10_000}
	boundMS := getOutcomeBoundMS(cycle)
	cycle.FinishedAtMs = boundMS + 45_000
	for answeredAtMS, expected := range map[int64]int64{
		0: 0, boundMS: boundMS, boundMS + 3_600: boundMS + 3_600, cycle.FinishedAtMs + 1: 0,
	} {
		if actual := selectAnswerTime(cycle, answeredAtMS); actual != expected {
			t.Errorf("answered_at_ms=%d gave %d, expected %d", answeredAtMS, actual, expected)
		}
	}
}
