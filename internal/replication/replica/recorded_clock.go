package replica

import (
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

// clockRecordingError bounds the change of the steady clock's offset that the voting record omits. It is far below the
// step that a steady clock follows at once.
const clockRecordingError = time.Second

// machineClocks outlast a process, and restart with the machine, like the voting record. Both are 0 if the system has none.
type machineClocks struct {
	// monotonic omits suspended, the time for which the machine has been suspended.
	monotonic, suspended time.Duration
}

// IsTimeSourcePending returns core.IsTimeSourcePending for this machine.
func IsTimeSourcePending() bool {
	return core.IsTimeSourcePending(readMachineClocks().monotonic, isClockUnsynchronized)
}

// recordedClock carries a steady clock to the next process. It has a fixed size, for encoding/binary.
type recordedClock struct {
	// Offset is the steady clock less machineClocks.monotonic, or 0 if it is unknown.
	Offset time.Duration
	// Suspended is machineClocks.suspended at the start of the recording process.
	Suspended time.Duration
}

// recordClock converts a result of core.Core.GetSteadyOffset in the process that has started at m.
func (m machineClocks) recordClock(steadyOffset time.Duration) recordedClock {
	if steadyOffset == 0 || m.monotonic == 0 {
		return recordedClock{}
	}
	return recordedClock{Offset: steadyOffset - m.monotonic, Suspended: m.suspended}
}

func (c recordedClock) supersedes(stored recordedClock) bool {
	return c.Offset != 0 && max((c.Offset-stored.Offset).Abs(), (c.Suspended-stored.Suspended).Abs()) > clockRecordingError
}

// resumeAt returns core.Config.SteadyTime for the process that has started at start: the wall clock, within the limits
// that the elapsed time sets. The recorded clock may or may not have caught up with a suspension.
func (c recordedClock) resumeAt(start machineClocks, now core.Instant) time.Duration {
	if c.Offset == 0 {
		return 0
	}
	earliest := c.Offset + start.monotonic + now.Monotonic
	return min(max(now.Wall, earliest), earliest+start.suspended-c.Suspended)
}
