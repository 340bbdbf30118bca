package heap

import (
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A heap of less than minCollapsedHeapBytes is mostly garbage, whose pages the runtime soon splits again.
	minCollapsedHeapBytes = 256 << 20
	// One step examines up to maxScannedPageCount ordinary pages in maxScannedRegionCount regions, and copies up to
	// maxCollapsedBytes of them.
	maxScannedPageCount   = 16 << 10
	maxScannedRegionCount = 256
	maxCollapsedBytes     = 16 << 20
	// A kernel that has found no free huge page has searched in vain, which the next skippedStepCount steps avoid.
	skippedStepCount = 40
)

// The PAGEMAP_SCAN request of Linux 6.7 and its categories, from include/uapi/linux/fs.h.
const (
	pagemapScanRequest = 0xc0606610
	pageIsPresent      = 1 << 3
	pageIsHuge         = 1 << 6
)

// pagemapScan is struct pm_scan_arg.
type pagemapScan struct {
	size, flags, start, end, walkEnd                uint64
	regionsAddress, regionCount, maxPageCount       uint64
	invertedMask, requiredMask, anyMask, resultMask uint64
}

// pageRegion is struct page_region.
type pageRegion struct{ start, end, categories uint64 }

// Collapser restores the huge pages of a growing heap. The runtime splits one whenever it returns a few free pages to the
// kernel, and later places lasting state there. khugepaged restores only 16 MiB in 10 s, for the whole machine.
// See journal/decisions/huge-page-repair.md. It is not safe for concurrent use.
type Collapser struct {
	nextAddress  uint64
	skippedCount int
	regions      []pageRegion
}

// NewCollapser returns nil if RequestHugePages has had no effect, or if the machine allows no huge pages.
func NewCollapser() *Collapser {
	// MADV_COLLAPSE would override this setting.
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if start, _ := getHeapBounds(); err != nil || strings.Contains(string(mode), "[never]") || start == 0 {
		return nil
	}
	return &Collapser{regions: make([]pageRegion, maxScannedRegionCount)}
}

// getHeapBounds returns a range of the live heap's size. The runtime allocates from the lowest address and releases from the
// highest, so lasting objects gather there.
func getHeapBounds() (start, end uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	heapRange.Lock()
	defer heapRange.Unlock()
	start = roundDownToHugePage(uint64(heapRange.address))
	return start, start + roundDownToHugePage(live[0].Value.Uint64())
}

func roundDownToHugePage(address uint64) uint64 { return address &^ (hugePageBytes - 1) }

// CollapseNextRanges continues a cyclic pass over the heap. It takes only ranges whose pages are all resident, and so adds no
// memory. An error means that the kernel does not support the scan.
func (c *Collapser) CollapseNextRanges() error {
	if c.skippedCount > 0 {
		c.skippedCount--
		return nil
	}
	if start, end := getHeapBounds(); end-start >= minCollapsedHeapBytes {
		return c.collapseWithin(start, end)
	}
	return nil
}

func (c *Collapser) collapseWithin(start, end uint64) error {
	if c.nextAddress < start || c.nextAddress >= end {
		c.nextAddress = start
	}
	regions, walkEnd, err := c.findOrdinaryPages(c.nextAddress, end)
	if err != nil {
		return err
	}
	c.nextAddress = max(roundDownToHugePage(walkEnd), c.nextAddress+hugePageBytes)
	remainingBytes := uint64(maxCollapsedBytes)
	for _, region := range regions {
		first, last := roundDownToHugePage(region.start+hugePageBytes-1), roundDownToHugePage(region.end)
		if first >= last {
			continue
		}
		size := min(last-first, remainingBytes)
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, uintptr(first), uintptr(size), unix.MADV_COLLAPSE); errno == unix.ENOMEM {
			c.skippedCount = skippedStepCount
		}
		if remainingBytes -= size; remainingBytes == 0 || c.skippedCount > 0 {
			c.nextAddress = first + size
			break
		}
	}
	return nil
}

// findOrdinaryPages returns the regions of resident pages that are not huge, from start to walkEnd, which is at most end.
func (c *Collapser) findOrdinaryPages(start, end uint64) (regions []pageRegion, walkEnd uint64, err error) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil, 0, err
	}
	var pinner runtime.Pinner
	pinner.Pin(&c.regions[0])
	defer pinner.Unpin()
	scan := &pagemapScan{
		size: uint64(unsafe.Sizeof(pagemapScan{})), start: start, end: end, maxPageCount: maxScannedPageCount,
		regionsAddress: uint64(uintptr(unsafe.Pointer(&c.regions[0]))), regionCount: uint64(len(c.regions)),
		invertedMask: pageIsHuge, requiredMask: pageIsPresent | pageIsHuge, resultMask: pageIsPresent,
	}
	count, _, errno := unix.Syscall(unix.SYS_IOCTL, pagemap.Fd(), pagemapScanRequest, uintptr(unsafe.Pointer(scan)))
	if errno != 0 {
		return nil, 0, errors.Join(os.NewSyscallError("ioctl PAGEMAP_SCAN", errno), pagemap.Close())
	}
	return c.regions[:count], scan.walkEnd, pagemap.Close()
}
