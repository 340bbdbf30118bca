package outcome

import (
	"sync"
	"time"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// waiterLimitPercent of a shard's max_in_flight_cycles may wait for an answer (S10).
	// The shard logs each refusal, at nearly the cost of a cycle, so under
	// overload the gateway must refuse first. See journal/overload.md.
	waiterLimitPercent = 75
	// maxRequestBytes and maxRequestSubmissions end a request, far below the limits of a replica and a shard.
	maxRequestBytes        = 256 << 10
	maxRequestSubmissions  = 2_000
	typicalSubmissionBytes = 192
	// shardTimeout is how long a shard may be unreachable before its submissions
	// are resolved without it. It is several times the duration of a failover.
	shardTimeout = 5 * time.Second

	codeUnavailable = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
)

// Receiver takes the answers to submissions. AddResult must not block.
type Receiver interface {
	AddResult(result *pb.SubmitResult)
}

// Waiter is one submission whose client waits for an answer.
type Waiter struct {
	Submission *pb.CycleSubmission
	// Index is copied to the result.
	Index    uint64
	Receiver Receiver

	// isUndecidedOnLedgers is true once the ledgers have given no outcome. Only CheckWaiters uses it.
	isUndecidedOnLedgers bool

	// The tracker's mutex guards the other fields.

	startedAt time.Time
	// isAccepted is true once the shard has confirmed that the ID stands for this content.
	isAccepted bool
	// needsCheck is true if the shard's stream may never carry the outcome.
	needsCheck bool
	isAnswered bool
	// next is another waiter with the same submission ID.
	next *Waiter
}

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
	// OnRegistered takes the number of new waiters, or -1 for one that moves to another shard. OnAnswered takes the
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

	mutex       sync.Mutex
	waiters     map[string]*Waiter
	waiterCount int
	// unloggedRefusals holds, by submission ID, the reported refusals that the shard has yet to confirm.
	unloggedRefusals map[string]*pb.DerivedRefusal
	// lastProgressAt is when the shard's clock was last seen to advance, which needs a quorum.
	lastProgressAt time.Time
	// streamTimeMS is the time of the stream's last record, or 0 before its first.
	streamTimeMS int64
	outcome      wire.Outcome
	renderer     wire.Renderer
}

// NewTracker returns the Tracker of config.Shard.
func (r *Resolver) NewTracker(config TrackerConfig) *Tracker {
	return &Tracker{
		Resolver: r, config: config,
		waiters: map[string]*Waiter{}, unloggedRefusals: map[string]*pb.DerivedRefusal{},
	}
}

// TrackSubmissions submits the waiters' cycles. Each waiter gets exactly one answer. It is
// registered first, so its outcome is either in the shard's reply or later in the stream.
func (t *Tracker) TrackSubmissions(waiters []*Waiter) {
	admittedCount := t.registerWaiters(waiters)
	t.submitToShard(waiters[:admittedCount], true)
	if admittedCount == len(waiters) {
		return
	}
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
		"shard=%d has its maximum of %d unanswered submissions on this gateway", t.config.Shard, t.getWaiterLimit())
	for _, waiter := range waiters[admittedCount:] {
		waiter.Receiver.AddResult(&pb.SubmitResult{Index: waiter.Index, Error: err})
	}
}

func (t *Tracker) getWaiterLimit() int {
	return max(t.config.GetSettings().MaxInFlightCycles*waiterLimitPercent/100, 1)
}

// registerWaiters registers as many waiters as the limit allows, and returns their number.
func (t *Tracker) registerWaiters(waiters []*Waiter) int {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiters = waiters[:min(len(waiters), max(t.getWaiterLimit()-t.waiterCount, 0))]
	for _, waiter := range waiters {
		id := waiter.Submission.SubmissionId
		waiter.startedAt, waiter.next = now, t.waiters[id]
		t.waiters[id] = waiter
	}
	t.waiterCount += len(waiters)
	t.config.OnRegistered(len(waiters))
	return len(waiters)
}

func (t *Tracker) submitToShard(waiters []*Waiter, isFirstAttempt bool) {
	var submission wire.Submission
	var scratch []byte
	for len(waiters) > 0 {
		batch, count := make([]byte, 0, min(len(waiters)*typicalSubmissionBytes, maxRequestBytes)), 0
		for ; count < min(len(waiters), maxRequestSubmissions) && len(batch) < maxRequestBytes; count++ {
			scratch = submission.SetMessage(waiters[count].Submission, scratch[:0])
			batch = wire.AppendSubmission(batch, &submission)
		}
		chunk := waiters[:count]
		waiters = waiters[count:]
		request := &pb.CoordinatorRequest{SubmissionBatch: batch, Refusals: t.listRefusals(chunk)}
		t.environment.SubmitToShard(t.config.Shard, request, func(response *pb.CoordinatorResponse) {
			t.submitForwarded(t.handleReply(chunk, response.Results, response.Error, isFirstAttempt))
		})
	}
}

func (t *Tracker) handleReply(
	waiters []*Waiter, results []*pb.SubmissionResult, err *pb.Error, isFirstAttempt bool,
) (forwarded forwarding) {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, waiter := range waiters {
		// A new submission that is admitted has no result.
		var result *pb.SubmissionResult
		if len(results) > 0 && int(results[0].Index) == index {
			result, results = results[0], results[1:]
		}
		switch {
		case err != nil && (err.Code == codeUnavailable || !isFirstAttempt):
			waiter.needsCheck = true
		case err != nil:
			t.answerLocked(waiter, nil, err, now)
		case result.GetWrongShard():
			t.forwardWaiterLocked(waiter, &forwarded, now)
		case result.GetError().GetCode() == codeUnavailable:
			waiter.needsCheck = true
		case result.GetError() != nil || result.GetCycle() != nil:
			t.answerLocked(waiter, result.Cycle, result.Error, now)
		default:
			waiter.isAccepted = true
		}
	}
	return forwarded
}

// RestartStream precedes each subscription to the tip of the shard's event stream.
func (t *Tracker) RestartStream() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streamTimeMS = 0
}

// HandleRecord takes a record of the shard's event stream, or an empty one as a heartbeat. It
// passes the cycles on in their encoded form: see journal/gateway-data-path.md.
func (t *Tracker) HandleRecord(timeMS int64, record []byte) error {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.recordProgressLocked(timeMS, now); t.waiterCount == 0 {
		return nil
	}
	reader := wire.NewOutcomeReader(record)
	for reader.ReadOutcome(&t.outcome) {
		for waiter := t.waiters[t.outcome.ID]; waiter != nil; {
			next := waiter.next
			t.answerCycleLocked(waiter, t.renderCycleLocked(waiter), now)
			waiter = next
		}
	}
	return reader.GetError()
}

func (t *Tracker) recordProgressLocked(timeMS int64, now time.Time) {
	if timeMS > t.streamTimeMS {
		t.lastProgressAt = now
	}
	if t.streamTimeMS == 0 {
		// An earlier waiter's outcome may precede the start of the stream.
		for _, waiter := range t.waiters {
			for ; waiter != nil; waiter = waiter.next {
				waiter.needsCheck = true
			}
		}
	}
	t.streamTimeMS = timeMS
}

// renderCycleLocked returns t.outcome. Its fields are readable only if answerCycleLocked needs them.
func (t *Tracker) renderCycleLocked(waiter *Waiter) *pb.Cycle {
	if !waiter.isAccepted {
		return t.renderer.BuildCycle(&t.outcome)
	}
	cycle := &pb.Cycle{}
	cycle.ProtoReflect().SetUnknown(pb.Encode(t.renderer.RenderCycle(&t.outcome)))
	return cycle
}

// answerCycleLocked answers with the cycle that holds the waiter's ID, which may be another client's.
func (t *Tracker) answerCycleLocked(waiter *Waiter, cycle *pb.Cycle, now time.Time) {
	if waiter.isAccepted || matchesSubmission(cycle, waiter.Submission) {
		t.answerLocked(waiter, cycle, nil, now)
		return
	}
	conflict := pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
		"submission_id=%q was used with other fields", cycle.SubmissionId)
	t.answerLocked(waiter, nil, conflict, now)
}

// answerLocked delivers a waiter's first answer and removes the waiter.
func (t *Tracker) answerLocked(waiter *Waiter, cycle *pb.Cycle, err *pb.Error, now time.Time) {
	if t.removeWaiterLocked(waiter) {
		t.config.OnAnswered(now.Sub(waiter.startedAt))
		waiter.Receiver.AddResult(&pb.SubmitResult{Index: waiter.Index, Error: err, Cycle: cycle})
	}
}

// removeWaiterLocked reports whether waiter was still registered.
func (t *Tracker) removeWaiterLocked(waiter *Waiter) bool {
	if waiter.isAnswered {
		return false
	}
	waiter.isAnswered = true
	id := waiter.Submission.SubmissionId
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
	return true
}
