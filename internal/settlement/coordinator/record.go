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

// The phases of a Record.
const (
	PhaseUndecided  = pb.CyclePhase_CYCLE_PHASE_UNDECIDED
	PhaseRevealed   = pb.CyclePhase_CYCLE_PHASE_REVEALED
	PhaseAborted    = pb.CyclePhase_CYCLE_PHASE_ABORTED
	PhaseCancelling = pb.CyclePhase_CYCLE_PHASE_CANCELLING
	PhaseRetired    = pb.CyclePhase_CYCLE_PHASE_RETIRED
)

// Record is the replicated state of a cycle in flight; see pb.CycleRecord. It is
// confidential. The bytes that it refers to never change, so a copy needs no lock.
type Record struct {
	// Sequence is 0 in an unused slot.
	Sequence uint64
	Phase    pb.CyclePhase
	// Slot is the record's index in its Machine. It differs between replicas.
	Slot int32
	// blockingLeg and ContendedLeg are leg indexes or wire.NoLeg.
	blockingLeg, ContendedLeg int8
	// PairLegs name no obligations.
	SetOffLegs, PairLegs           wire.LegSet
	NoWait, IsOrdered              bool
	IsUnadmitted, HasDistantClocks bool
	// IsTrade is true if each ledger's terms have the amount of its own leg.
	IsTrade bool
	Reason  pb.RefusalReason
	// idHash is the hash of the submission ID in this process.
	idHash         uint32
	AwaitedLedgers wire.LedgerSet
	Terms          wire.Terms
	Secret         wire.Hash
	// submission is an encoded wire.Submission with the legs in leg index order.
	submission []byte
	// revealedAllocations is this cycle's part of pb.DriverUpdate.RevealAllocations, without the number of legs.
	revealedAllocations []byte
	SupersededHashlocks []byte
	SubmittedAtMS       int64
}

// HasOutcome reports whether the cycle has been finished or withdrawn.
func (r *Record) HasOutcome() bool { return r.Phase >= PhaseCancelling }

// GetLedgerSet returns the ledgers of the legs.
func (r *Record) GetLedgerSet() wire.LedgerSet { return wire.NewLedgerSet(r.Terms.GetLedgers()...) }

// setSubmission encodes submission at the end of buffer, and returns the extended buffer.
func (r *Record) setSubmission(submission *wire.Submission, buffer []byte) []byte {
	start := len(buffer)
	buffer = submission.AppendFields(buffer)
	r.submission, r.NoWait = buffer[start:len(buffer):len(buffer)], submission.NoWait
	r.Terms.SubmissionID = wire.GetSubmissionID(r.submission)
	r.IsTrade = submission.IsTrade()
	for index := range submission.HopCount {
		if len(submission.Legs[index].Allocations) == 0 {
			r.PairLegs |= 1 << index
		}
	}
	return buffer
}

// DecodeSubmission overwrites submission. Its pair legs have allocations from REVEAL on.
func (r *Record) DecodeSubmission(submission *wire.Submission) {
	if err := submission.DecodeFields(r.submission); err != nil {
		panic(fmt.Sprintf("decode the submission of sequence=%d: %v", r.Sequence, err))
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
	r.DecodeSubmission(&description.Submission)
	description.Hashlock, description.SupersededHashlocks = r.Terms.Hashlock, r.SupersededHashlocks
	description.FirstTimeoutMS, description.StaggerMS = r.Terms.FirstTimeoutMS, r.Terms.StaggerMS
	description.SubmittedAtMS, description.FinishedAtMS = r.SubmittedAtMS, timeMS
	description.Status, description.Reason, description.BusinessDate = status, reason, r.Terms.BusinessDate
	description.BlockingLeg, description.SetOffLegs = r.blockingLeg, uint8(r.SetOffLegs)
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
	r.DecodeSubmission(&e.submission)
	for index, ledger := range r.Terms.Ledgers {
		e.ledgers[index] = uint32(ledger)
	}
	e.terms = pb.SwapTerms{
		Hashlock: r.Terms.Hashlock[:], SubmissionId: r.Terms.SubmissionID, Attempt: uint32(r.Terms.Attempt),
		Amount: r.Terms.Amount, Ledgers: e.ledgers[:r.Terms.HopCount], FirstTimeoutMs: r.Terms.FirstTimeoutMS,
		StaggerMs: r.Terms.StaggerMS, LeaseUntilMs: r.Terms.LeaseUntilMS, RefundGuard: r.Terms.RefundGuard,
		BusinessDate: r.Terms.BusinessDate,
	}
	e.message = pb.CycleRecord{
		Sequence: r.Sequence, Phase: r.Phase, Terms: &e.terms, Secret: r.Secret[:],
		Legs: e.legs.RenderLegs(&e.submission, uint8(r.SetOffLegs)), NoWait: r.NoWait,
		Reservation: pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC, SubmittedAtMs: r.SubmittedAtMS,
		Reason: r.Reason, BlockingLegIndex: wire.BuildLegIndex(r.blockingLeg),
		AwaitedLedgers: r.AwaitedLedgers.ListLedgers(), ContendedLegIndex: wire.BuildLegIndex(r.ContendedLeg),
		Unadmitted: r.IsUnadmitted, HasDistantClocks: r.HasDistantClocks,
	}
	if r.IsOrdered {
		e.message.Reservation = pb.ReservationStrategy_RESERVATION_STRATEGY_ORDERED
	}
	if len(r.SupersededHashlocks) > 0 {
		e.message.SupersededHashlocks = slices.Collect(slices.Chunk(r.SupersededHashlocks, swap.SecretSize))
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
		Sequence: message.Sequence, Phase: message.Phase, Reason: message.Reason, IsUnadmitted: message.Unadmitted,
		HasDistantClocks: message.HasDistantClocks,
		blockingLeg:      wire.ConvertLegIndex(message.BlockingLegIndex),
		ContendedLeg:     wire.ConvertLegIndex(message.ContendedLegIndex),
		SetOffLegs:       wire.LegSet(wire.ListSetOffLegs(message.Legs)),
		IsOrdered:        message.Reservation != pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC,
		Terms:            wire.ConvertTerms(message.Terms), Secret: wire.Hash(message.Secret),
		SupersededHashlocks: slices.Concat(message.SupersededHashlocks...),
		SubmittedAtMS:       message.SubmittedAtMs, AwaitedLedgers: wire.NewLedgerSet(message.AwaitedLedgers...),
	}
	var submission wire.Submission
	submission.SetMessage(&pb.CycleSubmission{
		SubmissionId: message.Terms.SubmissionId, Amount: message.Terms.Amount, Legs: message.Legs,
		NoWait: message.NoWait,
	}, nil)
	record.setSubmission(&submission, nil)
	return record, nil
}
