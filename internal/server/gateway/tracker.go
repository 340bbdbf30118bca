package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// waiterLimitPercent of a shard's max_in_flight_cycles may wait for an answer (S10).
	// The shard logs each refusal, at nearly the cost of a cycle, so under
	// overload the gateway must refuse first. See journal/overload.md.
	waiterLimitPercent = 75
	// maxSubmissionsPerRequest keeps a request of the largest submissions, 72 KiB each, below replica.MaxPayloadBytes.
	maxSubmissionsPerRequest = 100
	// shardTimeout is how long a shard may be unreachable before its submissions
	// are resolved without it. It is several times the duration of a failover.
	shardTimeout = 5 * time.Second

	fieldBatchCycles       = 1
	fieldCycleSubmissionID = 1
)

// outcomeWaiter is one submission whose client waits for an answer.
type outcomeWaiter struct {
	submission *pb.CycleSubmission
	index      uint64
	queue      *resultQueue[*pb.SubmitResult]
	startedAt  time.Time

	// The tracker's mutex guards the other fields.

	// isAccepted is true once the shard has confirmed that the ID stands for this content.
	isAccepted bool
	// needsCheck is true if the shard's stream may never carry the outcome.
	needsCheck bool
	isAnswered bool
	// next is another waiter with the same submission ID.
	next *outcomeWaiter
}

// outcomeTracker answers the submissions of one shard. Outcomes normally come
// from the shard's stream, with no work per cycle beyond a map entry; a periodic
// check (tracker_check.go) covers every other case.
type outcomeTracker struct {
	gateway *Gateway
	shard   *shardGroup

	mutex       sync.Mutex
	waiters     map[string]*outcomeWaiter
	waiterCount int
	// lastProgressAt is when the shard's clock was last seen to advance, which needs a quorum.
	lastProgressAt time.Time
}

func newOutcomeTracker(gateway *Gateway, shard *shardGroup) *outcomeTracker {
	return &outcomeTracker{
		gateway: gateway,
		shard:   shard,
		waiters: map[string]*outcomeWaiter{},
	}
}

// trackSubmissions submits the waiters' cycles. Each waiter gets exactly one answer. It is
// registered first, so its outcome is either in the shard's reply or later in the stream.
func (t *outcomeTracker) trackSubmissions(waiters []*outcomeWaiter) {
	admittedCount := t.registerWaiters(waiters)
	t.submitToShard(waiters[:admittedCount], true)
	if admittedCount == len(waiters) {
		return
	}
	err := pb.NewError(codeOverloaded, "%s has its maximum of %d unanswered submissions on this gateway",
		t.shard.name, t.getWaiterLimit())
	for _, waiter := range waiters[admittedCount:] {
		waiter.queue.addResults(&pb.SubmitResult{Index: waiter.index, Error: err})
	}
}

// registerWaiters registers as many waiters as the limit allows, and returns their number.
func (t *outcomeTracker) registerWaiters(waiters []*outcomeWaiter) int {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiters = waiters[:min(len(waiters), max(t.getWaiterLimit()-t.waiterCount, 0))]
	for _, waiter := range waiters {
		id := waiter.submission.SubmissionId
		waiter.startedAt, waiter.next = now, t.waiters[id]
		t.waiters[id] = waiter
	}
	t.waiterCount += len(waiters)
	t.gateway.metrics.awaitedSubmissions.Add(float64(len(waiters)))
	return len(waiters)
}

func (t *outcomeTracker) submitToShard(waiters []*outcomeWaiter, isFirstAttempt bool) {
	for chunk := range slices.Chunk(waiters, maxSubmissionsPerRequest) {
		request := &pb.CoordinatorRequest{Submissions: make([]*pb.CycleSubmission, len(chunk))}
		for index, waiter := range chunk {
			request.Submissions[index] = waiter.submission
		}
		t.shard.client.Submit(pb.Encode(request), replica.PriorityNormal, func(reply []byte, replyError error) {
			response := &pb.CoordinatorResponse{}
			err := t.shard.decodeReply(reply, replyError, response)
			t.handleReply(chunk, response.Results, getFirstError(err, response.Error), isFirstAttempt)
		})
	}
}

func (t *outcomeTracker) handleReply(waiters []*outcomeWaiter, results []*pb.SubmissionResult, err *pb.Error, isFirstAttempt bool) {
	if err == nil && len(results) != len(waiters) {
		err = pb.NewError(codeInternal, "%s returned %d results, expected %d", t.shard.name, len(results), len(waiters))
	}
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, waiter := range waiters {
		switch {
		case err != nil && (err.Code == codeUnavailable || !isFirstAttempt):
			waiter.needsCheck = true
		case err != nil:
			t.answerLocked(waiter, nil, err, now)
		case results[index].Error.GetCode() == codeUnavailable:
			waiter.needsCheck = true
		case results[index].Error != nil || results[index].Cycle != nil:
			t.answerLocked(waiter, results[index].Cycle, results[index].Error, now)
		default:
			waiter.isAccepted = true
		}
	}
}

// followOutcomes reads the shard's finished cycles until ctx ends.
func (t *outcomeTracker) followOutcomes(ctx context.Context) {
	for {
		var lastTimeMS int64
		err := t.shard.client.Subscribe(ctx, machine.StreamEvents, replica.CursorTip, func(_ uint64, timeMS int64, record []byte) error {
			hasWaiters := t.recordProgress(lastTimeMS == 0, timeMS > lastTimeMS)
			if lastTimeMS = timeMS; !hasWaiters {
				return nil
			}
			return t.answerFinished(record)
		})
		if !wait.SleepUnlessDone(ctx, checkInterval) {
			return
		}
		t.gateway.config.Logger.Warn("the outcome stream restarts", "shard", t.shard.number, "error", err)
	}
}

func (t *outcomeTracker) recordProgress(isStreamStart, hasAdvanced bool) (hasWaiters bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hasAdvanced {
		t.lastProgressAt = time.Now()
	}
	if isStreamStart {
		// An earlier waiter's outcome may precede the start of the stream.
		for _, waiter := range t.waiters {
			for ; waiter != nil; waiter = waiter.next {
				waiter.needsCheck = true
			}
		}
	}
	return t.waiterCount > 0
}

// answerFinished answers the waiters of the cycles in a CycleBatch. It passes
// the cycles on in their encoded form: see journal/gateway-data-path.md.
func (t *outcomeTracker) answerFinished(record []byte) error {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return pb.VisitFields(record, func(field protowire.Number, encoded []byte) error {
		if field != fieldBatchCycles {
			return nil
		}
		return pb.VisitFields(encoded, func(field protowire.Number, id []byte) error {
			if field != fieldCycleSubmissionID {
				return nil
			}
			return t.answerWaitersLocked(id, encoded, now)
		})
	})
}

func (t *outcomeTracker) answerWaitersLocked(submissionID, encodedCycle []byte, now time.Time) error {
	for waiter := t.waiters[string(submissionID)]; waiter != nil; waiter = t.waiters[string(submissionID)] {
		cycle := &pb.Cycle{}
		if waiter.isAccepted {
			attachEncodedFields(cycle, encodedCycle)
		} else if err := cycle.UnmarshalVT(encodedCycle); err != nil {
			return err
		}
		t.answerCycleLocked(waiter, cycle, now)
	}
	return nil
}

// answerCycleLocked answers with the cycle that holds the waiter's ID, which may be another client's.
func (t *outcomeTracker) answerCycleLocked(waiter *outcomeWaiter, cycle *pb.Cycle, now time.Time) {
	if waiter.isAccepted || matchesSubmission(cycle, waiter.submission) {
		t.answerLocked(waiter, cycle, nil, now)
	} else {
		t.answerLocked(waiter, nil, pb.NewError(codeIDConflict, "submission_id=%q was used with other fields", cycle.SubmissionId), now)
	}
}

// answerLocked delivers a waiter's first answer and removes the waiter.
func (t *outcomeTracker) answerLocked(waiter *outcomeWaiter, cycle *pb.Cycle, err *pb.Error, now time.Time) {
	if waiter.isAnswered {
		return
	}
	waiter.isAnswered = true
	id := waiter.submission.SubmissionId
	switch previous := t.waiters[id]; {
	case previous != waiter:
		for previous.next != waiter {
			previous = previous.next
		}
		previous.next = waiter.next
	case waiter.next != nil:
		t.waiters[id] = waiter.next
	default:
		delete(t.waiters, id)
	}
	t.waiterCount--
	t.gateway.metrics.awaitedSubmissions.Dec()
	t.gateway.metrics.outcomeDurations.Observe(now.Sub(waiter.startedAt).Seconds())
	waiter.queue.addResults(&pb.SubmitResult{Index: waiter.index, Error: err, Cycle: cycle})
}

func (t *outcomeTracker) getWaiterLimit() int {
	return max(t.gateway.config.GetSettings().MaxInFlightCycles*waiterLimitPercent/100, 1)
}
