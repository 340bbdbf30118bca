package finderrole

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/replication/succession"
)

const (
	// minIdleTime between two steps shows that the planning goroutine has caught up.
	minIdleTime = time.Millisecond
	// probeDuration covers several of the time slices that a host withholds.
	probeDuration = 100 * time.Millisecond
	// The probe's fixed work, referenceBlockCount blocks a second, is a small share of any core.
	probeBlockBytes, referenceBlockCount = 4 << 10, 1_000
)

// backlogMeter bounds the wait of the planning goroutine's work by the time since it was last idle. It is safe for
// concurrent use.
type backlogMeter struct {
	mutex sync.Mutex
	// The goroutine has been busy from busySince to stepEndedAt.
	busySince, stepEndedAt time.Time
	waits                  succession.QueueMeter
}

func (m *backlogMeter) finishStep(startedAt, endedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if startedAt.Sub(m.stepEndedAt) >= minIdleTime {
		m.busySince = startedAt
	}
	m.stepEndedAt = endedAt
	m.waits.ObserveInput(endedAt.Sub(m.busySince))
}

func (m *backlogMeter) finishRound() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.waits.FinishRound()
}

// measureBusyShare computes for probeDuration, and returns Candidacy.BusyShare. Only the active finder plans, so the
// finders' own loads say nothing about the speed of their machines.
func measureBusyShare() float32 {
	var block [probeBlockBytes]byte
	startedAt, blockCount := time.Now(), 0
	for ; blockCount == 0 || time.Since(startedAt) < probeDuration; blockCount++ {
		digest := sha256.Sum256(block[:])
		copy(block[:], digest[:])
	}
	return float32(time.Since(startedAt).Seconds() * referenceBlockCount / float64(blockCount))
}
