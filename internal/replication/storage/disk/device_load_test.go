package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
)

func TestDeviceIsBusyWithManyBytesAndLittleIdleTime(t *testing.T) {
	t.Parallel()
	load := &DeviceLoad{statPath: filepath.Join(t.TempDir(), "stat")}
	now, sectorCount, activeMS := time.Unix(1, 0), int64(1<<40), int64(1<<30)
	for index, step := range []struct {
		seconds, mibPerSecond, activePercent int64
		isExpectedBusy                       bool
	}{
		{seconds: 2, mibPerSecond: 400, activePercent: 90},
		{seconds: 2, mibPerSecond: 400, activePercent: 20},
		{seconds: 2, mibPerSecond: 20, activePercent: 90},
		{seconds: 2, mibPerSecond: 400, activePercent: 90, isExpectedBusy: true},
		{seconds: 6, isExpectedBusy: true},
		{seconds: 6},
	} {
		now = now.Add(time.Duration(step.seconds) * time.Second)
		sectorCount, activeMS = sectorCount+step.seconds*step.mibPerSecond<<20/sectorBytes, activeMS+step.seconds*step.activePercent*10
		require.NoError(t, os.WriteFile(load.statPath, fmt.Appendf(nil, "  1 2 3 4 5 6 %d 8 0 %d 11\n", sectorCount, activeMS), 0o600))
		if isBusy := load.IsBusy(now); isBusy != step.isExpectedBusy {
			t.Errorf("step_index=%d: is_busy=%t, expected %t", index, isBusy, step.isExpectedBusy)
		}
	}
}

func TestDeviceWithoutCountersIsNeverBusy(t *testing.T) {
	t.Parallel()
	load := NewDeviceLoad(filepath.Join(t.TempDir(), "missing"))
	if load.IsBusy(time.Unix(1, 0)) || load.IsBusy(time.Unix(5, 0)) {
		t.Error("is_busy=true, expected false")
	}
}
