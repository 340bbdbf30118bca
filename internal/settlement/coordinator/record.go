package coordinator

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	phaseUndecided  = pb.CyclePhase_CYCLE_PHASE_UNDECIDED
	phaseRevealed   = pb.CyclePhase_CYCLE_PHASE_REVEALED
	phaseAborted    = pb.CyclePhase_CYCLE_PHASE_ABORTED
	phaseCancelling = pb.CyclePhase_CYCLE_PHASE_CANCELLING
	phaseRetired    = pb.CyclePhase_CYCLE_PHASE_RETIRED
)

// Record is the replicated state of a cycle in flight; see pb.CycleRecord. It is
// confidential. The bytes that it refers to never change, so a copy needs no lock.
type Record struct {
	// sequence is 0 in an unused slot.
	sequence uint64
	phase    pb.CyclePhase
	// slot is the record's index in its Machine. It differs between replicas.
	slot int32
	// blockingLeg and contendedLeg are leg indexes or wire.NoLeg.
	blockingLeg, contendedLeg int8
	// pairLegs name no obligations.
	setOffLegs, pairLegs           legSet
	noWait, isOrdered              bool
	isUnadmitted, hasDistantClocks bool
	reason                         pb.RefusalReason
	// idHash is the hash of the submission ID in this process.
	idHash         uint32
	awaitedLedgers wire.LedgerSet
	terms          wire.Terms
	secret         wire.Hash
	// submission is an encoded wire.Submission with the legs in leg index order.
	submission []byte
	// revealedAllocations is this cycle's part of pb.DriverUpdate.RevealAllocations, without the number of legs.
	revealedAllocations []byte
	supersededHashlocks []byte
	submittedAtMS       int64
}

func (r *Record) hasOutcome() bool { return r.phase >= phaseCancelling }

func (r *Record) getLedgerSet() wire.LedgerSet { return wire.NewLedgerSet(r.terms.GetLedgers()...) }

// setSubmission encodes submission at the end of buffer, and returns the extended buffer.
func (r *Record) setSubmission(submission *wire.Submission, buffer []byte) []byte {
	start := len(buffer)
	buffer = submission.AppendFields(buffer)
	r.submission, r.noWait = buffer[start:len(buffer):len(buffer)], submission.NoWait
	r.terms.SubmissionID = wire.GetSubmissionID(r.submission)
	for index := range submission.HopCount {
		if len(submission.Legs[index].Allocations) == 0 {
			r.pairLegs |= 1 << index
		}
	}
	return buffer
}

// decodeSubmission overwrites submission. Its pair legs have allocations from REVEAL on.
func (r *Record) decodeSubmission(submission *wire.Submission) {
	if err := submission.DecodeFields(r.submission); err != nil {
		panic(fmt.Sprintf("decode the submission of sequence=%d: %v", r.sequence, err))
	}
	for index, rest := 0, r.revealedAllocations; len(rest) > 0 && index < swap.MaxHops; index++ {
		allocations, size := protowire.ConsumeBytes(rest)
		rest = rest[size:]
		if len(allocations) > 0 {
			submission.Legs[index].Allocations = allocations
		}
	}
}

// describeCycle overwrites description with the public fields. It omits the secret (S2).
func (r *Record) describeCycle(
	description *wire.Outcome, status pb.CycleStatus, reason pb.RefusalReason, timeMS int64,
) {
	r.decodeSubmission(&description.Submission)
	description.Hashlock, description.SupersededHashlocks = r.terms.Hashlock, r.supersededHashlocks
	description.FirstTimeoutMS, description.StaggerMS = r.terms.FirstTimeoutMS, r.terms.StaggerMS
	description.SubmittedAtMS, description.FinishedAtMS = r.submittedAtMS, timeMS
	description.Status, description.Reason, description.BusinessDate = status, reason, r.terms.BusinessDate
	description.BlockingLeg, description.SetOffLegs = r.blockingLeg, uint8(r.setOffLegs)
}

// hasAttempt reports whether hashlock is current or one of superseded.
func hasAttempt(current *wire.Hash, superseded, hashlock []byte) bool {
	for earlier := range slices.Chunk(superseded, swap.SecretSize) {
		if bytes.Equal(earlier, hashlock) {
			return true
		}
	}
	return bytes.Equal(current[:], hashlock)
}

// recordRenderer turns records into messages, which it reuses.
type recordRenderer struct {
	legs       wire.Renderer
	submission wire.Submission
	message    pb.CycleRecord
	terms      pb.SwapTerms
	ledgers    [swap.MaxHops]uint32
}

// renderRecord returns a message that aliases r and is valid until the next call.
func (e *recordRenderer) renderRecord(r *Record) *pb.CycleRecord {
	r.decodeSubmission(&e.submission)
	for index, ledger := range r.terms.Ledgers {
		e.ledgers[index] = uint32(ledger)
	}
	e.terms = pb.SwapTerms{
		Hashlock: r.terms.Hashlock[:], SubmissionId: r.terms.SubmissionID, Attempt: uint32(r.terms.Attempt),
		Amount: r.terms.Amount, Ledgers: e.ledgers[:r.terms.HopCount], FirstTimeoutMs: r.terms.FirstTimeoutMS,
		StaggerMs: r.terms.StaggerMS, LeaseUntilMs: r.terms.LeaseUntilMS, RefundGuard: r.terms.RefundGuard,
		BusinessDate: r.terms.BusinessDate,
	}
	e.message = pb.CycleRecord{
		Sequence: r.sequence, Phase: r.phase, Terms: &e.terms, Secret: r.secret[:],
		Legs: e.legs.RenderLegs(&e.submission, uint8(r.setOffLegs)), NoWait: r.noWait,
		Reservation: pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC, SubmittedAtMs: r.submittedAtMS,
		Reason: r.reason, BlockingLegIndex: wire.BuildLegIndex(r.blockingLeg),
		AwaitedLedgers: r.awaitedLedgers.ListLedgers(), ContendedLegIndex: wire.BuildLegIndex(r.contendedLeg),
		Unadmitted: r.isUnadmitted, HasDistantClocks: r.hasDistantClocks,
	}
	if r.isOrdered {
		e.message.Reservation = pb.ReservationStrategy_RESERVATION_STRATEGY_ORDERED
	}
	if len(r.supersededHashlocks) > 0 {
		e.message.SupersededHashlocks = slices.Collect(slices.Chunk(r.supersededHashlocks, swap.SecretSize))
	}
	return &e.message
}

// BuildMessage returns a copy of the record.
func (r Record) BuildMessage() *pb.CycleRecord {
	return new(recordRenderer).renderRecord(&r)
}

func convertRecord(message *pb.CycleRecord) (Record, error) {
	if terms := message.Terms; len(terms.GetHashlock()) != swap.SecretSize || len(message.Secret) != swap.SecretSize ||
		len(message.Legs) != len(terms.Ledgers) || len(message.Legs) > swap.MaxHops {
		return Record{}, fmt.Errorf("coordinator snapshot has a malformed record for sequence=%d", message.Sequence)
	}
	record := Record{
		sequence: message.Sequence, phase: message.Phase, reason: message.Reason, isUnadmitted: message.Unadmitted,
		hasDistantClocks: message.HasDistantClocks,
		blockingLeg:      wire.ConvertLegIndex(message.BlockingLegIndex),
		contendedLeg:     wire.ConvertLegIndex(message.ContendedLegIndex),
		setOffLegs:       legSet(wire.ListSetOffLegs(message.Legs)),
		isOrdered:        message.Reservation != pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC,
		terms:            wire.ConvertTerms(message.Terms), secret: wire.Hash(message.Secret),
		supersededHashlocks: slices.Concat(message.SupersededHashlocks...),
		submittedAtMS:       message.SubmittedAtMs, awaitedLedgers: wire.NewLedgerSet(message.AwaitedLedgers...),
	}
	var submission wire.Submission
	submission.SetMessage(&pb.CycleSubmission{
		SubmissionId: message.Terms.SubmissionId, Amount: message.Terms.Amount, Legs: message.Legs,
		NoWait: message.NoWait,
	}, nil)
	record.setSubmission(&submission, nil)
	return record, nil
}
