package node

import (
	"runtime"
	"time"
)

// Each worker shortens a ledger's apply loop but adds a tenth to its CPU time, so the loop gets only as many as keep it
// from becoming the limit. See journal/decisions/ledger-worker-count.md.
const (
	applyLoadInterval = 250 * time.Millisecond
	// A loop that is busy for saturatedShare of an interval may have a backlog, which hides how many workers it needs.
	saturatedShare = 0.85
	// Workers stop once they and the loop together work for less than minWorkShare. The loop alone then takes about 0.8.
	minWorkShare = 1.0
	// threadWorkShare is the most that each thread should work.
	threadWorkShare = 0.6
	// minWorkerPayloadBytes take about two milliseconds to apply, and a worker may take one to start.
	minWorkerPayloadBytes = 128 << 10
	// maxWorkerCount workers keep up with the apply loop.
	maxWorkerCount = 3
)

// applyLoad decides how many workers a ledger's entries use. The replica's state lock guards it.
type applyLoad struct {
	intervalStart, entryStart time.Time
	busyTime, savedTime       time.Duration
	// totalBusyTime is never reset.
	totalBusyTime time.Duration
	workerCount   int
}

// beginEntry returns the number of workers for an entry with payloadBytes of requests.
func (a *applyLoad) beginEntry(now time.Time, payloadBytes int) (workerCount int) {
	if elapsed := now.Sub(a.intervalStart); elapsed >= applyLoadInterval {
		switch workShare := float64(a.busyTime+a.savedTime) / float64(elapsed); {
		case float64(a.busyTime)/float64(elapsed) >= saturatedShare:
			a.workerCount = maxWorkerCount
		case workShare >= minWorkShare:
			a.workerCount = min(int(workShare/threadWorkShare), maxWorkerCount)
		default:
			a.workerCount = 0
		}
		a.intervalStart, a.busyTime, a.savedTime = now, 0, 0
	}
	if a.entryStart = now; payloadBytes < minWorkerPayloadBytes {
		return 0
	}
	return a.workerCount
}

// endEntry takes the result of ledger.Ledger.TakeSavedTime.
func (a *applyLoad) endEntry(now time.Time, savedTime time.Duration) {
	a.busyTime += now.Sub(a.entryStart)
	a.totalBusyTime += now.Sub(a.entryStart)
	a.savedTime += savedTime
}

// countSpareThreads leaves out the apply loop's own thread. An idle worker polls, so it should not have to share one.
func countSpareThreads() int { return runtime.GOMAXPROCS(0) / 2 }
