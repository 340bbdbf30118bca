package swaps

import (
	"bytes"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Submission is this ledger's part of every attempt to settle one cycle. It is
// in memory while a leg is open, and in history otherwise. A late command loads it again.
type Submission struct {
	// Index is that of the Swap that holds the submission.
	Index int32
	// idHash is the part of the ID's hash that Table.submissionIndex uses.
	idHash uint32
	// Refusal is the marker that makes the outcome REFUSED.
	Refusal      pb.RefusalReason
	OpenLegCount uint16
	// longID is empty if the ID fits inlineID.
	longID compact.Text
	// IsTouched is true while the submission is in Ledger.touchedSubmissions.
	IsTouched bool
	// IsChanged is true if history lacks the current state.
	IsChanged      bool
	inlineIDLength uint8
	inlineID       [maxInlineIDBytes]byte
}

func (s *Submission) getInlineID() string { return compact.AliasString(s.inlineID[:s.inlineIDLength]) }

// Terms is wire.Terms without the submission ID, and so without a pointer.
type Terms struct {
	Hashlock                                        wire.Hash
	Amount, FirstTimeoutMS, staggerMS, LeaseUntilMS int64
	BusinessDate                                    uint32
	Ledgers                                         [swap.MaxHops]uint8
	HopCount, Attempt                               uint8
	RefundGuard                                     bool
}

// setTerms and FillTerms assign single fields. A composite literal would be built on the stack and copied in
// wider words, which stalls the processor until all earlier stores have completed.
func (t *Terms) setTerms(terms *wire.Terms) {
	t.Hashlock, t.Amount, t.FirstTimeoutMS = terms.Hashlock, terms.Amount, terms.FirstTimeoutMS
	t.staggerMS, t.LeaseUntilMS, t.BusinessDate = terms.StaggerMS, terms.LeaseUntilMS, terms.BusinessDate
	t.Ledgers, t.HopCount, t.Attempt, t.RefundGuard = terms.Ledgers, terms.HopCount, terms.Attempt, terms.RefundGuard
}

// FillTerms overwrites terms.
func (t *Terms) FillTerms(terms *wire.Terms, submissionID string) {
	terms.Hashlock, terms.SubmissionID, terms.Amount = t.Hashlock, submissionID, t.Amount
	terms.FirstTimeoutMS, terms.StaggerMS, terms.LeaseUntilMS = t.FirstTimeoutMS, t.staggerMS, t.LeaseUntilMS
	terms.BusinessDate, terms.Ledgers, terms.HopCount = t.BusinessDate, t.Ledgers, t.HopCount
	terms.Attempt, terms.RefundGuard = t.Attempt, t.RefundGuard
}

// EqualsTerms ignores the submission ID.
func (t *Terms) EqualsTerms(terms *wire.Terms) bool {
	var other Terms
	other.setTerms(terms)
	return *t == other
}

// GetLedgers returns the ledger of each leg.
func (t *Terms) GetLedgers() []uint8 { return t.Ledgers[:t.HopCount] }

// GetTimeoutMS returns the time from which the leg at legIndex cannot be claimed.
func (t *Terms) GetTimeoutMS(legIndex uint8) int64 {
	schedule := wire.Terms{FirstTimeoutMS: t.FirstTimeoutMS, StaggerMS: t.staggerMS, HopCount: t.HopCount}
	return schedule.GetLegTimeoutMS(int(legIndex))
}

// SelectLedgerLegs returns a bit for the index of each leg that is on ledger.
func (t *Terms) SelectLedgerLegs(ledger uint32) (selected uint8) {
	for legIndex, candidate := range t.GetLedgers() {
		if uint32(candidate) == ledger {
			selected |= 1 << legIndex
		}
	}
	return selected
}

// GetReleaseBoundMS returns the time by which every escrow of the cycle should be released.
func (t *Terms) GetReleaseBoundMS() int64 { return t.GetTimeoutMS(0) + swap.ReleaseBoundMS }

// SetRefusal records the refusal marker unless there is one.
func (s *Submission) SetRefusal(reason pb.RefusalReason) {
	if s.Refusal == pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
		s.Refusal, s.IsChanged = reason, true
	}
}

// Swap is this ledger's part of one attempt. Most submissions have one attempt with one leg here, so the
// record of the first attempt also holds the submission, and each record holds one leg. A submission without an
// attempt has a record with HopCount 0.
type Swap struct {
	Terms
	// DeadlineMS is the time at which a leg next needs attention, or NoDeadline.
	DeadlineMS int64
	// submission is the index of the first attempt, and next that of the following one, in order of arrival.
	Index, submission, next int32
	// firstLeg starts the list of legs, in leg index order.
	firstLeg int32
	// LegsByState and knownLegs have a bit for the index of each leg that this ledger has seen.
	LegsByState [pb.LegRefused + 1]uint8
	knownLegs   uint8
	IsCancelled bool
	// LockedLegs and HasAllLockReports are the fields of pb.SwapRecord.
	LockedLegs        uint8
	HasAllLockReports bool
	// IsHeld is true while the swap is in Ledger.heldSwaps.
	IsHeld bool
	// IsClaimedAtOnce is true if one command has claimed all of the legs.
	IsClaimedAtOnce bool
	firstArrived    Leg
	// Owner is zero unless index equals submission.
	Owner Submission
}

// HasAttempt is false for a free record, and for a submission that has only a refusal marker.
func (s *Swap) HasAttempt() bool { return s.HopCount > 0 }

// HasGrantedLeg reports whether a leg holds funds or obligations.
func (s *Swap) HasGrantedLeg() bool {
	return s.LegsByState[pb.LegReserved]|s.LegsByState[pb.LegLocked] != 0
}

// MoveLeg sets the state of one of the legs.
func (s *Swap) MoveLeg(target *Leg, legState pb.LegState) {
	bit := target.GetBit()
	s.LegsByState[target.State] &^= bit
	s.LegsByState[legState] |= bit
	target.State = uint8(legState)
}

// CompareSwaps is a total order that does not depend on how the swaps came into memory.
func CompareSwaps(left, right *Swap) int {
	return bytes.Compare(left.Hashlock[:], right.Hashlock[:])
}

// HasNextAttempt reports whether a later attempt of the submission has reached this ledger.
func (s *Swap) HasNextAttempt() bool { return s.next != compact.None }

// IsAttemptOf reports whether s belongs to the submission that first holds.
func (s *Swap) IsAttemptOf(first *Swap) bool { return s.submission == first.Index }

// GetKnownLegs returns a bit for the index of each leg that this ledger has seen.
func (s *Swap) GetKnownLegs() uint8 { return s.knownLegs }
