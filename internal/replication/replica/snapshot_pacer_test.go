package replica

import (
	"testing"
	"time"
)

func TestOnlyBusyMemberDefersItsSnapshot(t *testing.T) {
	const dueIndex, entryBytes = 100, 10
	getBytesAfter := func(index uint64) int64 { return (1000 - int64(index)) * entryBytes }
	start := time.Unix(0, 0)
	pacer := &snapshotPacer{deferralBytes: 30 * entryBytes, periodStart: start}
	for _, period := range []struct {
		applyTime     time.Duration
		expectedIndex uint64
	}{
		{applyTime: 900 * time.Millisecond, expectedIndex: dueIndex + 30},
		{applyTime: 100 * time.Millisecond, expectedIndex: dueIndex},
	} {
		pacer.applyTime += period.applyTime
		start = start.Add(time.Second)
		index := uint64(dueIndex)
		for !pacer.admitSnapshot(start, index, getBytesAfter) {
			index++
		}
		if index != period.expectedIndex {
			t.Errorf("apply_time=%s: snapshot at index=%d, expected %d", period.applyTime, index, period.expectedIndex)
		}
		pacer.observeNotDue(start)
	}
}
