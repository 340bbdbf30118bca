package heap

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/cervane/cervane/internal/base/require"
)

func TestCollapserRestoresOnlyResidentRanges(t *testing.T) {
	const rangeCount, pageBytes = 6, 4096
	mapping, err := unix.Mmap(-1, 0, (rangeCount+1)*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	block := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:][:rangeCount*hugePageBytes]
	start := uint64(uintptr(unsafe.Pointer(&block[0])))
	end := start + uint64(len(block))
	collapser := &Collapser{regions: make([]pageRegion, maxScannedRegionCount)}
	countOrdinaryBytes := func() (byteCount uint64) {
		regions, _, err := collapser.findOrdinaryPages(start, end)
		if err != nil {
			t.Skipf("the kernel cannot scan pages: %v", err)
		}
		for _, region := range regions {
			byteCount += region.end - region.start
		}
		return byteCount
	}
	// Releasing the first page of each range splits it. All but the first range then get that page back.
	expected := bytes.Repeat([]byte{1}, len(block))
	copy(block, expected)
	for offset := 0; offset < len(block); offset += hugePageBytes {
		require.NoError(t, unix.Madvise(block[offset:][:pageBytes], unix.MADV_DONTNEED))
	}
	copy(block[pageBytes:], expected)
	if byteCount := countOrdinaryBytes(); byteCount != end-start-pageBytes {
		t.Skipf("ordinary_bytes=%d after the splits: the machine has other page sizes", byteCount)
	}
	// The last range shows whether the kernel can collapse one.
	if err := unix.Madvise(block[len(block)-hugePageBytes:], unix.MADV_COLLAPSE); err != nil {
		t.Skipf("the kernel collapses no range: %v", err)
	}
	// The kernel refuses a range while another of its tasks holds one of the pages.
	for passCount := 0; passCount < 100 && collapser.skippedCount == 0 && countOrdinaryBytes() >= hugePageBytes; passCount++ {
		require.NoError(t, collapser.collapseWithin(start, end))
	}
	if collapser.skippedCount > 0 {
		t.Skip("the machine has too few free huge pages")
	}
	if byteCount := countOrdinaryBytes(); byteCount != hugePageBytes-pageBytes {
		t.Errorf("ordinary_bytes=%d, expected the %d of the first range", byteCount, hugePageBytes-pageBytes)
	}
	if !bytes.Equal(block[pageBytes:], expected[pageBytes:]) {
		t.Error("the contents have changed")
	}
}
