package postlimit

import (
	"math"
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// minRate postings a second are always admitted. It is twice the required peak, so no fault limits that load.
	minRate = 10_000
	// The limit equals the measured throughput when the delay exceeds the usual one by targetQueueDelay. It halves with
	// each further halvingDelay. It applies above minQueueDelay, and for liftDelay afterwards.
	targetQueueDelay = 400 * time.Millisecond
	liftDelay        = time.Second
	halvingDelay     = 800 * time.Millisecond
	minQueueDelay    = 200 * time.Millisecond
	// The throughput is measured over throughputWindow. The capacity is its highest value in capacityWindow.
	throughputWindow, capacityWindow = 2 * time.Second, 4 * time.Second
	// The usual delay follows a lower one with this time constant.
	usualDelayTimeConstant = 5 * time.Second
	// maxSampleAge bounds the measured delay, and so the memory.
	maxSampleAge = 30 * time.Second
)

// sample is the gateway's progress at one answer of the finder.
type sample struct {
	time          time.Time
	admittedCount int64
	// cursors has the last posting that each ledger has confirmed. oldestAdmissionAt is the earliest admission among
	// the postings that were confirmed since the previous sample, or time if there are none.
	cursors           []uint64
	oldestAdmissionAt time.Time
	// submittedCount is that of the finder's answer.
	submittedCount uint64
	// processedCount is the admittedCount of one delay earlier.
	processedCount int64
}

// controller derives the rate limit from consecutive statuses of one active finder. It reads no clock.
type controller struct {
	samples           []sample
	delay, usualDelay time.Duration
	// aboveMinRateAt is the last time at which the limit exceeded minRate.
	aboveMinRateAt time.Time
	// congestedAt is the last time at which the delay exceeded the usual one by minQueueDelay.
	congestedAt time.Time
}

// findSample returns the first sample for which isSelected is true, or else the last.
func (c *controller) findSample(isSelected func(sample) bool) sample {
	if index := slices.IndexFunc(c.samples, isSelected); index >= 0 {
		return c.samples[index]
	}
	return c.samples[len(c.samples)-1]
}

// measureDelay returns the age of the oldest posting that the finder has not read, plus the time in which it has
// submitted as many cycles as are in flight.
func (c *controller) measureDelay(now time.Time, status *pb.FinderStatus) time.Duration {
	unread := c.findSample(func(earlier sample) bool {
		return slices.ContainsFunc(status.Ledgers, func(ledger *pb.FinderLedgerStatus) bool {
			index := int(ledger.Ledger) - 1
			return ledger.Loaded && ledger.Reachable && index < len(earlier.cursors) && earlier.cursors[index] > ledger.Cursor
		})
	})
	// A finder that has taken over may have cycles in flight that it has not submitted.
	finishedCount := status.SubmittedCycleCount - min(status.InFlightCycleCount, status.SubmittedCycleCount)
	return now.Sub(unread.oldestAdmissionAt) + now.Sub(c.findSubmissionTime(finishedCount))
}

// findSubmissionTime returns when the finder had submitted cycleCount cycles. It interpolates, because the samples of
// a saturated finder are far apart.
func (c *controller) findSubmissionTime(cycleCount uint64) time.Time {
	index := slices.IndexFunc(c.samples, func(earlier sample) bool { return earlier.submittedCount > cycleCount })
	switch index {
	case -1:
		return c.samples[len(c.samples)-1].time
	case 0:
		return c.samples[0].time
	}
	before, after := c.samples[index-1], c.samples[index]
	share := float64(cycleCount-before.submittedCount) / float64(after.submittedCount-before.submittedCount)
	return before.time.Add(time.Duration(share * float64(after.time.Sub(before.time))))
}

// computeLimit returns postings per second, or +Inf. minDelay is the delay of an idle cluster.
func (c *controller) computeLimit(latest sample, status *pb.FinderStatus, minDelay time.Duration) float64 {
	now := latest.time
	latest.submittedCount = status.SubmittedCycleCount
	c.samples = slices.DeleteFunc(c.samples, func(earlier sample) bool {
		// A lower count is that of a restarted finder.
		return now.Sub(earlier.time) > maxSampleAge || earlier.submittedCount > latest.submittedCount
	})
	c.samples = append(c.samples, latest)
	c.delay, c.usualDelay = c.measureDelay(now, status), max(c.usualDelay, minDelay)
	c.samples[len(c.samples)-1].processedCount = c.findSampleOfAge(c.delay).admittedCount

	limit := math.Inf(1)
	if c.delay-c.usualDelay > minQueueDelay {
		c.congestedAt = now
	}
	if now.Sub(c.congestedAt) < liftDelay {
		limit = c.computeCongestedLimit()
	}
	if limit > minRate {
		c.aboveMinRateAt = now
	}
	c.updateUsualDelay(now)
	return limit
}

// findSampleOfAge returns the oldest sample that precedes the latest by at most maxAge.
func (c *controller) findSampleOfAge(maxAge time.Duration) sample {
	now := c.samples[len(c.samples)-1].time
	return c.findSample(func(earlier sample) bool { return now.Sub(earlier.time) <= maxAge })
}

// measureThroughput returns the postings processed in a second, between two ages. It is 0 without two samples.
func (c *controller) measureThroughput(firstAge, lastAge time.Duration) float64 {
	first, last := c.findSampleOfAge(firstAge), c.findSampleOfAge(lastAge)
	// Nothing is processed for one delay after a cold start, which says nothing about the capacity.
	for _, early := range c.samples {
		if early.processedCount > c.samples[0].admittedCount {
			break
		}
		if early.time.After(first.time) {
			first = early
		}
	}
	if !last.time.After(first.time) {
		return 0
	}
	return float64(last.processedCount-first.processedCount) / last.time.Sub(first.time).Seconds()
}

// computeCongestedLimit steers the delay of the newest postings, which the measured one shows only a delay later.
// A controller of the measured delay alone oscillates.
func (c *controller) computeCongestedLimit() float64 {
	if len(c.samples) == 1 {
		return math.Inf(1)
	}
	// A short stall lowers the throughput, but not the capacity.
	throughput, capacity := c.measureThroughput(throughputWindow, 0), float64(minRate)
	for age := time.Duration(0); age < capacityWindow; age += throughputWindow / 2 {
		capacity = max(capacity, c.measureThroughput(age+throughputWindow, age))
	}
	latest := c.samples[len(c.samples)-1]
	drainTime := time.Duration(float64(latest.admittedCount-latest.processedCount) / capacity * float64(time.Second))
	queueDelay := (c.delay+2*drainTime)/3 - c.usualDelay
	return max(throughput*math.Exp2(float64(targetQueueDelay-queueDelay)/float64(halvingDelay)), minRate)
}

// updateUsualDelay adopts a delay that postings have even at minRate, because the load does not cause it.
func (c *controller) updateUsualDelay(now time.Time) {
	if now.Sub(c.aboveMinRateAt) > c.delay+throughputWindow {
		c.usualDelay = c.delay
	} else if c.delay < c.usualDelay {
		elapsed := now.Sub(c.samples[max(len(c.samples)-2, 0)].time)
		c.usualDelay -= time.Duration(min(float64(elapsed)/float64(usualDelayTimeConstant), 1) * float64(c.usualDelay-c.delay))
	}
}
