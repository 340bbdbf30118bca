package replica

import "time"

// A snapshot only shortens a restart, and competes with the log for the disk. While the log grows by more than
// fastLogBytesPerSecond, a due snapshot therefore waits until the log has maxDeferralFactor times the size at which
// it became due, or until a replay would take maxReplayTime. See journal/decisions/bytes-for-a-posting.md.
const (
	fastLogBytesPerSecond = 1 << 20
	maxDeferralFactor     = 4
	maxReplayTime         = 30 * time.Second
	// logRateWindow is the period over which the growth of the log is measured.
	logRateWindow = 3 * time.Second
)

// snapshotPacer decides when a snapshot that is due begins. The goroutine that applies entries owns it.
type snapshotPacer struct {
	// applyTime has been spent on the logBytes since the last snapshot.
	applyTime time.Duration
	logBytes  int64
	// The log has grown by windowBytes since windowStart. isLogFast describes the preceding window.
	windowStart time.Time
	windowBytes int64
	isLogFast   bool
}

// admitSnapshot follows each entry, with the results of core.Applier.GetSnapshotProgress.
func (p *snapshotPacer) admitSnapshot(now time.Time, logBytes, dueBytes int64) bool {
	if logBytes < p.logBytes {
		p.applyTime, p.logBytes = 0, 0
	}
	p.windowBytes, p.logBytes = p.windowBytes+logBytes-p.logBytes, logBytes
	if elapsed := now.Sub(p.windowStart); elapsed >= logRateWindow {
		p.isLogFast = float64(p.windowBytes) > fastLogBytesPerSecond*elapsed.Seconds()
		p.windowStart, p.windowBytes = now, 0
	}
	return logBytes >= dueBytes && (!p.isLogFast || logBytes >= maxDeferralFactor*dueBytes || p.applyTime >= maxReplayTime)
}
