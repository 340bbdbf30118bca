package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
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

func TestLookalikeKeysWaitForTheCallersSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &memberDirectory{host: &groupclient.NewShard(0, nil).Group, keySlots: concurrent.NewKeyedSemaphore(1)}
		busy, other := &access.Caller{Claims: auth.Claims{Subject: "busy"}}, &access.Caller{Claims: auth.Claims{Subject: "other"}}
		_, err := directory.keySlots.AcquireSlot(t.Context(), busy.GetShareKey())
		require.NoError(t, err)
		for _, client := range []*access.Caller{busy, other} {
			ctx, cancel := context.WithTimeout(access.WithCaller(t.Context(), client), time.Second)
			defer cancel()
			if _, err := directory.buildMemberNames(ctx, []string{"name"}); (err != nil) != (client == busy) {
				t.Errorf("subject=%q has error=%v, expected one only without a free slot", client.Claims.Subject, err)
			}
		}
	})
}
