package gateway

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOversizedJSONBatchIsNotDecoded(t *testing.T) {
	buildBatch := func(item string, count int) []byte {
		return []byte(`{"obligations":[` + strings.Repeat(item+",", count-1) + item + "]}")
	}
	err := jsonCodec{}.Unmarshal(buildBatch("{}", 10*contract.MaxBatchItems), &pb.PostObligationsRequest{})
	if !errors.Is(err, errTooManyItems) {
		t.Errorf("Unmarshal = %v, expected %v", err, errTooManyItems)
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
