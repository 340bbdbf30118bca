package replica

import (
	"time"

	"golang.org/x/sys/unix"
)

func readMachineClocks() machineClocks {
	var monotonic, sinceBoot unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) != nil {
		return machineClocks{}
	}
	return machineClocks{monotonic: time.Duration(monotonic.Nano()), suspended: time.Duration(sinceBoot.Nano() - monotonic.Nano())}
}

// isClockUnsynchronized implements core.Config.IsClockUnsynchronized. It is false if the kernel refuses the query.
func isClockUnsynchronized() bool {
	state, err := unix.Adjtimex(&unix.Timex{})
	return err == nil && state == unix.TIME_ERROR
}
