package compact

import (
	"runtime"
	"syscall"
)

// hugeHeapSize covers the heap of a plan for 3 million obligations.
const hugeHeapSize = 3 << 29

// AdviseHugePages asks the kernel to back the next hugeHeapSize bytes of heap
// growth with transparent huge pages, because random access to large tables is
// limited by TLB misses. Call it before the tables are allocated.
//
// Go has no such setting. The advice is therefore given for an untouched slice,
// which occupies no memory, and stays with its addresses when the heap reuses them.
func AdviseHugePages() {
	// A kernel without transparent huge pages returns EINVAL, which only costs speed.
	_ = syscall.Madvise(make([]byte, hugeHeapSize), syscall.MADV_HUGEPAGE)
	runtime.GC()
}
