package heap_test

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cervane/cervane/internal/base/heap"
)

func TestRequestHugePagesNeitherTouchesNorKeepsItsRange(t *testing.T) {
	const limitBytes = 256 << 20
	heap.RequestHugePages()
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	if peakBytes := usage.Maxrss << 10; peakBytes > limitBytes || statistics.NextGC > limitBytes {
		t.Errorf("peak_resident_bytes=%d next_collection_bytes=%d, expected at most %d",
			peakBytes, statistics.NextGC, limitBytes)
	}
}
