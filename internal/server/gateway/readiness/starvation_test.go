package readiness

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyLastingLatenessWithoutCPUTimeIsStarvation(t *testing.T) {
	t.Parallel()
	punctual, late := slices.Repeat([]time.Duration{checkInterval}, 30), slices.Repeat([]time.Duration{2 * checkInterval}, 30)
	for name, testCase := range map[string]struct {
		sleeps         []time.Duration
		busyCoreCount  float64
		expectsStarved bool
	}{
		"idle":          {sleeps: punctual},
		"throttled":     {sleeps: late, busyCoreCount: 0.2, expectsStarved: true},
		"saturated":     {sleeps: late, busyCoreCount: 1.9},
		"paused once":   {sleeps: slices.Concat(punctual, []time.Duration{time.Minute})},
		"has recovered": {sleeps: slices.Concat(late, punctual)},
	} {
		now, cpuTime, isStarved := time.Unix(0, 0), time.Duration(0), false
		detector := starvationDetector{threadCount: 2, periodStart: now}
		for _, sleep := range testCase.sleeps {
			now, cpuTime = now.Add(sleep), cpuTime+time.Duration(float64(sleep)*testCase.busyCoreCount)
			isStarved = detector.addSleep(now, cpuTime)
		}
		if isStarved != testCase.expectsStarved {
			t.Errorf("%s: is_starved=%t, expected %t", name, isStarved, testCase.expectsStarved)
		}
	}
}
