package node

import (
	"testing"
	"time"
)

func TestLedgerUsesWorkersOnlyWhileBusy(t *testing.T) {
	var load applyLoad
	now := time.Unix(1_000_000, 0)
	for _, phase := range []struct {
		busyPercent, payloadBytes int
		expected                  bool
	}{
		{busyPercent: 80, payloadBytes: 1 << 20, expected: false},
		{busyPercent: 90, payloadBytes: 1 << 20, expected: true},
		{busyPercent: 90, payloadBytes: 1 << 10, expected: false},
		{busyPercent: 50, payloadBytes: 1 << 20, expected: true},
		{busyPercent: 40, payloadBytes: 1 << 20, expected: false},
	} {
		const entryInterval = 20 * time.Millisecond
		var actual bool
		for range 50 {
			actual = load.beginEntry(now, phase.payloadBytes)
			load.endEntry(now.Add(entryInterval * time.Duration(phase.busyPercent) / 100))
			now = now.Add(entryInterval)
		}
		if actual != phase.expected {
			t.Errorf("phase=%+v has uses_workers=%t", phase, actual)
		}
	}
}

func TestSaturatedLedgerUsesWorkersOnlyWhileTheyShortenItsLoop(t *testing.T) {
	var load applyLoad
	now := time.Unix(1_000_000, 0)
	for _, phase := range []struct {
		serialDuration, workerDuration time.Duration
		minPercent, maxPercent         int
	}{
		{serialDuration: 20 * time.Millisecond, workerDuration: 10 * time.Millisecond, minPercent: 99, maxPercent: 100},
		{serialDuration: 20 * time.Millisecond, workerDuration: 19 * time.Millisecond, minPercent: 5, maxPercent: 20},
		{serialDuration: 20 * time.Millisecond, workerDuration: 10 * time.Millisecond, minPercent: 90, maxPercent: 100},
		// The traffic has become dearer in both modes, which costs one short pause.
		{serialDuration: 60 * time.Millisecond, workerDuration: 30 * time.Millisecond, minPercent: 99, maxPercent: 100},
	} {
		const phaseDuration = 100 * time.Second
		var workerTime time.Duration
		for end := now.Add(phaseDuration); now.Before(end); load.endEntry(now) {
			if load.beginEntry(now, 1<<20) {
				now, workerTime = now.Add(phase.workerDuration), workerTime+phase.workerDuration
			} else {
				now = now.Add(phase.serialDuration)
			}
		}
		if percent := int(100 * workerTime / phaseDuration); percent < phase.minPercent || percent > phase.maxPercent {
			t.Errorf("phase=%+v has workers for percent=%d of its time", phase, percent)
		}
	}
}
