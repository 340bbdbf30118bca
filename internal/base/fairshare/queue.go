// Package fairshare divides a server's time for expensive reads between its callers.
package fairshare

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxCredit bounds how far a caller's usedTime lags behind the others'. A new or idle
// caller has that much priority over the busy ones, and no caller can save more.
const maxCredit = 5 * time.Second

// Queue is a semaphore that gives each waiting caller the same time in its slots,
// however many requests that caller has queued (start-time fair queueing). No
// caller holds every slot, so a single busy caller delays no other's first request.
type Queue struct {
	slotCount int

	mutex     sync.Mutex
	usedCount int
	// virtualTime is the largest usedTime with which a caller has received a slot.
	virtualTime time.Duration
	// usages is cleared whenever no slot is in use.
	usages  map[string]*usage
	waiters []*waiter
}

// usage is the state of one caller.
type usage struct {
	// usedTime is the caller's position on the scale of virtualTime.
	usedTime  time.Duration
	heldCount int
}

type waiter struct {
	usage   *usage
	granted chan struct{}
}

// NewQueue returns a queue with slotCount slots, which must be at least 2.
func NewQueue(slotCount int) *Queue {
	return &Queue{slotCount: slotCount, usages: map[string]*usage{}}
}

// AcquireSlot waits until caller receives a slot or ctx ends. The caller is charged for the time until release.
func (q *Queue) AcquireSlot(ctx context.Context, caller string) (release func(), err error) {
	request := q.addWaiter(caller)
	select {
	case <-request.granted:
		startTime := time.Now()
		return func() { q.finishRequest(request, time.Since(startTime)) }, nil
	case <-ctx.Done():
		q.finishRequest(request, 0)
		return nil, ctx.Err()
	}
}

func (q *Queue) addWaiter(caller string) *waiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.usages[caller] == nil {
		q.usages[caller] = &usage{}
	}
	request := &waiter{usage: q.usages[caller], granted: make(chan struct{})}
	request.usage.usedTime = max(request.usage.usedTime, q.virtualTime-maxCredit)
	q.waiters = append(q.waiters, request)
	q.grantSlotLocked()
	return request
}

// finishRequest removes request from the waiters, or else frees its slot.
func (q *Queue) finishRequest(request *waiter, heldTime time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiters, request); index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
		return
	}
	q.usedCount--
	request.usage.heldCount--
	request.usage.usedTime += heldTime
	q.grantSlotLocked()
	if q.usedCount == 0 {
		clear(q.usages)
	}
}

// grantSlotLocked gives a free slot to the oldest request of the caller with the least
// usedTime. One request or one release makes at most one waiter eligible.
func (q *Queue) grantSlotLocked() {
	if q.usedCount == q.slotCount {
		return
	}
	selectedIndex := -1
	for index, candidate := range q.waiters {
		if candidate.usage.heldCount < q.slotCount-1 &&
			(selectedIndex < 0 || candidate.usage.usedTime < q.waiters[selectedIndex].usage.usedTime) {
			selectedIndex = index
		}
	}
	if selectedIndex < 0 {
		return
	}
	selected := q.waiters[selectedIndex]
	q.waiters = slices.Delete(q.waiters, selectedIndex, selectedIndex+1)
	q.usedCount++
	selected.usage.heldCount++
	q.virtualTime = max(q.virtualTime, selected.usage.usedTime)
	close(selected.granted)
}
