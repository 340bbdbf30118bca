package disk

import "golang.org/x/sys/unix"

// EvictRange lets the kernel reuse the clean cached pages in [offset, end). It is only a hint.
func (f *File) EvictRange(offset, end int64) {
	if offset = max(offset, 0); offset < end {
		_ = unix.Fadvise(int(f.handle.Fd()), offset, end-offset, unix.FADV_DONTNEED)
	}
}
