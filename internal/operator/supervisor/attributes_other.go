//go:build !linux

package supervisor

import "syscall"

// newProcessAttributes keeps the terminal's signals from the child. If the
// parent dies while the child is paused, the kernel sends SIGHUP and SIGCONT to
// the child's orphaned process group.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
