package disk

import (
	"sync/atomic"
	"time"
)

// A device that receives more bytes than it sustains queues them all alike, so each sync of a log waits 100 ms or more
// behind history and snapshots. Those can wait in the page cache instead. See journal/decisions/disk-bandwidth.md.
const (
	// A write of a log that takes slowWriteDuration makes the device count as congested for congestionDuration.
	slowWriteDuration  = 25 * time.Millisecond
	congestionDuration = time.Second
	// A background job then pauses for pauseDuration between its steps, but for maxPauseCount times in all, so that
	// it also ends on a device that is always slow.
	pauseDuration = 250 * time.Millisecond
	maxPauseCount = 80
)

// Congestion gives a log's writes priority over the background writes of its process. It is safe for concurrent use,
// and its zero value has seen no slow write.
type Congestion struct {
	endsAt atomic.Pointer[time.Time]
}

// ObserveLogWrite takes the duration of one write and sync of a log.
func (c *Congestion) ObserveLogWrite(duration time.Duration) {
	if duration >= slowWriteDuration {
		c.endsAt.Store(new(time.Now().Add(congestionDuration)))
	}
}

func (c *Congestion) isActive() bool {
	endsAt := c.endsAt.Load()
	return endsAt != nil && time.Now().Before(*endsAt)
}

// NewPacer returns the function that one background job calls between its steps, each of which writes about 1 MiB.
func (c *Congestion) NewPacer() (pause func()) {
	pauseCount := 0
	return func() {
		if pauseCount < maxPauseCount && c.isActive() {
			pauseCount++
			time.Sleep(pauseDuration)
		}
	}
}
