package replica

import (
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

// GetMedianTime returns the group's clock since the Unix epoch, without its skew and drift, or 0 during a start.
func (n *Node) GetMedianTime() time.Duration {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetMedianTime(n.readClocks())
}

// IsClockSlewing returns core.Core.IsClockSlewing.
func (n *Node) IsClockSlewing() bool {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.IsClockSlewing(n.readClocks())
}

// CompareGroupClocks calls core.Core.CompareGroupClocks with readings that refer to the present.
func (n *Node) CompareGroupClocks(readings []core.ClockReading) {
	n.driveCore(func(now core.Instant) { n.core.CompareGroupClocks(now, readings) })
}
