package streams

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/presence"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxQueuedBytes is the backlog at which a follower's queue is dropped. It then catches up from the window or the
	// ledger's history, so nothing is lost (S10).
	maxQueuedBytes = 512 << 10
	// queuedBatchBytes is the size of an eventBatch without its events.
	queuedBatchBytes = 64
	// maxUnslottedBytes is the size up to which batches are sent without a page slot, which would cost more than they do.
	maxUnslottedBytes = 8 << 10
	// refollowDelay separates the attempts to follow a ledger, and doubles with each failure.
	refollowDelay = 100 * time.Millisecond
	// maxFailedReads consecutive reads that a ledger's leader does not answer end a stream.
	maxFailedReads = 5
)

var errSubscriptionEnded = errors.New("the subscription to the ledger has ended")

// ledgerFollower delivers one participant's events on one ledger, once and in order. While it catches up, from the
// ledger's history and then from the feed's window, it has a goroutine of its own. Once it is live, the stream's
// goroutine delivers what the feed has put into its queue.
type ledgerFollower struct {
	stream *eventStream
	feed   *eventFeed

	// These fields belong to the goroutine that delivers. cursor is that of the last message, which may be partial.
	cursor          uint64
	startsAtTip     bool
	hasStarted      bool
	failedReadCount int
	// subscription is not nil while the follower is among its listeners.
	subscription *feedSubscription
	presence     presence.Schedule

	mutex       sync.Mutex
	queue       []*eventBatch
	queuedBytes int
	isDropped   bool
	// isLive is changed only by the goroutine that delivers, which may therefore read it without the mutex.
	isLive bool
}

func (f *ledgerFollower) resetQueue() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queue, f.queuedBytes, f.isDropped = nil, 0, false
}

// enqueueBatch lets batch wait from now until deadline, unless the queue is large or the participant is an agent.
func (f *ledgerFollower) enqueueBatch(batch *eventBatch, now, deadline time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queue, f.queuedBytes = append(f.queue, batch), f.queuedBytes+queuedBatchBytes+len(batch.events)
	if f.isDropped = f.isDropped || f.queuedBytes > maxQueuedBytes; f.isDropped {
		f.queue = nil
	}
	if batch.awaitsLock {
		f.stream.isAgent.Store(true)
	}
	if f.queuedBytes > maxUnslottedBytes || f.stream.isAgent.Load() {
		deadline = now
	}
	f.stream.wakeBy(deadline)
}

func (f *ledgerFollower) dropQueue() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queue, f.isDropped = nil, true
	f.stream.wakeBy(time.Now())
}

// markLive passes the follower to the stream's goroutine, and reports whether that has work for it already.
func (f *ledgerFollower) markLive() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isLive = true
	return f.isDropped || len(f.queue) > 0
}

// deliverQueue does nothing unless the follower is live. It returns errSubscriptionEnded if the queue was dropped.
// After any error the follower is not live.
func (f *ledgerFollower) deliverQueue(ctx context.Context, isProgressDue bool) error {
	f.mutex.Lock()
	if !f.isLive {
		f.mutex.Unlock()
		return nil
	}
	// The subscription stores its progress after it has queued the batches up to it.
	batches, progress, isDropped := f.queue, f.subscription.progress.Load(), f.isDropped
	byteCount := f.queuedBytes
	f.queue, f.queuedBytes = nil, 0
	f.mutex.Unlock()
	err := errSubscriptionEnded
	if !isDropped {
		err = f.deliverFeedBatches(ctx, batches, byteCount)
	}
	// A ledger whose cursor stands still gets no message, which tells the client that this gateway does not hear it.
	if err == nil && isProgressDue && progress.cursor > f.cursor {
		err = f.deliverBatch(ctx, progress)
	}
	if isDropped {
		f.feed.shared.metrics.droppedQueues.Inc()
	}
	if err != nil {
		f.mutex.Lock()
		f.isLive = false
		f.mutex.Unlock()
	}
	return err
}

// catchUp returns nil once the follower has a subscription and has delivered what precedes its queue. It fails when ctx
// ends, when the stream's handler fails, when the cursor has expired, or after maxFailedReads. It waits for a ledger that
// has no leader, which costs that ledger nothing. lastError, unless nil, has ended the follower's previous attempt.
func (f *ledgerFollower) catchUp(ctx context.Context, lastError error) error {
	for {
		if lastError != nil {
			f.leaveSubscription()
			if err := f.waitForRetry(ctx, lastError); err != nil {
				return err
			}
		}
		if lastError = f.joinSubscription(ctx); lastError == nil {
			f.failedReadCount = 0
			return nil
		}
	}
}

// waitForRetry returns failure if that is final.
func (f *ledgerFollower) waitForRetry(ctx context.Context, failure error) error {
	if !errors.Is(failure, errSubscriptionEnded) {
		if apiError, _ := errors.AsType[*pb.Error](failure); !apiError.GetRetryable() {
			return failure
		}
		if f.feed.ledger.Client.HasLeader() {
			if f.failedReadCount++; f.failedReadCount == maxFailedReads {
				return failure
			}
		}
	}
	wait.SleepUnlessDone(ctx, refollowDelay<<f.failedReadCount)
	return ctx.Err()
}

func (f *ledgerFollower) leaveSubscription() {
	if f.subscription != nil {
		f.subscription.removeListener(f)
		f.subscription = nil
	}
}

// joinSubscription delivers every event that was committed before the call, and then a batch without events.
func (f *ledgerFollower) joinSubscription(ctx context.Context) error {
	subscription, err := f.feed.getSubscription(ctx)
	if err != nil {
		return err
	}
	isAtTip := f.startsAtTip
	tipCursor, err := f.readTip(ctx)
	if err != nil {
		return err
	}
	if isAtTip = isAtTip && f.cursor == tipCursor; !isAtTip && f.cursor != 0 {
		if f.feed.addFollowers(0) >= minBackfillFollowers {
			subscription.backfillWindow(ctx, f.cursor)
		}
		if subscription.hasCursor(f.cursor) {
			subscription.waitForTip(ctx, tipCursor)
		}
	}
	for subscription.ctx.Err() == nil {
		if isJoined, err := f.deliverWindow(ctx, subscription, tipCursor, isAtTip); isJoined || err != nil {
			return err
		}
		if isAtTip, err = f.deliverHistoryPage(ctx); err != nil {
			return err
		}
		f.failedReadCount = 0
	}
	return errSubscriptionEnded
}

// readTip returns the ledger's present cursor, and moves a follower that starts at the tip to its start.
func (f *ledgerFollower) readTip(ctx context.Context) (cursor uint64, _ error) {
	tip, err := f.feed.tips.readTip(ctx, f.stream.participant)
	if err != nil {
		return 0, err
	}
	if err := f.feed.ledger.RecheckReader(ctx, groupclient.QueryTimeout); err != nil {
		return 0, err
	}
	if !f.hasStarted && !tip.isResponsive {
		f.schedulePresenceReport(ctx, 0)
	}
	f.hasStarted = true
	if f.startsAtTip {
		start := tip.progress
		cursor, err := f.stream.start.findCursor(ctx, &f.feed.ledger.Group, f.feed.ledger.QueryHistoryStartMS, start.cursor)
		if err != nil {
			return 0, err
		}
		if cursor != start.cursor {
			start = eventBatch{cursor: cursor, timeMS: start.timeMS - time.Since(f.stream.start.time).Milliseconds()}
		}
		if err := f.deliverBatch(ctx, &start); err != nil {
			return 0, err
		}
		f.startsAtTip = false
	}
	return tip.progress.cursor, nil
}

// deliverWindow joins subscription if its window has the follower's next events, and none of their batches is so large
// that it needs the parts of a page of history. addListener describes the parameters.
func (f *ledgerFollower) deliverWindow(
	ctx context.Context, subscription *feedSubscription, tipCursor uint64, isAtTip bool,
) (isJoined bool, _ error) {
	records, progress := subscription.addListener(f, tipCursor, isAtTip)
	if progress == nil {
		return false, nil
	}
	f.subscription = subscription
	var renderer eventRenderer
	for _, record := range records {
		if err := f.feed.ledger.Names.PrepareRenderer(ctx, &renderer.Renderer, record.data); err != nil {
			return false, f.feed.ledger.ConvertError(err)
		}
		if isSent, err := f.deliverRecord(ctx, &renderer, &record); !isSent {
			f.leaveSubscription()
			return false, err
		}
	}
	if isAtTip {
		// The read of the tip has reported its position.
		return true, nil
	}
	return true, f.deliverBatch(ctx, progress)
}

// deliverRecord sends nothing if the participant's events in record exceed maxQueuedBytes.
func (f *ledgerFollower) deliverRecord(
	ctx context.Context, renderer *eventRenderer, record *accountRecord,
) (isSent bool, _ error) {
	release, err := f.acquirePageSlot(ctx)
	if err != nil {
		return false, err
	}
	defer release()
	batch, err := renderer.renderRange(record, maxQueuedBytes)
	if err != nil || len(batch.events) > maxQueuedBytes {
		// The ledger reports a malformed record.
		return false, nil
	}
	err = f.deliverFeedBatches(ctx, []*eventBatch{batch}, 0)
	return err == nil, err
}

// deliverFeedBatches takes a page slot if byteCount is large. It skips the batches that the history has supplied too.
func (f *ledgerFollower) deliverFeedBatches(ctx context.Context, batches []*eventBatch, byteCount int) error {
	if len(batches) == 0 {
		return nil
	}
	if err := f.feed.ledger.RecheckReader(ctx, groupclient.QueryTimeout); err != nil {
		return err
	}
	if byteCount > maxUnslottedBytes {
		release, err := f.acquirePageSlot(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	for _, batch := range batches {
		if batch.cursor > f.cursor {
			if err := f.deliverBatch(ctx, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *ledgerFollower) deliverHistoryPage(ctx context.Context) (isLast bool, _ error) {
	release, err := f.acquirePageSlot(ctx)
	if err != nil {
		return false, err
	}
	defer release()
	batches, isLast, err := f.feed.readHistoryPage(ctx, f.stream.participant, f.cursor)
	if err != nil {
		return false, err
	}
	for _, batch := range batches {
		if err := f.deliverBatch(ctx, batch); err != nil {
			return false, err
		}
	}
	return isLast, nil
}

// acquirePageSlot bounds the processor time and the memory that one caller's streams take at a time.
func (f *ledgerFollower) acquirePageSlot(ctx context.Context) (release func(), err error) {
	// An operator's streams of a participant do not take that participant's slots.
	return f.feed.heldPages.AcquireSlot(ctx, access.GetCaller(ctx).GetShareKey()+"\x00"+f.stream.participant)
}

// deliverBatch moves the cursor only if the stream has taken batch, so the next attempt repeats one that it has not.
func (f *ledgerFollower) deliverBatch(ctx context.Context, batch *eventBatch) error {
	if batch.presenceDelay != 0 {
		f.schedulePresenceReport(ctx, batch.presenceDelay)
	}
	if err := f.stream.sendBatch(f.feed.ledger.Number, f.cursor, batch, f.isLive); err != nil {
		return err
	}
	f.cursor = batch.cursor
	return nil
}

func (f *ledgerFollower) schedulePresenceReport(ctx context.Context, delay time.Duration) {
	if f.stream.reportsPresence {
		f.presence.AddReport(ctx, f.feed.ledger, f.stream.participant, delay)
	}
}
