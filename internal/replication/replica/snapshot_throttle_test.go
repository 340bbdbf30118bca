package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/stage"
)

func TestSnapshotPausesInProportionToTheApplyLoopsLoad(t *testing.T) {
	t.Parallel()
	const workTime, writeInterval = 10 * time.Second, 500 * time.Microsecond
	for utilization, expectedFactor := range map[float64]float64{0.2: 0, 0.5: maxPauseFactor / 2.0, 0.9: maxPauseFactor} {
		synctest.Test(t, func(t *testing.T) {
			var apply stage.Meter
			throttle, countedAt := newSnapshotThrottle(&apply), time.Now()
			for range workTime / writeInterval {
				time.Sleep(writeInterval)
				apply.FinishStep(time.Now().Add(-time.Duration(utilization * float64(time.Since(countedAt)))))
				countedAt = time.Now()
				throttle.pauseAfterStep()
			}
			if factor := float64(throttle.pausedTime) / float64(workTime); factor < 0.95*expectedFactor || factor > expectedFactor {
				t.Errorf("utilization=%v: the pauses took %.2f times the work, expected %v", utilization, factor, expectedFactor)
			}
		})
	}
}
