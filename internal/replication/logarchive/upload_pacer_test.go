package logarchive

import (
	"testing"
	"time"
)

func TestUploadKeepsToItsLimitAndDoesNotCatchUp(t *testing.T) {
	t.Parallel()
	const chunkBytes, bytesPerMS, chunkDuration = 1000, 10, 100 * time.Millisecond
	pacer, now := uploadPacer{}, time.Unix(1, 0)
	for index, step := range []struct {
		gap, expectedDelay time.Duration
		bytesPerMS         int64
	}{
		{bytesPerMS: bytesPerMS},
		{bytesPerMS: bytesPerMS, gap: chunkDuration / 4, expectedDelay: chunkDuration * 3 / 4},
		{bytesPerMS: bytesPerMS, gap: 10 * chunkDuration},
		{bytesPerMS: bytesPerMS, expectedDelay: chunkDuration},
		{bytesPerMS: 0},
	} {
		now = now.Add(step.gap)
		delay := pacer.addChunk(now, chunkBytes, step.bytesPerMS)
		if now = now.Add(delay); delay != step.expectedDelay {
			t.Errorf("chunk_index=%d has delay=%v, expected %v", index, delay, step.expectedDelay)
		}
	}
}
