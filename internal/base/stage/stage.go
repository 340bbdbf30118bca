// Package stage measures the load of the steps through which a node passes its work, so that the first one to
// saturate can be found.
package stage

import (
	"sync/atomic"
	"time"
)

// Load describes one stage since the start of its process.
type Load struct {
	Name string
	// BusyTime includes waits for the disk. It grows at a rate of 1 in a saturated stage that has one goroutine.
	BusyTime     time.Duration
	StepCount    int64
	WrittenBytes int64
	// QueueLength is the present number of unfinished inputs.
	QueueLength int
}

// Meter accumulates the steps of a stage. It is safe for concurrent use, and its zero value is ready.
type Meter struct {
	busyNS, stepCount, writtenBytes atomic.Int64
}

// FinishStep counts a step that has run since startedAt.
func (m *Meter) FinishStep(startedAt time.Time) {
	m.busyNS.Add(int64(time.Since(startedAt)))
	m.stepCount.Add(1)
}

// AddWrittenBytes counts bytes that the stage has written to a file.
func (m *Meter) AddWrittenBytes(byteCount int64) { m.writtenBytes.Add(byteCount) }

// GetLoad returns the totals under name.
func (m *Meter) GetLoad(name string, queueLength int) Load {
	return Load{
		Name: name, BusyTime: time.Duration(m.busyNS.Load()), StepCount: m.stepCount.Load(),
		WrittenBytes: m.writtenBytes.Load(), QueueLength: queueLength,
	}
}
