package disk

import "unsafe"

// BlockBytes is the alignment of the offsets, sizes and buffers of direct I/O.
const BlockBytes = 4096

// RoundUpToBlock returns the least multiple of BlockBytes that is at least size.
func RoundUpToBlock(size int64) int64 { return (size + BlockBytes - 1) &^ (BlockBytes - 1) }

// GrowAligned returns size bytes at an aligned address, with arbitrary contents. It reuses buffer, which is nil or an
// earlier result, if that has the capacity.
func GrowAligned(buffer []byte, size int64) []byte {
	if int64(cap(buffer)) < size {
		buffer = make([]byte, max(size, 2*int64(cap(buffer)))+BlockBytes)
		buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%BlockBytes:]
	}
	return buffer[:size]
}
