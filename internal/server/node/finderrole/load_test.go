package finderrole

import (
	"testing"
	"time"
)

func TestBacklogGrowsOnlyWhileThePlannerIsNeverIdle(t *testing.T) {
	t.Parallel()
	const stepTime, stepCount = 10 * time.Millisecond, 100
	var meter backlogMeter
	now := time.Unix(1, 0)
	for _, round := range []struct{ idleTime, expected time.Duration }{
		{2 * minIdleTime, stepTime},
		{0, stepTime + stepTime*(stepCount+1)/2},
		{2 * minIdleTime, stepTime},
	} {
		for range stepCount {
			startedAt := now.Add(round.idleTime)
			now = startedAt.Add(stepTime)
			meter.finishStep(startedAt, now)
		}
		if actual := meter.finishRound(); actual != round.expected {
			t.Errorf("backlog=%s with idle_time=%s, expected %s", actual, round.idleTime, round.expected)
		}
	}
}
