package fairshare

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type load struct {
	caller       string
	requestCount int
	holdTime     time.Duration
}

// startLoads repeats the requests of loads. stop ends them, and returns each caller's time in the slots.
func startLoads(t *testing.T, queue *Queue, loads ...load) (stop func() map[string]time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	var (
		requests  sync.WaitGroup
		mutex     sync.Mutex
		usedTimes = map[string]time.Duration{}
	)
	for _, source := range loads {
		for range source.requestCount {
			requests.Go(func() {
				for ctx.Err() == nil {
					release, err := queue.AcquireSlot(ctx, source.caller)
					if err != nil {
						return
					}
					time.Sleep(source.holdTime)
					release()
					mutex.Lock()
					usedTimes[source.caller] += source.holdTime
					mutex.Unlock()
				}
			})
		}
	}
	return func() map[string]time.Duration {
		cancel()
		requests.Wait()
		if queue.usedCount != 0 || len(queue.waiters) != 0 || len(queue.usages) != 0 {
			t.Errorf("queue=%+v after every request has ended, expected it to be empty", queue)
		}
		return usedTimes
	}
}

func TestNewCallerPassesQueuedRequests(t *testing.T) {
	testCases := []struct {
		name            string
		loads           []load
		expectedMaxWait time.Duration
	}{
		{name: "one other caller", loads: []load{{"a", 100, time.Second}}},
		{
			name:            "three other callers",
			loads:           []load{{"a", 100, time.Second}, {"b", 100, time.Second}, {"c", 100, time.Second}},
			expectedMaxWait: time.Second,
		},
	}
	for _, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			queue := NewQueue(2)
			defer startLoads(t, queue, testCase.loads...)()
			time.Sleep(time.Minute + time.Millisecond)
			startTime := time.Now()
			release, err := queue.AcquireSlot(t.Context(), "new")
			if err != nil {
				t.Fatal(err)
			}
			release()
			if waitTime := time.Since(startTime); waitTime > testCase.expectedMaxWait {
				t.Errorf("%s: wait_time=%s, expected at most %s", testCase.name, waitTime, testCase.expectedMaxWait)
			}
		})
	}
}

func TestCallersGetEqualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stop := startLoads(t, NewQueue(2), load{"many", 100, time.Second}, load{"long", 4, 5 * time.Second},
			load{"short", 4, 100 * time.Millisecond}, load{"few", 2, time.Second})
		time.Sleep(1000 * time.Second)
		usedTimes := stop()
		for _, caller := range []string{"many", "long", "short", "few"} {
			if (usedTimes[caller] - 500*time.Second).Abs() > 25*time.Second {
				t.Errorf("caller=%q has used_time=%s, expected about 500s", caller, usedTimes[caller])
			}
		}
	})
}

func TestWaiterLeavesAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(2)
		defer startLoads(t, queue, load{"a", 1, time.Hour})()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := queue.AcquireSlot(ctx, "a"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("AcquireSlot of the last slot returned %v, expected the deadline", err)
		}
	})
}
