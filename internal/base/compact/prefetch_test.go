package compact

import "testing"

func TestPrefetcherBoundsItsQueue(t *testing.T) {
	var prefetcher Prefetcher
	lines := make([][cacheLineBytes]byte, 3*maxQueuedAddresses)
	for _, lineCount := range []int{0, 1, maxQueuedAddresses - 1, len(lines)} {
		for index := range lineCount {
			Prefetch(&prefetcher, &lines[index])
		}
		if actual, expected := len(prefetcher.getUnissued()), min(lineCount, maxQueuedAddresses); actual != expected {
			t.Errorf("line_count=%d left %d addresses, expected %d", lineCount, actual, expected)
		}
		prefetcher.FlushPart(1)
		PrefetchRange(&prefetcher, lines, 0, lineCount)
		prefetcher.Flush()
	}
}
