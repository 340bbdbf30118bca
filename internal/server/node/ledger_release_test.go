package node

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/ledger"
)

func TestReleaseTakesTheSpareTimeOfTheApplyLoop(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		otherShare         float64
		debtCost           time.Duration
		minCount, maxCount int
	}{
		{0, time.Microsecond, ledger.MaxReleaseCount, ledger.MaxReleaseCount},
		{0.2, 2 * time.Microsecond, 13_000, 18_500},
		{0, 20 * time.Microsecond, 1500, 3500},
		{0.95, time.Microsecond, 0, 0},
	} {
		var pacer releasePacer
		var now, busyTime time.Duration
		for interval, count := 0, 0; interval < 200; interval++ {
			now += releaseInterval
			busyTime += time.Duration(testCase.otherShare*float64(releaseInterval)) + time.Duration(count)*testCase.debtCost
			count = pacer.getNextCount(now, busyTime, true)
			if interval >= 40 && (count < testCase.minCount || count > testCase.maxCount) {
				t.Fatalf("%+v: interval=%d has count=%d", testCase, interval, count)
			}
		}
		if count := pacer.getNextCount(now+releaseInterval, busyTime, false); count != 0 {
			t.Errorf("count=%d without a backlog, expected 0", count)
		}
	}
}
