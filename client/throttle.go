package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// The limit on concurrent calls ends throttleDuration after the last pause, or when it has grown to maxThrottledCalls.
	throttleDuration  = 5 * time.Second
	maxThrottledCalls = 32
)

// callThrottle holds back all unary calls of a client that an overloaded gateway has refused, and then releases them one
// more at a time with each answer. If each call backed off by itself, the retries of many clients' backlogs would take all
// of the gateway's time. See journal/decisions/connected-members.md.
type callThrottle struct {
	mutex sync.Mutex
	// refusal is the gateway's last one. The other fields matter only until throttleDuration after resumeAt.
	refusal                 *pb.Error
	resumeAt                time.Time
	maxCallCount, callCount int
	// answered, unless nil, is closed at the next answer.
	answered chan struct{}
}

// getRetryDelay returns from one to two times the retry_after_ms of err, which may be 0.
func getRetryDelay(err *pb.Error) time.Duration {
	delay := min(time.Duration(max(err.GetRetryAfterMs(), 0))*time.Millisecond, time.Minute)
	return delay + rand.N(delay+1)
}

// beginCall waits for a call's turn, after which the caller calls endCall. At deadline it returns the last refusal.
func (t *callThrottle) beginCall(ctx context.Context, deadline time.Time) error {
	for ctx.Err() == nil {
		t.mutex.Lock()
		now, wakeAt := time.Now(), t.resumeAt
		if !now.Before(wakeAt) {
			wakeAt = wakeAt.Add(throttleDuration)
			if !now.Before(wakeAt) || t.callCount < t.maxCallCount || t.maxCallCount >= maxThrottledCalls {
				t.callCount++
				t.mutex.Unlock()
				return nil
			}
		}
		if t.answered == nil {
			t.answered = make(chan struct{})
		}
		answered, refusal := t.answered, t.refusal
		t.mutex.Unlock()
		if !now.Before(deadline) {
			return proto.CloneOf(refusal)
		}
		select {
		case <-answered:
		case <-time.After(min(wakeAt.Sub(now), deadline.Sub(now))):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// endCall takes the error of a call, which may be nil.
func (t *callThrottle) endCall(err *pb.Error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.callCount--
	switch {
	case time.Now().Before(t.resumeAt):
		// The call was sent before the pause.
		return
	case err.GetRetryAfterMs() > 0:
		t.refusal, t.maxCallCount = err, 1
		t.resumeAt = time.Now().Add(getRetryDelay(err))
	default:
		t.maxCallCount++
	}
	if t.answered != nil {
		close(t.answered)
		t.answered = nil
	}
}
