package streams

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
)

func TestOneCallerEncodesFewLargeBatchesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 5 * maxHeldPages
		ctx := access.WithCaller(t.Context(), &access.Caller{})
		feed, finish := newEventFeed(groupclient.NewLedger(0, nil, "USD"), newFeedMetrics(nil)), make(chan struct{})
		var startedCount atomic.Int64
		for range streamCount {
			follower := &newEventStream("alice", 1, watchSink(func(*eventBatch) error {
				startedCount.Add(1)
				<-finish
				return nil
			})).followers[0]
			follower.feed = feed
			go func() { _ = follower.deliverFeedBatches(ctx, []*eventBatch{{cursor: 1}}, maxUnslottedBytes+1) }()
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
