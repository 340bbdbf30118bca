package supervisor

import "golang.org/x/sys/unix"

// waitUntilStopped returns once every thread of the child has stopped, or the child has exited.
func waitUntilStopped(pid int) {
	// The only possible error is that the child has been reaped.
	_ = unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}
