package streams

import (
	"cmp"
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
	// A write of events takes along a report that is due within maxProgressAdvance.
	maxProgressAdvance = 1500 * time.Millisecond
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
	// start applies to the followers that start at the tip.
	start startTime
	// isAgent is true once a leg has awaited the participant's lock. Its batches then wait for no others.
	isAgent   atomic.Bool
	followers []ledgerFollower
	// catchUps tracks the goroutines of the catchUpCount followers that are not live.
	catchUps     sync.WaitGroup
	catchUpCount atomic.Int32

	wakeMutex sync.Mutex
	// timer wakes the stream's goroutine at wakeAt, which is not before earliestWakeAt.
	timer                  *time.Timer
	wakeAt, earliestWakeAt time.Time

	sinkMutex sync.Mutex
	sink      eventSink
	// hasUnflushedBatch is true if the sink has got a batch since its last flush.
	hasUnflushedBatch bool
}

// newEventStream returns a stream whose caller then sets the feed and the start of each follower.
func newEventStream(participant string, ledgerCount int, sink eventSink) *eventStream {
	// The first interval is random, so that the streams which arrive together after a failover do not report together.
	progressAt := getProgressTime(time.Now().Add(-rand.N(progressInterval / 2)))
	s := &eventStream{
		participant: participant, followers: make([]ledgerFollower, ledgerCount), sink: sink,
		timer: time.NewTimer(time.Until(progressAt)), wakeAt: progressAt,
	}
	for index := range s.followers {
		s.followers[index].stream = s
	}
	return s
}

// getProgressTime returns the time of the report after that at previous.
func getProgressTime(previous time.Time) time.Time {
	return wait.GetNextMultiple(previous.Add(progressInterval-progressAlignment), progressAlignment)
}

// followLedgers returns when ctx ends, or with the first error of a follower's catchUp.
func (s *eventStream) followLedgers(parent context.Context) error {
	ctx, fail := context.WithCancelCause(parent)
	defer s.stopFollowers(fail)
	progressAt := s.wakeAt
	for index := range s.followers {
		s.followers[index].feed.addFollowers(1)
		s.startCatchUp(ctx, fail, &s.followers[index], nil)
	}
	for {
		select {
		case <-s.timer.C:
		case <-ctx.Done():
			return cmp.Or(parent.Err(), context.Cause(ctx))
		}
		now := time.Now()
		isProgressDue := now.After(progressAt.Add(-maxProgressAdvance))
		if isProgressDue {
			progressAt = getProgressTime(now)
		}
		s.resetTimer(now.Add(minFlushInterval), progressAt)
		for index := range s.followers {
			if err := s.followers[index].deliverQueue(ctx, isProgressDue); err != nil {
				s.startCatchUp(ctx, fail, &s.followers[index], err)
			}
		}
		s.flushSink()
	}
}

// resetTimer precedes the reading of the queues, so that each later change of one wakes the goroutine again.
func (s *eventStream) resetTimer(earliestWakeAt, wakeAt time.Time) {
	s.wakeMutex.Lock()
	defer s.wakeMutex.Unlock()
	s.earliestWakeAt, s.wakeAt = earliestWakeAt, wakeAt
	s.timer.Reset(time.Until(wakeAt))
}

// wakeBy makes the stream's goroutine deliver the queues and flush no later than deadline, or than minFlushInterval allows.
func (s *eventStream) wakeBy(deadline time.Time) {
	s.wakeMutex.Lock()
	defer s.wakeMutex.Unlock()
	if deadline.Before(s.earliestWakeAt) {
		deadline = s.earliestWakeAt
	}
	if deadline.Before(s.wakeAt) {
		s.wakeAt = deadline
		s.timer.Reset(time.Until(deadline))
	}
}

func (s *eventStream) startCatchUp(ctx context.Context, fail context.CancelCauseFunc, follower *ledgerFollower, lastError error) {
	s.catchUpCount.Add(1)
	s.catchUps.Go(func() {
		if err := follower.catchUp(ctx, lastError); err != nil {
			fail(err)
			return
		}
		if hasWork := follower.markLive(); s.catchUpCount.Add(-1) == 0 || hasWork {
			s.wakeBy(time.Now())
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

// sendBatch passes batch to the sink. Unless the stream's goroutine calls it, isLive is false, and a flush is scheduled.
func (s *eventStream) sendBatch(ledger uint32, previousCursor uint64, batch *eventBatch, isLive bool) error {
	s.sinkMutex.Lock()
	defer s.sinkMutex.Unlock()
	if !isLive {
		s.wakeBy(time.Now().Add(catchUpFlushDelay))
	}
	s.hasUnflushedBatch = true
	return s.sink.sendBatch(ledger, previousCursor, batch)
}

func (s *eventStream) flushSink() {
	s.sinkMutex.Lock()
	defer s.sinkMutex.Unlock()
	if s.hasUnflushedBatch {
		s.hasUnflushedBatch = false
		s.sink.flush()
	}
}
