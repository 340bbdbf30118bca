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

// A queueClass with reserved capacity may exceed the shard's capacity by 1/reservedCapacityDivisor of it.
const reservedCapacityDivisor = 4

// submissionQueue holds the submissions beyond what their shard finishes within the drain time. Their deadlines would
// start at their admission, so they would be aborted after they had slowed the others. A queued waiter is not
// registered, and has had no effect. See journal/decisions/admission-by-capacity.md.
type submissionQueue struct {
	waitersByClass [queueClassCount]compact.Queue[*waiter]
	// byteCount is the size of the submissions of the count queued waiters.
	count, byteCount int
	// pushedCount is the last waiter.queueSequence.
	pushedCount uint64
	// reservedCounts has the number of registered waiters that use each class's reserved capacity.
	reservedCounts [queueClassCount]int
	demand         resourceDemand
	meter          capacity.Meter
	// inDoubtCount cycles of the shard awaited an unreachable ledger at the last probe, and so used no capacity.
	inDoubtCount int
	// createdAt is the origin of the meter's time.
	createdAt time.Time
}

func (q *submissionQueue) pushWaiter(added *waiter) {
	q.pushedCount++
	added.class, added.queueSequence = q.demand.classifySubmission(&added.resources), q.pushedCount
	q.waitersByClass[added.class].Push(added)
	q.count++
	q.byteCount += len(added.submission)
}

func (q *submissionQueue) popWaiter(class queueClass) *waiter {
	removed := q.waitersByClass[class].Pop()
	q.count--
	q.byteCount -= len(removed.submission)
	return removed
}

// findOldestWaiter returns nil if the queue is empty.
func (q *submissionQueue) findOldestWaiter() (oldest *waiter) {
	for class := range queueClassCount {
		if waiters := &q.waitersByClass[class]; waiters.GetLength() > 0 && (oldest == nil || waiters.Peek().queueSequence < oldest.queueSequence) {
			oldest = waiters.Peek()
		}
	}
	return oldest
}

// releaseCapacity follows the answer to a waiter, or its move to another shard.
func (q *submissionQueue) releaseCapacity(removed *waiter) {
	q.demand.addCounts(&removed.resources, -1)
	if removed.usesReservedCapacity {
		q.reservedCounts[removed.class]--
	}
}

// measureCapacityLocked returns the number of waiters that the shard may have, and how many further ones may be sent to it.
func (t *Tracker) measureCapacityLocked(now time.Time) (capacityCount, freeCount int) {
	drainTime := swap.GetDrainTime(t.config.GetSettings().FirstTimeout)
	capacityCount = swap.BaseInFlight + t.queue.meter.MeasureDrainable(now.Sub(t.queue.createdAt).Milliseconds(), drainTime.Milliseconds())
	return capacityCount, capacityCount - max(t.waiters.count-max(t.blocked.count, t.queue.inDoubtCount), 0)
}

// needsInDoubtCount reports whether CheckWaiters must probe the shard for submissionQueue.inDoubtCount.
func (t *Tracker) needsInDoubtCount() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.queue.count > 0 || t.queue.inDoubtCount > 0
}

// advanceQueue sends the queued submissions for which there is capacity, and refuses those that have waited too long.
func (t *Tracker) advanceQueue() {
	isHeldBack, now := t.hasOutageTimedOut(), t.environment.GetTime()
	var released, expired []*waiter
	t.mutex.Lock()
	capacityCount, freeCount := t.measureCapacityLocked(now)
	for oldest := t.queue.findOldestWaiter(); oldest != nil; oldest = t.queue.findOldestWaiter() {
		if isHeldBack || len(released) < freeCount {
			released = append(released, t.queue.popWaiter(oldest.class))
			t.addWaiterLocked(oldest, isHeldBack, now)
		} else if now.Sub(oldest.startedAt) > maxQueueTime {
			expired = append(expired, t.queue.popWaiter(oldest.class))
			t.queue.releaseCapacity(oldest)
		} else {
			break
		}
	}
	for class := classCounterparty; class < queueClassCount; class++ {
		for t.queue.waitersByClass[class].GetLength() > 0 && t.queue.reservedCounts[class] < capacityCount/reservedCapacityDivisor {
			pending := t.queue.popWaiter(class)
			released, pending.usesReservedCapacity = append(released, pending), true
			t.queue.reservedCounts[class]++
			t.addWaiterLocked(pending, isHeldBack, now)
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
