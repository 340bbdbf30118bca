package supervisor

import "syscall"

// newProcessAttributes keeps the terminal's signals from the child, and kills it
// with its parent even while it is paused and cannot notice its closed input.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
