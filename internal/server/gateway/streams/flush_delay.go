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
	// Beyond maxDelayedBatchRate, the delay also grows up to overloadFlushDelay while the gateway uses more than targetUsage of
	// its threads, by usageGain for each period and unit of usage, and falls likewise. If it fell at once with the end of the
	// refusals, the writes would start them again. See journal/decisions/overload-recovery.md.
	targetUsage, usageGain = 0.88, 800 * time.Millisecond
	// The usage is an average in which each period has usageWeight, so that a garbage collection does not count.
	usageWeight = 0.25
	// batchRatePeriod is the time over which the rate is measured.
	batchRatePeriod = 250 * time.Millisecond
)

// flushPacer derives the delay from the rate of live batches, which the delay does not change, and from the CPU usage.
type flushPacer struct {
	isOverloaded func() bool
	// getCPUTime returns that of the process.
	getCPUTime func() time.Duration

	mutex sync.Mutex
	// periodStart, startCPUTime and batchCount describe the present period.
	periodStart  time.Time
	startCPUTime time.Duration
	batchCount   int
	usage        float64
	delay        time.Duration
}

// addBatches counts batches that are about to be queued, and returns how long they may wait.
func (p *flushPacer) addBatches(count int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := time.Since(p.periodStart); elapsed >= batchRatePeriod {
		p.finishPeriodLocked(elapsed)
	}
	p.batchCount += count
	if p.isOverloaded() {
		p.delay = overloadFlushDelay
	}
	return p.delay
}

func (p *flushPacer) finishPeriodLocked(elapsed time.Duration) {
	cpuTime, threadSeconds := p.getCPUTime(), elapsed.Seconds()*float64(threads.GetLimit())
	p.usage += usageWeight * ((cpuTime-p.startCPUTime).Seconds()/threadSeconds - p.usage)
	if share := (float64(p.batchCount)/threadSeconds - minDelayedBatchRate) / (maxDelayedBatchRate - minDelayedBatchRate); share < 1 {
		p.delay = time.Duration(max(share, 0) * float64(maxFlushDelay))
	} else {
		p.delay = min(max(p.delay+time.Duration((p.usage-targetUsage)*float64(usageGain)), maxFlushDelay), overloadFlushDelay)
	}
	p.periodStart, p.startCPUTime, p.batchCount = time.Now(), cpuTime, 0
}
