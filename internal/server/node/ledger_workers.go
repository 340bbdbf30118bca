package node

import (
	"runtime"
	"time"
)

// Workers shorten a ledger's apply loop but add to its total CPU time, so
// they run only while that loop could become the limit. See journal/decisions/ledger-partitions.md.
const (
	applyLoadInterval = 250 * time.Millisecond
	// These are shares of an interval. Workers about halve the share, so they seldom alternate.
	workerStartShare, workerStopShare = 0.85, 0.45
	// minWorkerPayloadBytes take about two milliseconds to apply, and a worker may take one to start.
	minWorkerPayloadBytes = 128 << 10
	// maxWorkerCount workers keep up with the apply loop.
	maxWorkerCount = 3
)

// applyLoad decides whether a ledger's entries use workers. The replica's state lock guards it.
type applyLoad struct {
	intervalStart, entryStart time.Time
	busyTime                  time.Duration
	// totalBusyTime is never reset.
	totalBusyTime time.Duration
	isHigh        bool
}

// beginEntry reports whether an entry with payloadBytes of requests should use workers.
func (a *applyLoad) beginEntry(now time.Time, payloadBytes int) (usesWorkers bool) {
	if elapsed := now.Sub(a.intervalStart); elapsed >= applyLoadInterval {
		share := float64(a.busyTime) / float64(elapsed)
		a.isHigh = share >= workerStartShare || a.isHigh && share >= workerStopShare
		a.intervalStart, a.busyTime = now, 0
	}
	a.entryStart = now
	return a.isHigh && payloadBytes >= minWorkerPayloadBytes
}

func (a *applyLoad) endEntry(now time.Time) {
	a.busyTime += now.Sub(a.entryStart)
	a.totalBusyTime += now.Sub(a.entryStart)
}

// countSpareThreads leaves out the apply loop's own thread. An idle worker polls, so it should not have to share one.
func countSpareThreads() int { return min(runtime.GOMAXPROCS(0)/2, maxWorkerCount) }
