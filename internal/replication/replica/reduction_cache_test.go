package replica

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOnlyTheNewestRecordSharesItsReduction(t *testing.T) {
	t.Parallel()
	var cache reductionCache
	callCount := 0
	reduce := func(data []byte) []byte {
		callCount++
		return data[:1]
	}
	for _, step := range []struct{ cursor, expectedCallCount int }{{5, 1}, {5, 1}, {6, 2}, {5, 3}, {6, 3}} {
		reduced := cache.reduceRecord(&pb.GroupRecord{Cursor: uint64(step.cursor), Data: []byte{byte(step.cursor), 0}}, reduce)
		if len(reduced) != 1 || int(reduced[0]) != step.cursor || callCount != step.expectedCallCount {
			t.Errorf("step=%+v has reduced=%v and call_count=%d", step, reduced, callCount)
		}
	}
}
