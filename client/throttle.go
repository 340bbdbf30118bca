package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// The limit on concurrent calls ends throttleDuration after the last pause, or when it has grown to maxThrottledCalls.
	throttleDuration  = 5 * time.Second
	maxThrottledCalls = 32
)

// callThrottle holds back the unary calls of a client that an overloaded gateway has refused. If each call backed off by
// itself, the retries of many clients would take all of the gateway's time. A delayed call that a newer one has overtaken
// belongs to the backlog, which has its own limit, and which a gateway serves last. In the order of their arrival, new calls
// would wait behind that backlog long after the overload. See journal/decisions/overload-recovery.md.
type callThrottle struct {
	// callCount numbers the calls.
	callCount atomic.Uint64

	mutex            sync.Mutex
	current, backlog callLimit
	// answered, unless nil, is closed at the next answer.
	answered chan struct{}
}

// callLimit pauses calls after a refusal, and then releases them one more at a time with each answer.
type callLimit struct {
	// refusal is the gateway's last one. maxRunningCount matters only until throttleDuration after resumeAt.
	refusal                       *pb.Error
	resumeAt                      time.Time
	maxRunningCount, runningCount int
}

// throttledCall is the state of one call across its attempts.
type throttledCall struct {
	throttle *callThrottle
	number   uint64
	// deadline is zero until the call has failed or has been held back.
	deadline time.Time
	// isDelayed is true once a refusal has delayed the call. isBacklog describes its latest attempt.
	isDelayed, isBacklog bool
}

// getRetryDelay returns from one to two times the retry_after_ms of err, which may be 0.
func getRetryDelay(err *pb.Error) time.Duration {
	delay := min(time.Duration(max(err.GetRetryAfterMs(), 0))*time.Millisecond, time.Minute)
	return delay + rand.N(delay+1)
}

// getReleaseTime returns the time until which the limit holds back a call, unless an answer arrives before.
func (l *callLimit) getReleaseTime(now time.Time) time.Time {
	if now.Before(l.resumeAt) || l.runningCount < l.maxRunningCount || l.maxRunningCount >= maxThrottledCalls {
		return l.resumeAt
	}
	return l.resumeAt.Add(throttleDuration)
}

// observeAnswer takes the error of an attempt, which may be nil.
func (l *callLimit) observeAnswer(err *pb.Error) {
	l.runningCount--
	switch {
	case time.Now().Before(l.resumeAt):
		// The attempt was sent before the pause.
	case err.GetRetryAfterMs() > 0:
		l.refusal, l.maxRunningCount, l.resumeAt = err, 1, time.Now().Add(getRetryDelay(err))
	default:
		l.maxRunningCount++
	}
}

// startDeadline starts the call's retryTimeout, unless that has started.
func (c *throttledCall) startDeadline(retryTimeout time.Duration) {
	if c.deadline.IsZero() {
		c.deadline = time.Now().Add(retryTimeout)
	}
}

func (c *throttledCall) getLimit() *callLimit {
	if c.isBacklog {
		return &c.throttle.backlog
	}
	return &c.throttle.current
}

// beginAttempt waits for the call's turn, after which the caller calls endAttempt. At the deadline it returns the last refusal.
func (c *throttledCall) beginAttempt(ctx context.Context, retryTimeout time.Duration) error {
	for t := c.throttle; ctx.Err() == nil; c.isDelayed = true {
		t.mutex.Lock()
		now := time.Now()
		c.isBacklog = c.isDelayed && c.number < t.callCount.Load()
		limit := c.getLimit()
		if now.Before(t.current.resumeAt) {
			limit = &t.current
		} else if c.isBacklog && t.backlog.resumeAt.Before(t.current.resumeAt) {
			// The backlog begins with one call too.
			t.backlog.refusal, t.backlog.maxRunningCount, t.backlog.resumeAt = t.current.refusal, 1, t.current.resumeAt
		}
		releaseAt := limit.getReleaseTime(now)
		if !now.Before(releaseAt) {
			limit.runningCount++
			t.mutex.Unlock()
			return nil
		}
		if t.answered == nil {
			t.answered = make(chan struct{})
		}
		answered, refusal := t.answered, limit.refusal
		t.mutex.Unlock()
		if c.startDeadline(retryTimeout); !time.Now().Before(c.deadline) {
			return proto.CloneOf(refusal)
		}
		select {
		case <-answered:
		case <-time.After(min(releaseAt.Sub(now), c.deadline.Sub(now))):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// endAttempt takes the error of the attempt, which may be nil.
func (c *throttledCall) endAttempt(err *pb.Error) {
	t := c.throttle
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.isDelayed = c.isDelayed || err.GetRetryAfterMs() > 0
	c.getLimit().observeAnswer(err)
	if t.answered != nil {
		close(t.answered)
		t.answered = nil
	}
}
