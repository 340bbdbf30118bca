package outcome

import (
	"time"

	"github.com/cervane/cervane/internal/base/capacity"
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxQueueTime is the longest wait for a shard's capacity. It exceeds shardTimeout, after which no submission waits.
const maxQueueTime = shardTimeout + 2*CheckInterval

// submissionQueue holds the submissions beyond what their shard finishes within the drain time. Their deadlines would
// start at their admission, so they would be aborted after they had slowed the others. A queued waiter is not
// registered, and has had no effect. See journal/decisions/admission-by-capacity.md.
type submissionQueue struct {
	waiters   compact.Queue[*waiter]
	byteCount int
	meter     capacity.Meter
	// inDoubtCount cycles of the shard awaited an unreachable ledger at the last probe, and so used no capacity.
	inDoubtCount int
	// createdAt is the origin of the meter's time.
	createdAt time.Time
}

func (q *submissionQueue) pushWaiter(added *waiter) {
	q.waiters.Push(added)
	q.byteCount += len(added.submission)
}

func (q *submissionQueue) popWaiter() *waiter {
	removed := q.waiters.Pop()
	q.byteCount -= len(removed.submission)
	return removed
}

// countFreeCapacityLocked returns the number of further waiters that may be sent to the shard.
func (t *Tracker) countFreeCapacityLocked(now time.Time) int {
	drainTime := swap.GetDrainTime(t.config.GetSettings().FirstTimeout)
	drainableCount := t.queue.meter.MeasureDrainable(now.Sub(t.queue.createdAt).Milliseconds(), drainTime.Milliseconds())
	return swap.BaseInFlight + drainableCount - max(t.waiters.count-max(t.blocked.count, t.queue.inDoubtCount), 0)
}

// needsInDoubtCount reports whether CheckWaiters must probe the shard for submissionQueue.inDoubtCount.
func (t *Tracker) needsInDoubtCount() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.queue.waiters.GetLength() > 0 || t.queue.inDoubtCount > 0
}

// advanceQueue sends the queued submissions for which there is capacity, and refuses those that have waited too long.
func (t *Tracker) advanceQueue() {
	isHeldBack, now := t.hasOutageTimedOut(), t.environment.GetTime()
	var released, expired []*waiter
	t.mutex.Lock()
	for freeCount := t.countFreeCapacityLocked(now); t.queue.waiters.GetLength() > 0; {
		if isHeldBack || len(released) < freeCount {
			released = append(released, t.queue.popWaiter())
			t.addWaiterLocked(released[len(released)-1], isHeldBack, now)
		} else if now.Sub((*t.queue.waiters.Get(0)).startedAt) > maxQueueTime {
			expired = append(expired, t.queue.popWaiter())
		} else {
			break
		}
	}
	t.mutex.Unlock()
	if !isHeldBack {
		t.submitByActor(released, true)
	}
	if len(expired) > 0 {
		t.config.OnRegistered(-len(expired))
		rejectWaiters(expired, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"shard=%d has had no capacity for the submission for %v", t.config.Shard, maxQueueTime))
	}
}
