package replica

import (
	"math/bits"
	"time"
)

// A snapshot only shortens a restart, and competes with the log for the disk. While the log grows by more than
// fastLogBytesPerSecond, a due snapshot therefore waits until the log has maxDeferralFactor times the size at which
// it became due, or until a replay would take maxReplayTime. See journal/decisions/bytes-for-a-posting.md.
const (
	fastLogBytesPerSecond = 1 << 20
	maxDeferralFactor     = 4
	maxReplayTime         = 30 * time.Second
	// logRateWindow is the period over which the growth of the log is measured.
	logRateWindow = 3 * time.Second
	// busyDeviceFactor multiplies maxDeferralFactor and writtenBytesPerStateByte while the device is busy too.
	busyDeviceFactor = 3
)

// The log's size says little about its replay: a forward-dated post or a release takes few bytes and much time. A
// snapshot therefore also begins before it is due, once a replay would take targetReplayTime, if it costs little.
// See journal/decisions/restart-time.md.
const (
	targetReplayTime = 3 * time.Second
	// The replay must take replayTimePerSnapshotTime times as long as the last snapshot did.
	replayTimePerSnapshotTime = 2
	// While the log grows fast, the store must have written writtenBytesPerStateByte times the size of the state's file.
	writtenBytesPerStateByte = 8
)

// The members of a group apply the same entries, so their snapshots fall due together. While the log grows fast, or if the state is large, they
// begin them in turn, at the start of time slots on the group's clock. A slot's duration is a power of two, on which members
// with similar states agree, and suffices to write the state at slotBytesPerMS. See journal/decisions/latency-of-long-runs.md.
const (
	slotBytesPerMS = 64 << 10
	minSlotMS      = 256
)

// snapshotProgress describes a replica after an entry.
type snapshotProgress struct {
	// logBytes and dueBytes are the results of core.Applier.GetSnapshotProgress.
	logBytes, dueBytes int64
	// writtenBytes and stateFileBytes are the results of storage.Store.GetWriteVolume.
	writtenBytes, stateFileBytes int64
	// timeMS is the time of the last applied entry.
	timeMS int64
}

// snapshotPacer decides when a snapshot begins. Node.stateMutex guards it.
type snapshotPacer struct {
	// memberIndex, from 0, selects one of each memberCount slots.
	memberIndex, memberCount int64
	// checkDevice is disk.DeviceLoad.IsBusy, or nil.
	checkDevice func(now time.Time) bool
	// isAdmitted is true if a snapshot should begin.
	isAdmitted bool
	// applyTime has been spent since the last snapshot, at which the store had written initialWrittenBytes.
	applyTime           time.Duration
	initialWrittenBytes int64
	last                snapshotProgress
	// snapshotTime is the duration of the last snapshot.
	snapshotTime time.Duration
	// The log has grown by windowBytes since windowStart. The flags describe the preceding window.
	windowStart             time.Time
	windowBytes             int64
	isLogFast, isDeviceBusy bool
}

// resetProgress follows the capture or the installation of a snapshot.
func (p *snapshotPacer) resetProgress() {
	p.isAdmitted, p.applyTime, p.initialWrittenBytes, p.last.logBytes = false, 0, p.last.writtenBytes, 0
}

// observeTask sets isAdmitted after a task of the applier that ran from startedAt to now.
func (p *snapshotPacer) observeTask(startedAt, now time.Time, progress snapshotProgress) {
	p.applyTime += now.Sub(startedAt)
	hasSlotStarted := p.hasSlotStarted(progress)
	p.windowBytes, p.last = p.windowBytes+progress.logBytes-p.last.logBytes, progress
	if elapsed := now.Sub(p.windowStart); elapsed >= logRateWindow {
		// A stall of the device slows every log, and must not start their deferred snapshots.
		p.isDeviceBusy = p.checkDevice != nil && p.checkDevice(now)
		p.isLogFast = float64(p.windowBytes) > fastLogBytesPerSecond*elapsed.Seconds() || p.isLogFast && p.isDeviceBusy
		p.windowStart, p.windowBytes = now, 0
	}
	isRequired, maxLogBytes := p.checkProgress(progress)
	needsSlot := p.isLogFast || progress.stateFileBytes > minSlotMS*slotBytesPerMS
	// The last condition bounds the log while the group's clock stands still.
	p.isAdmitted = isRequired && (p.isAdmitted || !needsSlot || hasSlotStarted || progress.logBytes >= 2*maxLogBytes)
}

// checkProgress reports whether a snapshot is required, and the size of the log at which any load requires one.
func (p *snapshotPacer) checkProgress(progress snapshotProgress) (isRequired bool, maxLogBytes int64) {
	factor := int64(1)
	if p.isDeviceBusy {
		factor = busyDeviceFactor
	}
	maxLogBytes = factor * maxDeferralFactor * progress.dueBytes
	isDue := progress.logBytes >= progress.dueBytes
	isReplayLong := p.applyTime >= max(targetReplayTime, replayTimePerSnapshotTime*p.snapshotTime)
	if !p.isLogFast {
		return isDue || isReplayLong, maxLogBytes
	}
	writtenBytes, cheapBytes := progress.writtenBytes-p.initialWrittenBytes, writtenBytesPerStateByte*progress.stateFileBytes
	return progress.logBytes >= maxLogBytes || isDue && p.applyTime >= maxReplayTime ||
		isReplayLong && (writtenBytes >= factor*cheapBytes || writtenBytes >= cheapBytes && p.applyTime >= maxReplayTime), maxLogBytes
}

// hasSlotStarted reports whether one of the member's slots starts after p.last and no later than progress.
func (p *snapshotPacer) hasSlotStarted(progress snapshotProgress) bool {
	if p.memberCount <= 1 {
		return true
	}
	slotBits := bits.Len64(uint64(max(progress.stateFileBytes/slotBytesPerMS, minSlotMS-1)))
	countSlots := func(timeMS int64) int64 { return (timeMS>>slotBits + p.memberCount - p.memberIndex) / p.memberCount }
	return countSlots(progress.timeMS) != countSlots(p.last.timeMS)
}
