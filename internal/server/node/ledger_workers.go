package node

import (
	"runtime"
	"time"
)

// Workers shorten a ledger's apply loop if the machine has idle cores, but nearly double its CPU time. So they run
// only while that loop could become the limit, and only while they do shorten it. See
// journal/decisions/workers-on-a-full-machine.md.
const (
	applyLoadInterval = 250 * time.Millisecond
	// These are shares of an interval. Workers about halve the share, so they seldom alternate.
	workerStartShare, workerStopShare = 0.85, 0.45
	// minWorkerPayloadBytes take about two milliseconds to apply, and a worker may take one to start.
	minWorkerPayloadBytes = 128 << 10
	// maxWorkerCount workers keep up with the apply loop.
	maxWorkerCount = 3
	// Workers are compared with serial execution after each workerTrialDuration, and pause unless they take at most
	// maxWorkerCostRatio of its time. The first pause is short, because a wrong one doubles the time of the loop.
	// Each consecutive pause is twice as long.
	workerTrialDuration            = time.Second
	maxWorkerCostRatio             = 0.85
	minWorkerPause, maxWorkerPause = applyLoadInterval, 8 * time.Second
)

// applyLoad decides whether a ledger's entries use workers. The replica's state lock guards it.
type applyLoad struct {
	intervalStart, entryStart time.Time
	busyTime                  time.Duration
	// totalBusyTime is never reset.
	totalBusyTime time.Duration
	isHigh        bool

	// payloadBytes and usesWorkers describe the current entry.
	payloadBytes int
	usesWorkers  bool
	// serialCost covers about the last workerTrialDuration of entries without workers, and trialCost the current trial.
	serialCost, trialCost applyCost
	// pause is the length of the last pause, or 0 after a successful trial.
	pause      time.Duration
	pauseEndAt time.Time
}

// applyCost sums the entries that are large enough for workers.
type applyCost struct {
	duration     time.Duration
	payloadBytes int
}

func (c *applyCost) addEntry(duration time.Duration, payloadBytes int) {
	c.duration, c.payloadBytes = c.duration+duration, c.payloadBytes+payloadBytes
}

// getTimePerByte returns NaN without an entry.
func (c *applyCost) getTimePerByte() float64 { return float64(c.duration) / float64(c.payloadBytes) }

// beginEntry reports whether an entry with payloadBytes of requests should use workers.
func (a *applyLoad) beginEntry(now time.Time, payloadBytes int) (usesWorkers bool) {
	if elapsed := now.Sub(a.intervalStart); elapsed >= applyLoadInterval {
		share := float64(a.busyTime) / float64(elapsed)
		a.isHigh = share >= workerStartShare || a.isHigh && share >= workerStopShare
		a.intervalStart, a.busyTime = now, 0
	}
	a.entryStart, a.payloadBytes = now, payloadBytes
	a.usesWorkers = a.isHigh && payloadBytes >= minWorkerPayloadBytes && !now.Before(a.pauseEndAt)
	return a.usesWorkers
}

func (a *applyLoad) endEntry(now time.Time) {
	duration := now.Sub(a.entryStart)
	a.busyTime += duration
	a.totalBusyTime += duration
	switch {
	case a.usesWorkers:
		if a.trialCost.addEntry(duration, a.payloadBytes); a.trialCost.duration >= workerTrialDuration {
			a.finishTrial(now)
		}
	case a.payloadBytes >= minWorkerPayloadBytes:
		if a.serialCost.addEntry(duration, a.payloadBytes); a.serialCost.duration >= workerTrialDuration {
			a.serialCost = applyCost{a.serialCost.duration / 2, a.serialCost.payloadBytes / 2}
		}
	}
}

func (a *applyLoad) finishTrial(now time.Time) {
	if a.trialCost.getTimePerByte() <= maxWorkerCostRatio*a.serialCost.getTimePerByte() {
		a.pause = 0
	} else {
		// The entries of the pause replace a measurement that may be of other traffic.
		a.pause = min(max(2*a.pause, minWorkerPause), maxWorkerPause)
		a.pauseEndAt, a.serialCost = now.Add(a.pause), applyCost{}
	}
	a.trialCost = applyCost{}
}

// countSpareThreads leaves out the apply loop's own thread. An idle worker polls, so it should not have to share one.
func countSpareThreads() int { return min(runtime.GOMAXPROCS(0)/2, maxWorkerCount) }
