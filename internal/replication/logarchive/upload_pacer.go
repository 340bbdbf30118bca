package logarchive

import "time"

// uploadPacer spaces the chunks of one snapshot. An upload that has fallen behind its limit does not catch up.
type uploadPacer struct {
	receivedBytes int64
	nextChunkAt   time.Time
}

// addChunk returns the delay before a chunk of byteCount bytes may be written. bytesPerMS is 0 without a limit.
func (p *uploadPacer) addChunk(now time.Time, byteCount int, bytesPerMS int64) (delay time.Duration) {
	p.receivedBytes += int64(byteCount)
	if bytesPerMS == 0 {
		return 0
	}
	delay = max(p.nextChunkAt.Sub(now), 0)
	p.nextChunkAt = now.Add(delay + time.Duration(byteCount)*time.Millisecond/time.Duration(bytesPerMS))
	return delay
}
