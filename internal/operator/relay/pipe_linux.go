package relay

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// countUnreadBytes returns the bytes that wait in pipe. It fails if they have no reader any more.
func countUnreadBytes(pipe *os.File) (int, error) {
	descriptors := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	if _, err := unix.Poll(descriptors, 0); err != nil && !errors.Is(err, unix.EINTR) {
		return 0, err
	}
	count, err := unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
	if count > 0 && descriptors[0].Revents&unix.POLLERR != 0 {
		err = unix.EPIPE
	}
	return count, err
}
