package threads

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// StartWithTimerSlack starts command with TimerSlack. A Go process cannot set the
// slack of its own monitor thread, which inherits it before any Go code runs.
func StartWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A failure costs only CPU time. The value 0 restores the thread's default.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(TimerSlack.Nanoseconds()), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}
