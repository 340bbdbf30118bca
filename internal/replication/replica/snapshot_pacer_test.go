package replica

import (
	"testing"
	"time"
)

func TestSnapshotWaitsOnlyWhileTheLogGrowsFast(t *testing.T) {
	t.Parallel()
	const dueMiB = 40
	for name, testCase := range map[string]struct {
		// The log grows by fastMiB in each of the first fastSeconds, and then by 1 MiB.
		fastMiB, fastSeconds, expectedSeconds int
		applyShare                            float64
	}{
		"slow log":       {expectedSeconds: dueMiB},
		"fast log":       {fastMiB: 4, fastSeconds: 1000, expectedSeconds: maxDeferralFactor * dueMiB / 4},
		"end of a burst": {fastMiB: 4, fastSeconds: 15, expectedSeconds: 18},
		"long replay":    {fastMiB: 2, fastSeconds: 1000, applyShare: 0.75, expectedSeconds: 40},
	} {
		now := time.Unix(0, 0)
		pacer := &snapshotPacer{windowStart: now}
		for snapshotIndex := range 2 {
			seconds := 0
			for logMiB, isAdmitted := 0, false; !isAdmitted; seconds++ {
				if logMiB++; seconds < testCase.fastSeconds {
					logMiB += testCase.fastMiB - 1
				}
				now = now.Add(time.Second)
				isAdmitted = pacer.admitSnapshot(now, int64(logMiB)<<20, dueMiB<<20)
				pacer.applyTime += time.Duration(testCase.applyShare * float64(time.Second))
			}
			if difference := seconds - testCase.expectedSeconds; difference < 0 || difference > 1 {
				t.Errorf("%s: snapshot_index=%d began after %d s, expected %d", name, snapshotIndex, seconds, testCase.expectedSeconds)
			}
		}
	}
}
