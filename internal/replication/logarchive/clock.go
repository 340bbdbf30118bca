package logarchive

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

const (
	// maxRequestDelay exceeds the time that a request of an attached group is in transit.
	maxRequestDelay = 500 * time.Millisecond
	// clockReadingLifetime is how long the reading of a silent group counts while other groups send requests.
	clockReadingLifetime = time.Minute
)

// Clock gives the arrival times of an archive's records, by which a backup selects and deletes states. Those times never
// decrease, so one wrong reading would last. It follows the median of the groups' clocks and the machine's wall clock.
// It is safe for concurrent use. See journal/decisions/backup-proofs.md.
type Clock struct {
	readClocks func() core.Instant

	mutex    sync.Mutex
	readings map[string]clockReading
}

// clockReading is a group's clock less the archive's monotonic clock, as of the monotonic time receivedAt.
type clockReading struct {
	offset, receivedAt time.Duration
}

// NewClock returns a clock that knows no time yet.
func NewClock() *Clock {
	startTime := time.Now()
	return &Clock{readings: map[string]clockReading{}, readClocks: func() core.Instant {
		now := time.Now()
		return core.Instant{Monotonic: now.Sub(startTime), Wall: time.Duration(now.UnixNano())}
	}}
}

// ObserveGroup takes the pb.ArchiveRequest.median_time_ns of a request that has just arrived.
func (c *Clock) ObserveGroup(group string, medianTime time.Duration) {
	now := c.readClocks()
	if medianTime == 0 {
		medianTime = now.Wall
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readings[group] = clockReading{offset: medianTime - now.Monotonic, receivedAt: now.Monotonic}
	maps.DeleteFunc(c.readings, func(_ string, reading clockReading) bool {
		return now.Monotonic-reading.receivedAt > clockReadingLifetime
	})
}

// GetTime returns the zero time until a group has sent a request.
func (c *Clock) GetTime() time.Time {
	now := c.readClocks()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.readings) == 0 {
		return time.Time{}
	}
	times := append(make([]time.Duration, 0, 32), now.Wall)
	for _, reading := range c.readings {
		times = append(times, now.Monotonic+reading.offset)
	}
	slices.Sort(times)
	// The lower median is the safer one, because an excess cannot be taken back.
	median := times[(len(times)-1)/2]
	if now.Wall > median && now.Wall <= median+maxRequestDelay {
		return time.Unix(0, int64(now.Wall))
	}
	return time.Unix(0, int64(median))
}
