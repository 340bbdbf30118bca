package streams

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
)

const (
	// progressInterval is how often a stream reports each ledger's cursor, so that the client's cursor does not expire.
	// All ledgers' reports share one write, which is most of what an idle member costs.
	progressInterval = 5 * time.Second
	// progressAlignment lets the reports of many streams share the wake-up of a thread.
	progressAlignment = 20 * time.Millisecond
	// minFlushInterval makes the batches of a busy stream share writes. On an agent's connection, each write waits for the
	// replies to its locks. See journal/decisions/lock-window.md.
	minFlushInterval = 5 * time.Millisecond
	// catchUpFlushDelay lets the first messages of all ledgers share one write.
	catchUpFlushDelay = 100 * time.Millisecond
)

// eventSink receives the batches of an eventStream, one call at a time.
type eventSink interface {
	// sendBatch gets the batch that follows previousCursor on ledger. After a retryable *pb.Error it gets that batch again.
	sendBatch(ledger uint32, previousCursor uint64, batch *eventBatch) error
	flush()
}

// eventStream delivers one participant's events on several ledgers. Once it has caught up, it needs only the goroutine
// that calls followLedgers.
type eventStream struct {
	participant     string
	reportsPresence bool
	followers       []ledgerFollower
	// changed is notified when a follower's queue has changed, or a flush is due.
	changed chan struct{}
	// catchUps tracks the goroutines of the catchUpCount followers that are not live.
	catchUps     sync.WaitGroup
	catchUpCount atomic.Int32

	sinkMutex sync.Mutex
	sink      eventSink
	// hasUnflushedBatch is true if the sink has got a batch since its last flush.
	hasUnflushedBatch bool
	// isDeliveringQueues is true while the stream's goroutine is about to flush.
	isDeliveringQueues atomic.Bool
}

// newEventStream returns a stream whose caller then sets the feed and the start of each follower.
func newEventStream(participant string, ledgerCount int, sink eventSink) *eventStream {
	s := &eventStream{
		participant: participant, followers: make([]ledgerFollower, ledgerCount), changed: make(chan struct{}, 1), sink: sink,
	}
	for index := range s.followers {
		s.followers[index].stream = s
	}
	return s
}

// followLedgers returns when ctx ends, or with the first error of a follower's catchUp.
func (s *eventStream) followLedgers(parent context.Context) error {
	ctx, fail := context.WithCancelCause(parent)
	defer s.stopFollowers(fail)
	for index := range s.followers {
		s.followers[index].feed.addFollowers(1)
		s.startCatchUp(ctx, fail, &s.followers[index], nil)
	}
	// The first interval is random, so that the streams which arrive together after a failover do not report together.
	progressTimer := time.NewTimer(getProgressDelay(rand.N(progressInterval / 2)))
	defer progressTimer.Stop()
	for {
		isProgressDue := false
		select {
		case <-s.changed:
		case <-progressTimer.C:
			isProgressDue = true
			progressTimer.Reset(getProgressDelay(0))
		case <-ctx.Done():
			if err := parent.Err(); err != nil {
				return err
			}
			return context.Cause(ctx)
		}
		s.isDeliveringQueues.Store(true)
		for index := range s.followers {
			if err := s.followers[index].deliverQueue(ctx, isProgressDue); err != nil {
				s.startCatchUp(ctx, fail, &s.followers[index], err)
			}
		}
		s.isDeliveringQueues.Store(false)
		if s.flushSink() && !isProgressDue {
			time.Sleep(minFlushInterval)
		}
	}
}

// getProgressDelay returns the time until the last multiple of progressAlignment within progressInterval - advance.
func getProgressDelay(advance time.Duration) time.Duration {
	return time.Until(wait.GetNextMultiple(time.Now().Add(progressInterval-advance-progressAlignment), progressAlignment))
}

func (s *eventStream) startCatchUp(ctx context.Context, fail context.CancelCauseFunc, follower *ledgerFollower, lastError error) {
	s.catchUpCount.Add(1)
	s.catchUps.Go(func() {
		if err := follower.catchUp(ctx, lastError); err != nil {
			fail(err)
			return
		}
		if hasWork := follower.markLive(); s.catchUpCount.Add(-1) == 0 || hasWork {
			wait.NotifyWaiter(s.changed)
		}
	})
}

func (s *eventStream) stopFollowers(cancel context.CancelCauseFunc) {
	cancel(nil)
	s.catchUps.Wait()
	for index := range s.followers {
		s.followers[index].leaveSubscription()
		s.followers[index].feed.addFollowers(-1)
	}
}

// handleBatch passes batch to the sink, and ensures that a flush follows.
func (s *eventStream) handleBatch(ledger uint32, previousCursor uint64, batch *eventBatch) error {
	s.sinkMutex.Lock()
	defer s.sinkMutex.Unlock()
	if !s.hasUnflushedBatch && !s.isDeliveringQueues.Load() {
		time.AfterFunc(catchUpFlushDelay, func() { wait.NotifyWaiter(s.changed) })
	}
	s.hasUnflushedBatch = true
	return s.sink.sendBatch(ledger, previousCursor, batch)
}

// flushSink reports whether there was anything to flush.
func (s *eventStream) flushSink() bool {
	s.sinkMutex.Lock()
	defer s.sinkMutex.Unlock()
	if !s.hasUnflushedBatch {
		return false
	}
	s.hasUnflushedBatch = false
	s.sink.flush()
	return true
}
