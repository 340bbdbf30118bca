package heap

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
)

// readAdvisedBytes sums the mappings for which the kernel has recorded the advice of huge pages.
func readAdvisedBytes(t *testing.T) (advisedBytes uint64) {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var sizeKiB uint64
	for line := range strings.Lines(string(mappings)) {
		_, _ = fmt.Sscanf(line, "Size: %d", &sizeKiB) // Other lines leave sizeKiB unchanged.
		if strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			advisedBytes += sizeKiB << 10
		}
	}
	return advisedBytes
}

func TestHugePagesFollowHeapSize(t *testing.T) {
	t.Setenv("GOGC", "")
	RequestHugePages()
	fullBytes := readAdvisedBytes(t)
	if fullBytes == 0 {
		t.Skip("the kernel or its limits allow no transparent huge pages")
	}
	pacer := NewPacer()
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	pacer.Adjust()
	smallBytes := readAdvisedBytes(t)
	if releasedBytes := fullBytes - smallBytes; releasedBytes < uint64(heapRange.size)-maxCompactHeapBytes {
		t.Errorf("advised_bytes=%d with a small heap, expected at most %d", smallBytes, maxCompactHeapBytes)
	}
	state := make([]byte, 2*maxCompactHeapBytes)
	runtime.GC()
	pacer.Adjust()
	if advisedBytes := readAdvisedBytes(t); advisedBytes != fullBytes {
		t.Errorf("advised_bytes=%d with a large heap, expected %d", advisedBytes, fullBytes)
	}
	runtime.KeepAlive(state)
}
