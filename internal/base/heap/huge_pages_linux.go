package heap

import (
	"os"
	"runtime/debug"
	"strings"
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
)

// RequestHugePages asks for transparent huge pages, which many distributions
// give only on request. They save address translations and page faults: about
// 6% of a cluster's CPU time (journal/cluster-throughput.md). Each failure here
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
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(block.String()), size), unix.MADV_HUGEPAGE)
	block.Reset()
	debug.FreeOSMemory()
}
