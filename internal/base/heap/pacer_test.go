package heap

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestGrowthFollowsCollectionCost(t *testing.T) {
	const mib = 1 << 20
	testCases := []struct {
		name                                    string
		liveBytes, scannedBytes, bytesPerSecond float64
		expectedPercent                         int
	}{
		{name: "before the first collection", expectedPercent: 100},
		{name: "idle", liveBytes: 8 * mib, scannedBytes: 2 * mib, bytesPerSecond: 1000, expectedPercent: 50},
		{name: "small heap under light load", liveBytes: 8 * mib, bytesPerSecond: 2 * mib, expectedPercent: 150},
		{name: "maximum headroom of a light load", liveBytes: 8 * mib, bytesPerSecond: 4 * mib, expectedPercent: 200},
		{name: "small heap under load", liveBytes: 8 * mib, bytesPerSecond: 16 * mib, expectedPercent: 400},
		{name: "maximum headroom", liveBytes: 8 * mib, bytesPerSecond: 900 * mib, expectedPercent: 1200},
		{
			name: "costly collection", liveBytes: 100 * mib, scannedBytes: 50 * mib, bytesPerSecond: 900 * mib,
			expectedPercent: 300,
		},
		{name: "large heap without pointers", liveBytes: 2000 * mib, bytesPerSecond: 900 * mib, expectedPercent: 20},
		{
			name: "large heap of pointers", liveBytes: 2000 * mib, scannedBytes: 2100 * mib, bytesPerSecond: 900 * mib,
			expectedPercent: 100,
		},
		{name: "idle heap of pointers", liveBytes: 2000 * mib, scannedBytes: 2100 * mib, bytesPerSecond: mib, expectedPercent: 20},
	}
	for _, testCase := range testCases {
		percent := computeGrowthPercent(testCase.liveBytes, testCase.scannedBytes, testCase.bytesPerSecond)
		if percent != testCase.expectedPercent {
			t.Errorf("%s: percent=%d, expected %d", testCase.name, percent, testCase.expectedPercent)
		}
	}
}

func TestIdleHeapIsCollectedEarly(t *testing.T) {
	const limitBytes = 16 << 20
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	runtime.GC()
	// Earlier allocations are not a part of the rate.
	RequestHugePages()
	pacer := NewPacer()
	pacer.sampledAt = pacer.sampledAt.Add(-time.Second)
	pacer.Adjust()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	if statistics.NextGC > limitBytes {
		t.Errorf("next_collection_bytes=%d, expected at most %d", statistics.NextGC, limitBytes)
	}
}
