package gateway

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOversizedJSONBatchIsNotDecoded(t *testing.T) {
	buildBatch := func(item string, count int) []byte {
		return []byte(`{"obligations":[` + strings.Repeat(item+",", count-1) + item + "]}")
	}
	const itemCount = 10 * contract.MaxBatchItems
	request := &pb.PostObligationsRequest{}
	require.NoError(t, jsonCodec{}.Unmarshal(buildBatch("{}", itemCount), request))
	if len(request.Obligations) != itemCount || request.Obligations[0] != nil {
		t.Errorf("the batch has %d items, expected %d that are not decoded", len(request.Obligations), itemCount)
	}
	item := `{"reference":"\"` + strings.Repeat("{", 60) + `"}`
	require.NoError(t, jsonCodec{}.Unmarshal(buildBatch(item, contract.MaxBatchItems), &pb.PostObligationsRequest{}))
}

func TestOneCallerEncodesFewLiveBatchesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 5 * maxHeldPages
		ctx := context.WithValue(t.Context(), callerKey{}, &caller{})
		feed, finish := newEventFeed(&ledgerGroup{group: newGroup("ledger", 0, nil)}), make(chan struct{})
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
		directory := &memberDirectory{host: new(newGroup("shard", 0, nil)), keySlots: newKeyedSemaphore(1)}
		busy, other := &caller{claims: auth.Claims{Subject: "busy"}}, &caller{claims: auth.Claims{Subject: "other"}}
		_, err := directory.keySlots.acquireSlot(t.Context(), busy.getShareKey())
		require.NoError(t, err)
		for _, client := range []*caller{busy, other} {
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, client), time.Second)
			defer cancel()
			if _, err := directory.buildMemberNames(ctx, []string{"name"}); (err != nil) != (client == busy) {
				t.Errorf("subject=%q has error=%v, expected one only without a free slot", client.claims.Subject, err)
			}
		}
	})
}
