package threads

import "golang.org/x/sys/unix"

// YieldCore lets the kernel run another thread that is queued on the caller's core. A goroutine that polls calls it,
// because that thread may be the one that it awaits. See journal/decisions/workers-on-a-full-machine.md.
func YieldCore() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
