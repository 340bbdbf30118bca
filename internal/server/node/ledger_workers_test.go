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
