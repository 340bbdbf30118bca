package heap

import (
	"math"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A heap that outgrows the advised range uses ordinary pages for the rest.
	maxAdvisedBytes = 4 << 30
	// The range is address space, not memory, but the kernel refuses a mapping
	// that is larger than the machine's memory.
	memoryPerAdvisedByte = 4
	strictOvercommitMode = "2\n"
	hugePageBytes        = 2 << 20
	// A larger heap has gaps between its arrays, and so extends far beyond its target size.
	maxCompactHeapBytes = 64 << 20
)

// heapRange is the address range of the last RequestHugePages. Its first advisedBytes may have huge pages.
var heapRange struct {
	sync.Mutex
	// address is no pointer, which would keep the allocation alive.
	address, size, advisedBytes uintptr
}

// RequestHugePages asks for transparent huge pages, which many distributions
// give only on request. They save address translations and page faults: about
// 6% of a cluster's CPU time (journal/measurements/cluster-throughput.md). Each failure here
// costs only that.
//
// It grows the heap by one untouched allocation, advises its range and frees it.
// The runtime never unmaps its heap, so the advice applies to what follows.
func RequestHugePages() {
	var machine unix.Sysinfo_t
	overcommitMode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if err != nil || string(overcommitMode) == strictOvercommitMode || unix.Sysinfo(&machine) != nil {
		return
	}
	// The runtime cannot survive an allocation that a limit on address space refuses.
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY {
			return
		}
	}
	size := int(min(maxAdvisedBytes, float64(machine.Totalram)*float64(machine.Unit)/memoryPerAdvisedByte))
	// Unlike make, a Builder does not zero, and so touch, what it allocates.
	var block strings.Builder
	block.Grow(size)
	block.WriteByte(0)
	heapRange.Lock()
	heapRange.address = uintptr(unsafe.Pointer(unsafe.StringData(block.String())))
	heapRange.size, heapRange.advisedBytes = uintptr(size), 0
	heapRange.Unlock()
	limitHugePages(math.MaxUint64)
	block.Reset()
	debug.FreeOSMemory()
}

// limitHugePages confines the advice to the part of the range that a heap of targetBytes occupies: the runtime
// allocates from the lowest address, and releases from the highest. In an advised range, the kernel collapses
// released memory into huge pages again, so that an idle process would return to its peak size.
func limitHugePages(targetBytes uint64) {
	heapRange.Lock()
	defer heapRange.Unlock()
	advisedBytes := heapRange.size
	if targetBytes <= maxCompactHeapBytes {
		advisedBytes = min(advisedBytes, uintptr(targetBytes)/hugePageBytes*hugePageBytes)
	}
	start, end, advice := heapRange.advisedBytes, advisedBytes, unix.MADV_HUGEPAGE
	if end < start {
		start, end, advice = end, start, unix.MADV_NOHUGEPAGE
	}
	if start < end {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, heapRange.address+start, end-start, uintptr(advice))
	}
	heapRange.advisedBytes = advisedBytes
}
