package debts

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Obligation mirrors pb.Obligation, which documents the fields. They fill 96 bytes, so one more byte would add 8.
type Obligation struct {
	// A search of a tree or of the order reads only the first 32 bytes, which lie in one cache line.
	sequence uint64
	// children are the subtrees of older and of newer obligations in a tree of the pair.
	children [2]int32
	// text is described at idOffset.
	text                                compact.Text
	idLength                            uint8
	flags                               Flags
	amount, pending, settled, cancelled int64
	postedAmount, postedAtMS            int64
	// lastPaymentCursor is that of the last entry that paid a part, or 0.
	lastPaymentCursor uint64
	// debtDigest is the result of ComputeDigest.
	debtDigest       uint64
	debtor, creditor int32
}

// This does not compile if flags, which a tree's rank includes, leaves those 32 bytes.
const _ = 31 - unsafe.Offsetof(Obligation{}.flags)

// Flags is a bit set. The exported flags are the conditions that keep new legs from an obligation.
type Flags uint8

// The values in conditionFlags are stored in snapshots.
const (
	FlagCancelRequested Flags = 1 << iota
	// FlagClosed marks a record that is freed before the current entry ends.
	FlagClosed
	FlagHeldByDebtor
	FlagHeldByCreditor
	// FlagNotDue is set until an entry at or after the due time clears it.
	FlagNotDue
	// flagUrgent repeats a field of the text.
	flagUrgent
	// flagReloaded is set if the obligation is in obligationTable.reloadedOrder instead of its order.
	flagReloaded
	// flagRanked is set if the obligation is urgent, and precedes the routine ones of its pair.
	flagRanked

	conditionFlags = FlagCancelRequested | FlagClosed | FlagHeldByDebtor | FlagHeldByCreditor | FlagNotDue
)

// HasFlag reports whether any bit of flag is set.
func (o *Obligation) HasFlag(flag Flags) bool { return o.flags&flag != 0 }

// IsEligible reports whether a new leg may pay the obligation.
func (o *Obligation) IsEligible() bool { return !o.HasFlag(conditionFlags) }

// GetFreeAmount returns the part that is neither pending nor settled.
func (o *Obligation) GetFreeAmount() int64 { return o.amount - o.pending - o.settled }

// GetNettableAmount returns the part that a new leg may pay.
func (o *Obligation) GetNettableAmount() int64 {
	if !o.IsEligible() {
		return 0
	}
	return o.GetFreeAmount()
}

// An obligation's text is its machine.IDKey, which is too costly to compute twice, its ID and its encoded attributes.
const idOffset = len(machine.IDKey{})

// GetID takes the obligation's text, which the result aliases.
func (o *Obligation) GetID(text []byte) string {
	return compact.AliasString(text[idOffset:][:o.idLength])
}

// GetAttributes takes the obligation's text, which the result's strings alias.
func (o *Obligation) GetAttributes(text []byte) wire.Attributes {
	return wire.DecodeAttributes(text[idOffset+int(o.idLength):])
}

// GetPostedAttributes returns the attributes that a repetition of the obligation's post has.
func (o *Obligation) GetPostedAttributes(text []byte) wire.Attributes {
	return wire.DecodePostedAttributes(text[idOffset+int(o.idLength):])
}

// GetClosedState returns SETTLED, or CANCELLED if any part was written off.
func (o *Obligation) GetClosedState() pb.ObligationState {
	if o.cancelled > 0 {
		return pb.ObligationState_OBLIGATION_STATE_CANCELLED
	}
	return pb.ObligationState_OBLIGATION_STATE_SETTLED
}

// HasParty is true for compact.None.
func (o *Obligation) HasParty(number int32) bool {
	return number == compact.None || number == o.debtor || number == o.creditor
}

// FillMessage overwrites message, whose strings then alias text.
func (o *Obligation) FillMessage(message *pb.Obligation, ledger uint32, text []byte, debtor, creditor string) {
	attributes := o.GetAttributes(text)
	*message = pb.Obligation{
		Ledger:          ledger,
		Debtor:          debtor,
		Id:              o.GetID(text),
		Creditor:        creditor,
		Amount:          o.amount,
		Pending:         o.pending,
		Settled:         o.settled,
		State:           pb.ObligationState_OBLIGATION_STATE_OPEN,
		CancelRequested: o.HasFlag(FlagCancelRequested),
		PostedAmount:    o.postedAmount,
		PostedAtMs:      o.postedAtMS,
		Sequence:        o.sequence,
		Cancelled:       o.cancelled,
		ValueDate:       swap.FormatDate(attributes.ValueDate),
		DueAtMs:         attributes.DueAtMS,
		Reference:       attributes.Reference,
		CounterpartyId:  attributes.CounterpartyID,
		HeldByDebtor:    o.HasFlag(FlagHeldByDebtor),
		HeldByCreditor:  o.HasFlag(FlagHeldByCreditor),
	}
	attributes.Extension.MergeInto(message)
}

// fillRecord overwrites target, whose strings then alias text. Unless isComplete, it leaves out the fields that a leg's
// record stores only for a closed obligation.
func (o *Obligation) fillRecord(target *journal.Obligation, text []byte, isComplete bool) {
	target.ID, target.PreviousPaymentCursor, target.IsClosed = o.GetID(text), o.lastPaymentCursor, o.HasFlag(FlagClosed)
	target.Amount, target.Pending, target.Settled = o.amount, o.pending, o.settled
	if !isComplete {
		return
	}
	target.Attributes = wire.Attributes{}
	if len(text) > idOffset+int(o.idLength) {
		target.Attributes = o.GetAttributes(text)
	}
	target.IsHeldByDebtor, target.IsHeldByCreditor = o.HasFlag(FlagHeldByDebtor), o.HasFlag(FlagHeldByCreditor)
	target.Sequence, target.Cancelled, target.CancelRequested = o.sequence, o.cancelled, o.HasFlag(FlagCancelRequested)
	target.PostedAmount, target.PostedAtMS = o.postedAmount, o.postedAtMS
}

// ComputeDigest need not resist collisions: only the debtor's own repetition could match by one, with no effect.
func ComputeDigest(creditor string, postedAmount int64, attributes wire.Attributes) uint64 {
	digest := xxhash.Sum64String(creditor) ^ uint64(postedAmount)
	attributes.DueAtMS = 0
	if !attributes.IsEmpty() {
		digest ^= xxhash.Sum64(attributes.AppendFields(make([]byte, 0, 128)))
	}
	return digest
}

// GetSequence orders the obligations of a ledger by their posts.
func (o *Obligation) GetSequence() uint64 { return o.sequence }

// GetDebtor returns an account number.
func (o *Obligation) GetDebtor() int32 { return o.debtor }

// GetCreditor returns an account number.
func (o *Obligation) GetCreditor() int32 { return o.creditor }

// GetAmount returns the total after amendments and write-offs.
func (o *Obligation) GetAmount() int64 { return o.amount }

// GetPostedAmount returns the total of the post.
func (o *Obligation) GetPostedAmount() int64 { return o.postedAmount }

// GetPending returns the part that granted legs hold.
func (o *Obligation) GetPending() int64 { return o.pending }

// GetSettled returns the part that is paid.
func (o *Obligation) GetSettled() int64 { return o.settled }

// GetLastPaymentCursor returns 0 if no part is paid.
func (o *Obligation) GetLastPaymentCursor() uint64 { return o.lastPaymentCursor }

// idObligation is the kind of an obligation's used ID. The value is stored.
const idObligation = 'o'

// ComputeKey returns the key of the used ID of an obligation that has closed, or of its last rejected attempt.
// An open obligation has no record, or an outdated one, because it is in memory.
func ComputeKey(debtor, id string) machine.IDKey {
	return machine.NewIDKey(idObligation, debtor, id)
}
