package disk

import "golang.org/x/sys/unix"

// EvictRange lets the kernel reuse the clean cached pages in [offset, end). It is only a hint.
func (f *File) EvictRange(offset, end int64) {
	offset = max(offset, 0)
	if offset < end {
		_ = unix.Fadvise(int(f.handle.Fd()), offset, end-offset, unix.FADV_DONTNEED)
	}
}
