package admission

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"
)

const (
	// probeInterval separates the end of a probe from the start of the next.
	probeInterval = 5 * time.Millisecond
	// lagRetention is how long a result describes the process.
	lagRetention = 200 * time.Millisecond
)

// lagMeter measures how long input waits for this process. Go polls the network only when no goroutine is runnable, or every
// 10 ms, so the backlog of a saturated process is in the kernel, where its run queues do not show it. A byte in a pipe
// waits behind all of it. The meter probes only while it is read.
type lagMeter struct {
	reader, writer *os.File

	mutex sync.Mutex
	// sentAt is zero unless a probe is in the pipe.
	sentAt, receivedAt time.Time
	lastLag            time.Duration
}

func newLagMeter() (*lagMeter, error) {
	reader, writer, err := os.Pipe()
	return &lagMeter{reader: reader, writer: writer}, err
}

// close discards the errors of the pipe, which holds no data.
func (m *lagMeter) close() { _ = errors.Join(m.reader.Close(), m.writer.Close()) }

// receiveProbes returns when ctx ends.
func (m *lagMeter) receiveProbes(ctx context.Context) {
	context.AfterFunc(ctx, m.close)
	for buffer := make([]byte, 1); ; {
		if _, err := m.reader.Read(buffer); err != nil {
			return
		}
		m.mutex.Lock()
		m.receivedAt = time.Now()
		m.lastLag, m.sentAt = m.receivedAt.Sub(m.sentAt), time.Time{}
		m.mutex.Unlock()
	}
}

// getLag returns the last probe's wait, or that of the present one if it is longer already.
func (m *lagMeter) getLag() (lag time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if now.Sub(m.receivedAt) < lagRetention {
		lag = m.lastLag
	}
	if !m.sentAt.IsZero() {
		return max(lag, now.Sub(m.sentAt))
	}
	if now.Sub(m.receivedAt) >= probeInterval {
		// The write fails only after the gateway's shutdown.
		if _, err := m.writer.Write([]byte{0}); err == nil {
			m.sentAt = now
		}
	}
	return lag
}
