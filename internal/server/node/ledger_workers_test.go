package node

import (
	"testing"
	"time"
)

func TestLedgerKeepsOnlyTheWorkersThatItsLoadNeeds(t *testing.T) {
	const entryInterval = 20 * time.Millisecond
	var load applyLoad
	now := time.Unix(1_000_000, 0)
	for _, phase := range []struct {
		// serialShare is the share of the time that the apply loop would work without workers.
		serialShare            float64
		payloadBytes, expected int
	}{
		{serialShare: 0.8, payloadBytes: 1 << 20, expected: 0},
		{serialShare: 0.9, payloadBytes: 1 << 20, expected: 1},
		{serialShare: 0.9, payloadBytes: 1 << 10, expected: 0},
		{serialShare: 1.1, payloadBytes: 1 << 20, expected: 2},
		{serialShare: 2.5, payloadBytes: 1 << 20, expected: 3},
		{serialShare: 0.82, payloadBytes: 1 << 20, expected: 1},
		{serialShare: 0.7, payloadBytes: 1 << 20, expected: 0},
	} {
		for entryIndex := range 100 {
			actual := load.beginEntry(now, phase.payloadBytes)
			if entryIndex >= 50 && actual != phase.expected {
				t.Fatalf("phase=%+v has worker_count=%d at entry_index=%d", phase, actual, entryIndex)
			}
			workTime := time.Duration(phase.serialShare * float64(entryInterval))
			if actual > 0 {
				workTime += workTime / 4
			}
			busyTime := workTime / time.Duration(actual+1)
			load.endEntry(now.Add(busyTime), workTime-busyTime)
			now = now.Add(max(entryInterval, busyTime))
		}
	}
}
