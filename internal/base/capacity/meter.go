// Package capacity measures how much work may be in flight so that it finishes in a given time. It reads no clock.
// See journal/decisions/admission-by-capacity.md.
package capacity

import "github.com/cervane/cervane/internal/base/compact"

const (
	// sampleIntervalMS is the resolution of the periods over which finished items are counted.
	sampleIntervalMS = 50
	// minRatePeriodMS is the shortest period of a measured rate.
	minRatePeriodMS = 2 * sampleIntervalMS
	// A measured rate is valid for the drain time / rateLifetimeDivisor.
	rateLifetimeDivisor = 4
)

type sample struct {
	timeMS        int64
	finishedCount int64
	// drainableCount items finish in the drain time at the rate that was measured at timeMS.
	drainableCount int
}

// Meter measures the rate at which items finish. The zero value has measured nothing.
type Meter struct {
	samples       compact.Queue[sample]
	finishedCount int64
	// latencySumMS and latencyCount cover the items since the last sample.
	latencySumMS, latencyCount int64
	drainableCount             int
}

// AddFinished counts an item that was in flight for latencyMS.
func (m *Meter) AddFinished(latencyMS int64) {
	m.finishedCount++
	m.latencySumMS += latencyMS
	m.latencyCount++
}

// AddUntimed counts a finished item whose start is unknown.
func (m *Meter) AddUntimed() { m.finishedCount++ }

// MeasureDrainable returns the number of items that finish in drainTimeMS at the best recent rate. It must be called
// about as often as items finish, and nowMS must not decrease.
func (m *Meter) MeasureDrainable(nowMS, drainTimeMS int64) int {
	if length := m.samples.GetLength(); length > 0 && nowMS < m.samples.Get(length-1).timeMS+sampleIntervalMS {
		return m.drainableCount
	}
	m.addSample(nowMS, drainTimeMS)
	for m.samples.Peek().timeMS < nowMS-drainTimeMS {
		m.samples.Pop()
	}
	m.drainableCount = 0
	for index := m.findSample(nowMS - drainTimeMS/rateLifetimeDivisor); index < m.samples.GetLength(); index++ {
		m.drainableCount = max(m.drainableCount, m.samples.Get(index).drainableCount)
	}
	return m.drainableCount
}

// addSample measures the rate over the mean latency of the items that have just finished. A shorter period would
// overrate a slow system, whose items finish in large groups, and a longer one would slow down a burst.
func (m *Meter) addSample(nowMS, drainTimeMS int64) {
	added, latencyMS := sample{timeMS: nowMS, finishedCount: m.finishedCount}, drainTimeMS/rateLifetimeDivisor
	if m.latencyCount > 0 {
		latencyMS = m.latencySumMS / m.latencyCount
	}
	m.latencySumMS, m.latencyCount = 0, 0
	if length := m.samples.GetLength(); length > 0 && m.finishedCount > m.samples.Get(length-1).finishedCount {
		periodMS := max(min(latencyMS, drainTimeMS), minRatePeriodMS)
		first := m.samples.Get(m.findSample(nowMS - periodMS))
		added.drainableCount = int((m.finishedCount - first.finishedCount) * drainTimeMS / max(nowMS-first.timeMS, periodMS))
	}
	m.samples.Push(added)
}

// findSample returns the index of the last sample up to timeMS, or 0. There must be a sample.
func (m *Meter) findSample(timeMS int64) int {
	index := m.samples.GetLength() - 1
	for index > 0 && m.samples.Get(index).timeMS > timeMS {
		index--
	}
	return index
}

// CountFinishedSince returns the number of items that have finished from timeMS on, as far as the samples reach.
func (m *Meter) CountFinishedSince(timeMS int64) int {
	if m.samples.GetLength() == 0 {
		return 0
	}
	return int(m.samples.Get(m.samples.GetLength()-1).finishedCount - m.samples.Get(m.findSample(timeMS)).finishedCount)
}
