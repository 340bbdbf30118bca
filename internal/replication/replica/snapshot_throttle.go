package replica

import (
	"time"

	"github.com/cervane/cervane/internal/base/stage"
)

// Reading a state takes a core and much of the cache, and slows the apply loop by a third for a time that grows with the state.
// A loop without that much to spare would gain a backlog. See journal/decisions/latency-of-long-runs.md.
const (
	// The pause after each step rises with the loop's utilization, from none at minThrottledUtilization to maxPauseFactor
	// times the step at maxThrottledUtilization.
	minThrottledUtilization, maxThrottledUtilization = 0.3, 0.7
	maxPauseFactor                                   = 3
	utilizationWindow                                = 250 * time.Millisecond
	// A step is much shorter than an entry of a busy group. What exceeds maxThrottleStep is a wait for the disk or a core.
	minThrottleStep, maxThrottleStep = 3 * time.Millisecond, 10 * time.Millisecond
)

// snapshotThrottle spreads the encoding of one snapshot's state while the apply loop is busy.
type snapshotThrottle struct {
	apply *stage.Meter
	// The loop had been busy for windowBusyTime at windowStart. pauseFactor follows from the preceding window.
	windowStart    time.Time
	windowBusyTime time.Duration
	pauseFactor    float64
	stepStart      time.Time
	// pausedTime is the sum of the pauses.
	pausedTime time.Duration
}

func newSnapshotThrottle(apply *stage.Meter) *snapshotThrottle {
	now := time.Now()
	return &snapshotThrottle{apply: apply, windowStart: now, windowBusyTime: apply.GetLoad("", 0).BusyTime, stepStart: now}
}

// pauseAfterStep follows each write of the state.
func (t *snapshotThrottle) pauseAfterStep() {
	now := time.Now()
	step := now.Sub(t.stepStart)
	if step < minThrottleStep {
		return
	}
	if elapsed := now.Sub(t.windowStart); elapsed >= utilizationWindow {
		busyTime := t.apply.GetLoad("", 0).BusyTime
		excess := float64(busyTime-t.windowBusyTime)/float64(elapsed) - minThrottledUtilization
		t.pauseFactor = maxPauseFactor * min(max(excess/(maxThrottledUtilization-minThrottledUtilization), 0), 1)
		t.windowStart, t.windowBusyTime = now, busyTime
	}
	time.Sleep(time.Duration(t.pauseFactor * float64(min(step, maxThrottleStep))))
	t.stepStart = time.Now()
	t.pausedTime += t.stepStart.Sub(now)
}
