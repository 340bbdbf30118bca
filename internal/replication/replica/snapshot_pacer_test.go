package replica

import (
	"slices"
	"testing"
	"time"
)

func TestSnapshotFollowsTheLogAndTheReplayTime(t *testing.T) {
	t.Parallel()
	const dueMiB, stateFileMiB = 40, 10
	for name, testCase := range map[string]struct {
		// The log grows by fastMiB in each of the first fastSeconds, and then by 1 MiB. The store writes writtenMiB a second.
		fastMiB, fastSeconds, writtenMiB, snapshotSeconds, expectedSeconds int
		applyShare                                                         float64
		isDeviceBusy                                                       bool
	}{
		"slow log":                        {expectedSeconds: dueMiB},
		"fast log":                        {fastMiB: 4, fastSeconds: 1000, expectedSeconds: maxDeferralFactor * dueMiB / 4},
		"slow log on a busy device":       {isDeviceBusy: true, expectedSeconds: dueMiB},
		"fast log on a busy device":       {fastMiB: 4, fastSeconds: 1000, isDeviceBusy: true, expectedSeconds: 120},
		"long replay on a busy device":    {fastMiB: 2, fastSeconds: 1000, writtenMiB: 5, applyShare: 0.75, isDeviceBusy: true, expectedSeconds: 40},
		"stall of a busy device":          {fastMiB: 4, fastSeconds: 15, isDeviceBusy: true, expectedSeconds: 15 + 12*dueMiB - 4*15},
		"end of a burst":                  {fastMiB: 4, fastSeconds: 15, expectedSeconds: 18},
		"long replay":                     {fastMiB: 2, fastSeconds: 1000, applyShare: 0.75, expectedSeconds: 40},
		"long replay of a slow log":       {applyShare: 0.5, expectedSeconds: 6},
		"the same with a slow snapshot":   {applyShare: 0.5, snapshotSeconds: 5, expectedSeconds: 20},
		"long replay of much history":     {fastMiB: 2, fastSeconds: 1000, writtenMiB: 100, applyShare: 0.75, expectedSeconds: 4},
		"long replay of moderate history": {fastMiB: 2, fastSeconds: 1000, writtenMiB: 5, applyShare: 0.75, expectedSeconds: 16},
		"short replay of much history":    {fastMiB: 4, fastSeconds: 1000, writtenMiB: 100, expectedSeconds: maxDeferralFactor * dueMiB / 4},
	} {
		now := time.Unix(0, 0)
		pacer := &snapshotPacer{windowStart: now, snapshotTime: time.Duration(testCase.snapshotSeconds) * time.Second}
		pacer.checkDevice = func(time.Time) bool { return testCase.isDeviceBusy }
		progress := snapshotProgress{dueBytes: dueMiB << 20, stateFileBytes: stateFileMiB << 20}
		for snapshotIndex := range 2 {
			seconds := 0
			for progress.logBytes = 0; !pacer.isAdmitted; seconds++ {
				if progress.logBytes += 1 << 20; seconds < testCase.fastSeconds {
					progress.logBytes += int64(testCase.fastMiB-1) << 20
				}
				progress.writtenBytes += int64(testCase.writtenMiB) << 20
				now = now.Add(time.Second)
				pacer.observeTask(now.Add(-time.Duration(testCase.applyShare*float64(time.Second))), now, progress)
			}
			if difference := seconds - testCase.expectedSeconds; difference < 0 || difference > 1 {
				t.Errorf("%s: snapshot_index=%d began after %d s, expected %d", name, snapshotIndex, seconds, testCase.expectedSeconds)
			}
			pacer.resetProgress()
		}
	}
}

func TestMembersWithAFastLogBeginTheirSnapshotsInTurn(t *testing.T) {
	t.Parallel()
	const memberCount, entryInterval = 3, 20 * time.Millisecond
	for stateFileMiB, expectedSlot := range map[int64]time.Duration{1: 256 * time.Millisecond, 100: 2048 * time.Millisecond} {
		// The log has maxDeferralFactor times dueBytes after dueAfter.
		const entryBytes, dueAfter = 100 << 10, 8 * time.Second
		const dueBytes = entryBytes * int64(dueAfter/entryInterval) / maxDeferralFactor
		var delays []time.Duration
		for memberIndex := range int64(memberCount) {
			start := time.Unix(1_800_000_000, 0)
			pacer := &snapshotPacer{memberIndex: memberIndex, memberCount: memberCount, windowStart: start, isLogFast: true}
			progress, now := snapshotProgress{dueBytes: dueBytes, stateFileBytes: stateFileMiB << 20}, start
			observeEntry := func() {
				now = now.Add(entryInterval)
				progress.logBytes, progress.timeMS = progress.logBytes+entryBytes, now.UnixMilli()
				pacer.observeTask(now, now, progress)
			}
			for !pacer.isAdmitted {
				observeEntry()
			}
			delays = append(delays, now.Sub(start)-dueAfter)
			if observeEntry(); !pacer.isAdmitted {
				t.Errorf("state_file_mib=%d: member_index=%d lost its admission with the next entry", stateFileMiB, memberIndex)
			}
		}
		slices.Sort(delays)
		if delays[0] < 0 || delays[2] > memberCount*expectedSlot || min(delays[1]-delays[0], delays[2]-delays[1]) < expectedSlot-entryInterval {
			t.Errorf("state_file_mib=%d: delays=%v, expected one in each of %d slots of %v", stateFileMiB, delays, memberCount, expectedSlot)
		}
	}
}

func TestSnapshotBeginsWhileTheGroupsClockStandsStill(t *testing.T) {
	t.Parallel()
	now := time.Unix(1, 0)
	pacer := &snapshotPacer{memberIndex: 1, memberCount: 3, windowStart: now, isLogFast: true}
	if pacer.observeTask(now, now, snapshotProgress{logBytes: 2 * maxDeferralFactor, dueBytes: 1}); !pacer.isAdmitted {
		t.Error("a log of twice the deferred size admits no snapshot, expected one")
	}
}
