package streams

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOneCallerEncodesFewLargeBatchesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 5 * maxHeldPages
		ctx := access.WithCaller(t.Context(), &access.Caller{})
		feed, finish := newEventFeed(groupclient.NewLedger(0, nil, "USD"), &eventFeeds{}), make(chan struct{})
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

// A window across the skipped cursors would resume a stream from one of them, which its ledger has lost.
func TestSubscriptionEndsAtTheCursorsThatAnAcceptedLossSkips(t *testing.T) {
	t.Parallel()
	subscription, restoredAt := newSubscription(groupclient.NewLedger(1, nil, "USD"), &flushPacer{}), time.Now()
	keptCursor := storage.ConvertTimeToCursor(restoredAt)
	require.NoError(t, errors.Join(subscription.addRecord(keptCursor-1, 1, nil), subscription.addRecord(keptCursor, 2, nil)))
	err := subscription.addRecord(storage.ConvertTimeToCursor(restoredAt.Add(5*time.Second)), 3, nil)
	if cursor := subscription.progress.Load().cursor; !errors.Is(err, errCursorsSkipped) || cursor != keptCursor {
		t.Errorf("err=%v and cursor=%d, expected errCursorsSkipped and cursor=%d", err, cursor, keptCursor)
	}
}

func TestBatchesWaitOnlyOnABusyGatewayAndNeverForAnAgent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		isOverloaded := false
		pacer := flushPacer{isOverloaded: func() bool { return isOverloaded }, getCPUTime: func() time.Duration { return 0 }}
		getDelay := func(batchRate int) time.Duration {
			pacer.addBatches(batchRate * threads.GetLimit())
			time.Sleep(time.Second)
			return pacer.addBatches(0)
		}
		if quiet, busy := getDelay(minDelayedBatchRate), getDelay(2*maxDelayedBatchRate); quiet != 0 || busy != maxFlushDelay {
			t.Errorf("the delays are %s and %s, expected 0 and %s", quiet, busy, maxFlushDelay)
		}
		isOverloaded = true
		if delay := getDelay(0); delay != overloadFlushDelay {
			t.Errorf("the delay of an overloaded gateway is %s, expected %s", delay, overloadFlushDelay)
		}

		stream := newEventStream("alice", 1, nil)
		measureWait := func(payer string) time.Duration {
			batch, now := &eventBatch{}, time.Now()
			leg := &pb.LegEvent{Leg: &pb.Leg{Payer: payer}, Status: &pb.LegStatus{AwaitsPayer: true}}
			batch.addEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Leg{Leg: leg}}, "alice")
			stream.resetTimer(now, now.Add(progressInterval))
			stream.followers[0].enqueueBatch(batch, now, now.Add(maxFlushDelay))
			return (<-stream.timer.C).Sub(now)
		}
		actual := [...]time.Duration{measureWait("bob"), measureWait("alice"), measureWait("bob")}
		if expected := [...]time.Duration{maxFlushDelay, 0, 0}; actual != expected {
			t.Errorf("batches before, with and after a leg that awaits alice waited %v, expected %v", actual, expected)
		}
	})
}

func TestStreamAwaitsALaggingSubscriptionOnlyWhileItAdvances(t *testing.T) {
	t.Parallel()
	for lastCursor, expectedWait := range map[uint64]time.Duration{10: 9 * time.Second, 4: 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			subscription, startTime := newSubscription(nil, nil), time.Now()
			subscription.progress.Store(&eventBatch{cursor: 1})
			for cursor := uint64(2); cursor <= lastCursor; cursor++ {
				time.AfterFunc(time.Duration(cursor-1)*time.Second, func() {
					subscription.mutex.Lock()
					defer subscription.mutex.Unlock()
					subscription.storeProgressLocked(&eventBatch{cursor: cursor})
				})
			}
			subscription.waitForTip(t.Context(), 10)
			if actualWait := time.Since(startTime); actualWait != expectedWait {
				t.Errorf("last_cursor=%d has wait=%s, expected %s", lastCursor, actualWait, expectedWait)
			}
		})
	}
}

// The gateway's other work takes 75% of its threads, and its writes take 30% at maxFlushDelay.
func TestDelayOfASaturatedGatewayStaysAsLongAsItsWritesRequire(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		isOverloaded, cpuTime, delay := true, time.Duration(0), overloadFlushDelay
		pacer := flushPacer{isOverloaded: func() bool { return isOverloaded }, getCPUTime: func() time.Duration { return cpuTime }}
		runLoad := func(otherUsage float64, duration time.Duration) (peakDemand float64) {
			for range duration / batchRatePeriod {
				demand := otherUsage + 0.3*float64(maxFlushDelay)/float64(max(delay, maxFlushDelay))
				cpuTime += time.Duration(min(demand, 1) * float64(batchRatePeriod) * float64(threads.GetLimit()))
				time.Sleep(batchRatePeriod)
				delay, peakDemand = pacer.addBatches(maxDelayedBatchRate*threads.GetLimit()), max(peakDemand, demand)
			}
			return peakDemand
		}
		runLoad(1, 5*time.Second)
		isOverloaded = false
		if demand := runLoad(0.75, time.Minute); demand > 0.95 || delay > overloadFlushDelay/2 {
			t.Errorf("after the overload, peak_demand=%.2f and delay=%s, expected at most 0.95 and %s", demand, delay, overloadFlushDelay/2)
		}
		if runLoad(0.45, 5*time.Second); delay != maxFlushDelay {
			t.Errorf("with spare capacity, delay=%s, expected %s", delay, maxFlushDelay)
		}
	})
}
