package threads

import (
	"runtime"
	"testing"
	"time"
)

func TestThreadCountFollowsUsage(t *testing.T) {
	samples := []struct {
		name          string
		busyCores     float64
		lateness      time.Duration
		hasBacklog    bool
		expectedCount int
	}{
		{name: "idle within the delay", busyCores: 0.01, expectedCount: 16},
		{name: "idle after the delay", busyCores: 0.01, expectedCount: 1},
		{name: "light load", busyCores: 0.3, expectedCount: 1},
		{name: "one saturated thread", busyCores: 1, expectedCount: 3},
		{name: "three saturated threads", busyCores: 3, expectedCount: 9},
		{name: "limit", busyCores: 9, expectedCount: 16},
		{name: "gap in the load", busyCores: 0, expectedCount: 16},
		{name: "load resumes", busyCores: 6, expectedCount: 16},
		{name: "lower load within the delay", busyCores: 0.5, expectedCount: 16},
		{name: "lower load after the delay", busyCores: 0.5, expectedCount: 2},
		{name: "two starved threads", busyCores: 0.3, lateness: starvedLateness, expectedCount: 4},
		{name: "contention ends", busyCores: 0.3, expectedCount: 4},
		{name: "light load under contention", busyCores: 0.1, lateness: time.Second, expectedCount: 1},
		{name: "starved with a backlog", busyCores: 0.09, hasBacklog: true, expectedCount: 3},
		{name: "backlog ends within the delay", busyCores: 0.09, expectedCount: 3},
		{name: "backlog ends after the delay", busyCores: 0.09, expectedCount: 1},
		{name: "backlog of busy threads", busyCores: 2, hasBacklog: true, expectedCount: 6},
	}
	now := time.Unix(0, 0)
	scaler := &Scaler{minCount: 1, maxCount: 16, count: 16, requiredAt: now, sampledAt: now}
	for _, sample := range samples {
		now = now.Add(time.Second)
		cpuTime := scaler.cpuTime + time.Duration(sample.busyCores*float64(time.Second))
		if sample.hasBacklog {
			scaler.ReportBacklog()
		}
		if count := scaler.computeCount(now, cpuTime, sample.lateness); count != sample.expectedCount {
			t.Errorf("%s: count=%d, expected %d", sample.name, count, sample.expectedCount)
		}
	}
}

func TestScalerRespectsConfiguredCounts(t *testing.T) {
	testCases := []struct {
		name, variable                        string
		maxCount, expectedLimit, expectedIdle int
	}{
		{name: "no limit", expectedLimit: 4, expectedIdle: 1},
		{name: "limit below the cores", maxCount: 2, expectedLimit: 2, expectedIdle: 1},
		{name: "limit above the cores", maxCount: 8, expectedLimit: 4, expectedIdle: 1},
		{name: "variable", variable: "4", maxCount: 2, expectedLimit: 4, expectedIdle: 4},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Setenv("GOMAXPROCS", testCase.variable)
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
			defer limit.Store(0)
			scaler := NewScaler(testCase.maxCount)
			scaler.sampledAt, scaler.requiredAt = time.Time{}, time.Time{}
			scaler.Adjust(time.Now())
			if idle := runtime.GOMAXPROCS(0); GetLimit() != testCase.expectedLimit || idle != testCase.expectedIdle {
				t.Errorf("limit=%d idle_count=%d, expected %d and %d",
					GetLimit(), idle, testCase.expectedLimit, testCase.expectedIdle)
			}
		})
	}
}

func TestAddedThreadsOutlastAnIdleSample(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	scaler := &Scaler{minCount: 1, maxCount: 4, count: 1, sampledAt: time.Now()}
	scaler.AddAllThreads()
	count := scaler.computeCount(scaler.requiredAt.Add(time.Second), 0, 0)
	if count != 4 || runtime.GOMAXPROCS(0) != 4 {
		t.Errorf("count=%d and GOMAXPROCS=%d, expected 4", count, runtime.GOMAXPROCS(0))
	}
}
