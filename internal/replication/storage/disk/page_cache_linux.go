package disk

import "golang.org/x/sys/unix"

// EvictRange lets the kernel reuse the clean cached pages in [offset, end). It is only a hint.
func (f *File) EvictRange(offset, end int64) {
	// The call would also start the writeback of dirty pages.
	offset, end = max(offset, 0), min(end, f.writtenBackSize.Load())
	if offset < end {
		_ = unix.Fadvise(int(f.handle.Fd()), offset, end-offset, unix.FADV_DONTNEED)
	}
}
