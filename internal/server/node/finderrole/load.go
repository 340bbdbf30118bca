package finderrole

import (
	"sync"
	"time"

	"github.com/cervane/cervane/internal/replication/succession"
)

// minIdleTime between two steps shows that the planning goroutine has caught up.
const minIdleTime = time.Millisecond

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
