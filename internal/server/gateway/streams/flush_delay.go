package streams

import (
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/threads"
)

// A write to a member's connection costs several times the rendering of its event, and a member's events of one cycle
// come within a few hundred milliseconds. A busy gateway therefore lets them wait for each other.
// See journal/decisions/connected-members.md.
const (
	// The delay grows from 0 to maxFlushDelay between these rates of batches for each thread.
	minDelayedBatchRate, maxDelayedBatchRate = 2000, 8000
	maxFlushDelay                            = 250 * time.Millisecond
	// overloadFlushDelay applies while the gateway refuses many calls. It cannot refuse events, whose writes would otherwise
	// leave it too little time to get out of the overload.
	overloadFlushDelay = 1500 * time.Millisecond
	// batchRatePeriod is the time over which the rate is measured.
	batchRatePeriod = 250 * time.Millisecond
)

// flushPacer derives the delay from the rate of live batches, which the delay does not change.
type flushPacer struct {
	isOverloaded func() bool

	mutex       sync.Mutex
	periodStart time.Time
	batchCount  int
	delay       time.Duration
}

// addBatches counts batches that are about to be queued, and returns how long they may wait.
func (p *flushPacer) addBatches(count int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := time.Since(p.periodStart); elapsed >= batchRatePeriod {
		rate := float64(p.batchCount) / elapsed.Seconds() / float64(threads.GetLimit())
		share := (rate - minDelayedBatchRate) / (maxDelayedBatchRate - minDelayedBatchRate)
		p.periodStart, p.batchCount, p.delay = time.Now(), 0, time.Duration(min(max(share, 0), 1)*float64(maxFlushDelay))
	}
	p.batchCount += count
	if p.isOverloaded() {
		return overloadFlushDelay
	}
	return p.delay
}
