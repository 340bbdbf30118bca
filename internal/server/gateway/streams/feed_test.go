package streams

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOneCallerEncodesFewLiveBatchesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 5 * maxHeldPages
		ctx := access.WithCaller(t.Context(), &access.Caller{})
		feed, finish := newEventFeed(groupclient.NewLedger(0, nil, "USD")), make(chan struct{})
		var startedCount atomic.Int64
		for range streamCount {
			follower := &participantFollower{feed: feed, encodesEvents: true, handle: func(*pb.LedgerEventBatch) error {
				startedCount.Add(1)
				<-finish
				return nil
			}}
			go func() { _ = follower.deliverLiveBatches(ctx, []*pb.LedgerEventBatch{{Cursor: 1}}) }()
		}
		synctest.Wait()
		concurrentCount := startedCount.Load()
		close(finish)
		synctest.Wait()
		if concurrentCount != maxHeldPages || startedCount.Load() != streamCount {
			t.Errorf("%d streams encoded at once and %d in all, expected %d and %d",
				concurrentCount, startedCount.Load(), maxHeldPages, streamCount)
		}
	})
}
