package heap

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

func TestLimiterLowersTheCollectorsGoalButNotBelowTheLiveHeap(t *testing.T) {
	const liveBytes = 200 << 20
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	live := make([]byte, liveBytes)
	debug.FreeOSMemory()
	var limiter Limiter
	defer limiter.RemoveLimit()
	limiter.AllowGrowth(-math.MaxInt32)
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	if goalBytes := goal[0].Value.Uint64(); goalBytes < liveBytes*11/10 || goalBytes > liveBytes*3/2 {
		t.Errorf("goal_bytes=%d, expected 1.1 to 1.5 times %d", goalBytes, liveBytes)
	}
	limiter.AllowGrowth(math.MaxInt32)
	if limitBytes := debug.SetMemoryLimit(-1); limitBytes != math.MaxInt64 {
		t.Errorf("limit_bytes=%d with ample memory, expected none", limitBytes)
	}
	runtime.KeepAlive(live)
}
