package outcome

import (
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxBlockItems is the number of waiters, or of results, that share an allocation.
	maxBlockItems = 64
	// typicalSubmissionBytes and typicalCycleBytes size the blocks of encoded items.
	typicalSubmissionBytes = 192
	typicalCycleBytes      = 448
)

// Receiver takes the answers to submissions. AddResult must not block.
type Receiver interface {
	AddResult(result *pb.SubmitResult)
}

// waiter is one submission whose client waits for an answer. It keeps the submission
// encoded, because the collector would trace some 25 objects for the message.
type waiter struct {
	// submission is the result of wire.Submission.AppendFields, and id aliases it.
	submission []byte
	id         string
	idHash     uint64
	// index is copied to the result.
	index     uint64
	receiver  Receiver
	actor     *pb.Actor
	resources resourceKeys
	// isUndecidedOnLedgers is true once the ledgers have given no outcome. Only CheckWaiters uses it.
	isUndecidedOnLedgers bool
	// refusalDueAt is zero unless delayRefusal has delayed the answer. Only CheckWaiters uses it.
	refusalDueAt time.Time

	// The tracker's mutex guards the other fields.

	startedAt time.Time
	// queueTime is the time from startedAt that the waiter has spent in the submissionQueue.
	queueTime time.Duration
	// queueSequence and class are set if the waiter has been queued.
	queueSequence uint64
	class         queueClass
	// usesReservedCapacity is true if the waiter counts in submissionQueue.reservedCounts.
	usesReservedCapacity bool
	// awaitedLedgers are those without which the last check found no outcome.
	awaitedLedgers wire.LedgerSet
	// conflict is the shard's ID_CONFLICT, which names the differing field, or nil.
	conflict *pb.Error
	binding  binding
	// isDuplicate is true if the shard had the submission before this waiter sent it.
	isDuplicate bool
	// isResent is true if the copy that the shard had may be an earlier one of this waiter.
	isResent bool
	// isUnsent is true while the submission is held back from an unreachable shard.
	isUnsent bool
	// needsCheck is true if the shard's stream may never carry the outcome.
	needsCheck bool
	// isChecked is true once CheckWaiters may resubmit or abandon the submission. From then on, a rejection of
	// one attempt does not prove that the submission has no effect.
	isChecked  bool
	isAnswered bool
	// next is another waiter in the same bucket.
	next *waiter
}

func (w *waiter) decodeSubmission() *wire.Submission {
	submission := &wire.Submission{}
	if err := submission.DecodeFields(w.submission); err != nil {
		panic(fmt.Sprintf("decode submission_id=%q: %v", w.id, err))
	}
	return submission
}

func (w *waiter) buildSubmission() *pb.CycleSubmission { return w.decodeSubmission().BuildMessage() }

func (w *waiter) computeDigest() uint64 { return w.decodeSubmission().ComputeRequestDigest() }

// Batch collects one client's submissions for one shard.
type Batch struct {
	Receiver Receiver
	// Actor is the client's token, which the shard records.
	Actor *pb.Actor

	waiters []*waiter
	// block and encoded are the unused parts of the latest allocations.
	block            []waiter
	encoded, scratch []byte
}

// AddSubmission copies a valid submission, whose result will have index.
func (b *Batch) AddSubmission(message *pb.CycleSubmission, index uint64) {
	if len(b.block) == 0 {
		b.block = make([]waiter, min(len(b.waiters)+1, maxBlockItems))
		b.encoded = make([]byte, 0, len(b.block)*typicalSubmissionBytes)
	}
	var submission wire.Submission
	b.scratch = submission.SetMessage(message, b.scratch[:0])
	encoded, added := submission.AppendFields(b.encoded), &b.block[0]
	*added = waiter{submission: slices.Clip(encoded), id: wire.GetSubmissionID(encoded), index: index,
		receiver: b.Receiver, actor: b.Actor, resources: buildResourceKeys(&submission)}
	added.idHash = compact.HashString(added.id)
	b.waiters, b.block, b.encoded = append(b.waiters, added), b.block[1:], encoded[len(encoded):]
}

// resultRenderer builds the results that the shard's stream answers.
type resultRenderer struct {
	wire.Renderer
	// block and encoded are the unused parts of the latest allocations.
	block   []renderedResult
	encoded []byte
}

type renderedResult struct {
	result pb.SubmitResult
	cycle  pb.Cycle
}

// renderResult returns a result whose cycle is encoded, as unknown fields: see journal/decisions/gateway-data-path.md.
func (r *resultRenderer) renderResult(outcome *wire.Outcome) *pb.SubmitResult {
	if len(r.block) == 0 {
		r.block, r.encoded = make([]renderedResult, maxBlockItems), make([]byte, 0, maxBlockItems*typicalCycleBytes)
	}
	rendered := &r.block[0]
	extended, fields := pb.AppendMessage(r.encoded, r.RenderCycle(outcome))
	r.block, r.encoded = r.block[1:], extended[len(extended):]
	rendered.cycle.ProtoReflect().SetUnknown(fields)
	rendered.result.Cycle = &rendered.cycle
	return &rendered.result
}
