package replica

import "time"

const (
	// A member that has been applying entries for busyShare of the time since its last snapshot defers the next one by
	// deferralFactor times Config.SnapshotBytes of log. It would otherwise write its whole state every second or two.
	busyShare      = 0.25
	deferralFactor = 3
)

// snapshotPacer decides when a snapshot that is due begins. The goroutine that applies entries owns it.
type snapshotPacer struct {
	deferralBytes int64
	// applyTime has been spent on entries since periodStart.
	periodStart time.Time
	applyTime   time.Duration
	// dueIndex is the applied index at which the snapshot became due, or 0.
	dueIndex uint64
}

// admitSnapshot follows each entry while a snapshot is due. getBytesAfter returns the size of the log after an index.
func (p *snapshotPacer) admitSnapshot(now time.Time, index uint64, getBytesAfter func(index uint64) int64) bool {
	if p.dueIndex == 0 {
		p.dueIndex = index
	}
	isBusy := float64(p.applyTime) >= busyShare*float64(now.Sub(p.periodStart))
	return !isBusy || getBytesAfter(p.dueIndex)-getBytesAfter(index) >= p.deferralBytes
}

// observeNotDue follows each other entry. The first one shows that a snapshot has been taken or installed.
func (p *snapshotPacer) observeNotDue(now time.Time) {
	if p.dueIndex != 0 {
		p.periodStart, p.applyTime, p.dueIndex = now, 0, 0
	}
}
