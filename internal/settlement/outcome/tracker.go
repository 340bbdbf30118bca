package outcome

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// waiterLimitPercent of a shard's max_in_flight_cycles may wait for an answer (S10).
	// The shard logs each refusal, at nearly the cost of a cycle, so under
	// overload the gateway must refuse first. See journal/decisions/overload.md.
	waiterLimitPercent = 75
	// maxWaiterBytes bounds their submissions, of up to 72 KiB each, and with that the shard's records too.
	maxWaiterBytes = 128 << 20
	// maxRequestBytes and maxRequestSubmissions end a request, far below the limits of a replica and a shard.
	maxRequestBytes       = 256 << 10
	maxRequestSubmissions = 2_000
	// shardTimeout is how long a shard may be unreachable before its submissions
	// are resolved without it. It is several times the duration of a failover.
	shardTimeout = 5 * time.Second

	codeUnavailable = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
)

// Settings are the cluster's settings that a Tracker depends on.
type Settings struct {
	FirstTimeout, Stagger time.Duration
	MaxInFlightCycles     int
}

// TrackerConfig connects a Tracker to its gateway. Every function is required, and none may block.
type TrackerConfig struct {
	Shard       int
	GetSettings func() Settings
	// GetTracker returns the gateway's Tracker of another shard.
	GetTracker func(shard int) *Tracker
	// OnRegistered takes the number of new waiters, which is negative for those that move to another shard or leave the queue unsent.
	// OnAnswered takes the
	// time for which one has waited.
	OnRegistered func(waiterCount int)
	OnAnswered   func(duration time.Duration)
	// OnDerived is called for each outcome that comes from the ledgers.
	OnDerived func()
}

// Tracker answers the submissions of one shard. Outcomes normally come from the
// shard's stream, with no work per cycle beyond a map entry; CheckWaiters covers
// every other case. It is safe for concurrent use.
type Tracker struct {
	*Resolver
	config TrackerConfig

	mutex   sync.Mutex
	waiters waiterTable
	blocked blockedWaiters
	queue   submissionQueue
	// nextScanAt is a time before which no waiter is due, unless the shard is silent.
	nextScanAt time.Time
	// unloggedRefusals holds, by submission ID, the reported refusals that the shard has yet to confirm.
	unloggedRefusals map[string]*pb.DerivedRefusal
	// unloggedBytes is their encoded size.
	unloggedBytes int
	// markerUpgrades is indexed by ledger. Only CollectRefusals uses it.
	markerUpgrades [wire.MaxLedgers + 1]markerUpgrade
	// refusalPages is indexed by ledger - 1. Only CollectRefusals uses it.
	refusalPages []refusalPage
	// ledgerTimesMS is indexed by ledger - 1, and has the time of its latest answer. Only CollectRefusals uses it.
	ledgerTimesMS []int64
	// lastProgressAt is when the shard's clock was last seen to advance, which needs a quorum.
	lastProgressAt time.Time
	// lastProbeReplyAt is when the shard last answered a probe, or else when the Tracker was created.
	lastProbeReplyAt time.Time
	// streamTimeMS is the time of the stream's last record, or 0 before its first.
	streamTimeMS int64
	outcomes     [prefetchCount]wire.Outcome
	renderer     resultRenderer
}

// NewTracker returns the Tracker of config.Shard.
func (r *Resolver) NewTracker(config TrackerConfig) *Tracker {
	return &Tracker{
		Resolver: r, config: config, lastProbeReplyAt: r.environment.GetTime(),
		queue:            submissionQueue{createdAt: r.environment.GetTime()},
		unloggedRefusals: map[string]*pb.DerivedRefusal{}, refusalPages: make([]refusalPage, len(r.ledgers)),
		ledgerTimesMS: make([]int64, len(r.ledgers)),
	}
}

// TrackBatch submits the cycles of batch. Each gets exactly one answer. It is registered
// first, so its outcome is either in the shard's reply or later in the stream.
func (t *Tracker) TrackBatch(batch *Batch) {
	if len(batch.waiters) > 0 {
		t.trackWaiters(batch.waiters)
	}
}

func (t *Tracker) trackWaiters(waiters []*waiter) {
	// A request would wait for the shard's return, and then overtake the refusal of an earlier use of its ID.
	isHeldBack := t.hasOutageTimedOut()
	admitted, rejected := t.registerWaiters(waiters, isHeldBack)
	if !isHeldBack {
		t.submitToShard(admitted, true)
	}
	if len(admitted)+len(rejected) < len(waiters) {
		// A queued waiter may fit the reserved capacity of its class.
		t.advanceQueue()
	}
	if len(rejected) > 0 {
		rejectWaiters(rejected, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"shard=%d has its maximum of %d unanswered submissions, or of %d bytes of them, on this gateway",
			t.config.Shard, t.getWaiterLimit(), maxWaiterBytes))
	}
}

// rejectWaiters answers waiters that are not registered.
func rejectWaiters(waiters []*waiter, overload *pb.Error) {
	for _, pending := range waiters {
		err := overload
		if pending.isChecked {
			// The tracker that has forwarded it may have written its markers.
			err = pb.NewError(codeUnavailable, "%s; repeat submission_id=%q", overload.Message, pending.id)
		}
		pending.receiver.AddResult(&pb.SubmitResult{Index: pending.index, Error: err})
	}
}

func (t *Tracker) getWaiterLimit() int {
	return max(t.config.GetSettings().MaxInFlightCycles*waiterLimitPercent/100, 1)
}

// registerWaiters registers or queues as many waiters as the limits allow, and overwrites the slice. admitted has the
// registered ones.
func (t *Tracker) registerWaiters(waiters []*waiter, isHeldBack bool) (admitted, rejected []*waiter) {
	now, limit, waiterCount := t.environment.GetTime(), t.getWaiterLimit(), len(waiters)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	admitted = waiters[:0]
	_, freeCount := t.measureCapacityLocked(now)
	for index, pending := range waiters {
		count := t.waiters.count + t.queue.count
		if count >= limit+min(t.blocked.count, limit) ||
			t.waiters.byteCount+t.queue.byteCount+len(pending.submission) > maxWaiterBytes {
			rejected = append(rejected, waiters[index:]...)
			break
		}
		switch pending.startedAt = now; {
		case count >= limit && t.blocked.hasAwaitedLedger(pending):
			rejected = append(rejected, pending)
			continue
		case t.queue.count > 0 || !isHeldBack && len(admitted) >= freeCount:
			t.queue.pushWaiter(pending)
		default:
			admitted = append(admitted, pending)
			t.addWaiterLocked(pending, isHeldBack, now)
		}
		t.queue.demand.addSubmission(&pending.resources)
	}
	t.config.OnRegistered(waiterCount - len(rejected))
	return admitted, rejected
}

func (t *Tracker) addWaiterLocked(pending *waiter, isHeldBack bool, now time.Time) {
	pending.queueTime, pending.isUnsent = now.Sub(pending.startedAt), isHeldBack
	if isHeldBack {
		t.requestCheckLocked(pending)
	}
	t.waiters.addWaiter(pending)
}

// resubmitToShard takes waiters of any clients.
func (t *Tracker) resubmitToShard(waiters []*waiter) {
	t.mutex.Lock()
	for _, pending := range waiters {
		pending.isUnsent = false
	}
	t.mutex.Unlock()
	t.submitByActor(waiters, false)
}

// submitByActor is submitToShard for waiters of any clients.
func (t *Tracker) submitByActor(waiters []*waiter, isFirstAttempt bool) {
	byToken := map[string][]*waiter{}
	for _, pending := range waiters {
		byToken[pending.actor.GetTokenId()] = append(byToken[pending.actor.GetTokenId()], pending)
	}
	for _, tokenID := range slices.Sorted(maps.Keys(byToken)) {
		t.submitToShard(byToken[tokenID], isFirstAttempt)
	}
}

// submitToShard requires that waiters have one actor.
func (t *Tracker) submitToShard(waiters []*waiter, isFirstAttempt bool) {
	for len(waiters) > 0 {
		batch, count := make([]byte, 0, min(len(waiters)*typicalSubmissionBytes, maxRequestBytes)), 0
		for ; count < min(len(waiters), maxRequestSubmissions) && len(batch) < maxRequestBytes; count++ {
			batch = wire.AppendEncodedSubmission(batch, waiters[count].submission)
		}
		chunk := waiters[:count]
		waiters = waiters[count:]
		request := &pb.CoordinatorRequest{
			SubmissionBatch: batch, Actor: chunk[0].actor, Refusals: t.listRefusals(chunk),
		}
		t.environment.SubmitToShard(t.config.Shard, request, func(response *pb.CoordinatorResponse, isResent bool) {
			t.submitForwarded(t.handleReply(chunk, response.Results, response.Error, isFirstAttempt, isResent))
		})
	}
}

func (t *Tracker) handleReply(
	waiters []*waiter, results []*pb.SubmissionResult, err *pb.Error, isFirstAttempt, isResent bool,
) (forwarded forwarding) {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, pending := range waiters {
		// A new submission that is admitted has no result.
		var result *pb.SubmissionResult
		if len(results) > 0 && int(results[0].Index) == index {
			result, results = results[0], results[1:]
		}
		// The tracker's own resubmission is no duplicate to the client.
		if isFirstAttempt && result.GetDuplicate() {
			pending.isDuplicate, pending.isResent = true, isResent || pending.isChecked
		}
		switch rejection := cmp.Or(err, result.GetError()); {
		case result.GetProvisional():
			t.recordConflictLocked(pending, bindingOtherInFlight, rejection)
		case rejection.GetCode() == pb.ErrorCode_ERROR_CODE_ID_CONFLICT:
			t.recordConflictLocked(pending, bindingOther, rejection)
		case rejection != nil && !isRejectionFinal(pending, rejection, isResent):
			t.requestCheckLocked(pending)
		case rejection != nil || result.GetCycle() != nil:
			t.answerLocked(pending, result.GetCycle(), rejection, now)
		case result.GetWrongShard():
			t.forwardWaiterLocked(pending, &forwarded, now)
		default:
			pending.binding = max(pending.binding, bindingAccepted)
		}
	}
	return forwarded
}

// isRejectionFinal reports whether rejection, of one attempt, proves that the waiter's submission has no effect.
func isRejectionFinal(pending *waiter, rejection *pb.Error, isResent bool) bool {
	switch rejection.Code {
	case codeUnavailable, pb.ErrorCode_ERROR_CODE_INTERNAL:
		return false
	case pb.ErrorCode_ERROR_CODE_OVERLOADED:
		return !pending.isChecked && !isResent
	default:
		return !pending.isChecked
	}
}

// RestartStream precedes each subscription to the tip of the shard's event stream.
func (t *Tracker) RestartStream() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streamTimeMS = 0
}

// HandleRecord takes a record of the shard's event stream, or an empty one as a heartbeat.
func (t *Tracker) HandleRecord(timeMS int64, record []byte) error {
	defer t.advanceQueue()
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordProgressLocked(timeMS, now)
	if t.waiters.count == 0 {
		return nil
	}
	reader := wire.NewOutcomeReader(record)
	var idHashes [prefetchCount]uint64
	for count := prefetchCount; count == prefetchCount; {
		for count = 0; count < prefetchCount && reader.ReadOutcome(&t.outcomes[count]); count++ {
			idHashes[count] = compact.HashString(t.outcomes[count].ID)
		}
		t.waiters.prefetchWaiters(idHashes[:count])
		for index, idHash := range idHashes[:count] {
			t.deliverOutcomeLocked(&t.outcomes[index], idHash, now)
		}
	}
	return reader.GetError()
}

func (t *Tracker) deliverOutcomeLocked(outcome *wire.Outcome, idHash uint64, now time.Time) {
	for pending := *t.waiters.getBucket(idHash); pending != nil; pending = pending.next {
		switch {
		case pending.idHash != idHash || pending.id != outcome.ID:
		// A shard of release 0.4.0 withdraws an accepted cycle for a gateway's refusal of other content.
		case pending.binding == bindingAccepted && outcome.Reason != swap.ReasonAbandoned:
			if outcome.Reason != pb.RefusalReason_REFUSAL_REASON_OVERLOAD {
				t.queue.meter.AddFinished((now.Sub(pending.startedAt) - pending.queueTime).Milliseconds())
			}
			t.deliverResultLocked(pending, t.renderer.renderResult(outcome), now)
		case outcome.ComputeRequestDigest() == pending.computeDigest():
			t.answerLocked(pending, t.renderer.BuildCycle(outcome), nil, now)
		default:
			t.recordConflictLocked(pending, bindingOther, nil)
		}
	}
}

func (t *Tracker) recordProgressLocked(timeMS int64, now time.Time) {
	if timeMS > t.streamTimeMS {
		t.lastProgressAt = now
	}
	if t.streamTimeMS == 0 {
		// An earlier waiter's outcome may precede the start of the stream.
		for pending := range t.waiters.iterateWaiters() {
			t.requestCheckLocked(pending)
		}
	}
	t.streamTimeMS = timeMS
}

func (t *Tracker) requestCheckLocked(pending *waiter) {
	pending.needsCheck, t.nextScanAt = true, time.Time{}
}

// answerLocked delivers a waiter's first answer and removes the waiter.
func (t *Tracker) answerLocked(pending *waiter, cycle *pb.Cycle, err *pb.Error, now time.Time) {
	if !pending.isAnswered && err == nil && cycle.GetReason() != pb.RefusalReason_REFUSAL_REASON_OVERLOAD {
		t.queue.meter.AddUntimed()
	}
	t.deliverResultLocked(pending, &pb.SubmitResult{Error: err, Cycle: cycle}, now)
}

func (t *Tracker) deliverResultLocked(pending *waiter, result *pb.SubmitResult, now time.Time) {
	if t.removeWaiterLocked(pending) {
		t.config.OnAnswered(now.Sub(pending.startedAt))
		result.Index, result.Duplicate, result.Resent = pending.index, pending.isDuplicate, pending.isResent
		pending.receiver.AddResult(result)
	}
}

// removeWaiterLocked reports whether waiter was still registered.
func (t *Tracker) removeWaiterLocked(pending *waiter) bool {
	if pending.isAnswered {
		return false
	}
	pending.isAnswered = true
	t.waiters.removeWaiter(pending)
	t.queue.releaseCapacity(pending)
	t.blocked.setAwaitedLedgers(pending, 0)
	return true
}
