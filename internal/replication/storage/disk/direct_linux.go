package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SetDirectIO makes the reads and writes of file bypass the page cache, or use it again. It is only a hint, which a
// file system may refuse: a sync is needed either way.
func SetDirectIO(file vfs.File, isDirect bool) {
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	if file.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	}
}
