package journal

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// This file appends the wire form of the messages in events.proto and types.proto. Filling the generated
// messages and encoding them costs four times as much. TestEveryEventFieldIsRendered fails if it lacks a field.

// Renderer turns records into public events. It is not safe for concurrent use.
type Renderer struct {
	Ledger uint32
	// Names must cover the batches.
	Names NameTable

	leg    Leg
	change ObligationChange
}

// AppendBatch appends the pb.LedgerEventBatch of the batch at cursor, or nothing if that has no public event.
func (r *Renderer) AppendBatch(buffer []byte, cursor uint64, batch []byte) ([]byte, error) {
	var reader Reader
	reader.Reset(batch)
	start, header := len(buffer), &reader.Header
	buffer = appendIntField(buffer, field.LedgerEventBatchLedger, r.Ledger)
	buffer = appendIntField(buffer, field.LedgerEventBatchCursor, cursor)
	buffer = appendIntField(buffer, field.LedgerEventBatchPreviousCursor, header.PreviousCursor)
	buffer = appendIntField(buffer, field.LedgerEventBatchTimeMS, header.TimeMS)
	eventsStart := len(buffer)
	for reader.ReadRecord() {
		// An event of a leg, the usual kind, has a two-byte size.
		withTag, eventStart := startLongField(buffer, field.LedgerEventBatchEvents)
		if withEvent := r.AppendEvent(withTag, &reader); len(withEvent) > eventStart {
			buffer = finishLongField(withEvent, eventStart)
		}
	}
	if err := reader.GetError(); err != nil || len(buffer) == eventsStart {
		return buffer[:start], err
	}
	return appendIntField(buffer, field.LedgerEventBatchEscrowTotal, header.EscrowTotal), nil
}

// AppendEvent decodes the current record of reader, and appends its pb.LedgerEvent, or nothing if it has none.
func (r *Renderer) AppendEvent(buffer []byte, reader *Reader) []byte {
	event := appendEventPrefix(buffer, reader)
	switch reader.Kind {
	case KindObligation:
		reader.DecodeObligation(&r.change)
		if r.change.Action == pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED {
			return buffer
		}
		event, start := startField(event, field.LedgerEventObligation)
		return finishSized(r.appendObligationEvent(event, reader.TimeMS), start)
	case KindTransfer:
		event, start := startField(event, field.LedgerEventTransfer)
		return finishSized(r.appendTransferEvent(event, reader), start)
	case KindLeg:
		reader.DecodeLeg(&r.leg)
		reader.CompleteLeg(&r.leg)
		event, start := startLongField(event, field.LedgerEventLeg)
		return finishLongField(r.appendLegEvent(event, reader.TimeMS), start)
	case KindAccount:
		event, start := startField(event, field.LedgerEventAccount)
		return finishSized(r.appendAccount(event, reader), start)
	case KindPaused:
		return append(event, field.LedgerEventPaused<<3, flat.SelectFlag(reader.DecodePaused(), 1))
	case KindEvent:
		return append(event, reader.GetEncodedEvent()...)
	default:
		return buffer
	}
}

// HasEvent reports whether AppendEvent appends something for the current record, without decoding it.
func (r *Reader) HasEvent() bool {
	if body := r.body; r.Kind == KindObligation {
		return pb.ObligationAction(body.ReadUint8()&actionMask) != pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED
	}
	return r.Kind == KindLeg || r.Kind == KindTransfer || r.Kind == KindAccount || r.Kind == KindPaused || r.Kind == KindEvent
}

// appendEventPrefix appends the fields that every kind has. The audit takes an event's last field for its kind.
func appendEventPrefix(buffer []byte, reader *Reader) []byte {
	buffer = appendIntField(buffer, field.LedgerEventTimeMS, reader.TimeMS)
	if reader.Actor.Subject == "" {
		return buffer
	}
	return appendActor(buffer, reader.Actor)
}

func appendActor(buffer []byte, actor Actor) []byte {
	role, tokenID := actor.GetToken()
	buffer, start := startField(buffer, field.LedgerEventActor)
	buffer = appendStringField(buffer, field.ActorSubject, actor.Subject)
	buffer = appendStringField(buffer, field.ActorTokenID, tokenID)
	return finishSized(appendIntField(buffer, field.ActorRole, role), start)
}

// BuildEvent is AppendEvent that returns a message, or nil.
func (r *Renderer) BuildEvent(reader *Reader) (*pb.LedgerEvent, error) {
	encoded := r.AppendEvent(make([]byte, 0, 512), reader)
	if err := reader.GetError(); err != nil || len(encoded) == 0 {
		return nil, err
	}
	event := &pb.LedgerEvent{}
	return event, event.UnmarshalVT(encoded)
}

func (r *Renderer) appendObligationEvent(buffer []byte, timeMS int64) []byte {
	change := &r.change
	buffer = appendIntField(buffer, field.ObligationEventAction, change.Action)
	buffer, start := startField(buffer, field.ObligationEventObligation)
	buffer = finishSized(r.appendObligation(buffer, change.Debtor, change.Creditor, &change.Obligation, timeMS), start)
	buffer = appendStringField(buffer, field.ObligationEventOperator, change.Operator)
	return appendIntField(buffer, field.ObligationEventPaid, change.Paid)
}

// appendObligation appends a pb.Obligation. timeMS is that of the record that has o.
func (r *Renderer) appendObligation(buffer []byte, debtor, creditor uint32, o *Obligation, timeMS int64) []byte {
	buffer = appendIntField(buffer, field.ObligationLedger, r.Ledger)
	buffer = appendStringField(buffer, field.ObligationDebtor, r.Names.GetName(debtor))
	buffer = appendStringField(buffer, field.ObligationID, o.ID)
	buffer = appendStringField(buffer, field.ObligationCreditor, r.Names.GetName(creditor))
	buffer = appendIntField(buffer, field.ObligationAmount, o.Amount)
	buffer = appendIntField(buffer, field.ObligationPending, o.Pending)
	buffer = appendIntField(buffer, field.ObligationSettled, o.Settled)
	buffer = appendIntField(buffer, field.ObligationState, o.GetState())
	buffer = appendBoolField(buffer, field.ObligationCancelRequested, o.CancelRequested)
	buffer = appendIntField(buffer, field.ObligationPostedAmount, o.PostedAmount)
	buffer = appendIntField(buffer, field.ObligationPostedAtMS, o.PostedAtMS)
	if o.IsClosed {
		buffer = appendIntField(buffer, field.ObligationClosedAtMS, timeMS)
	}
	buffer = appendIntField(buffer, field.ObligationSequence, o.Sequence)
	buffer = appendIntField(buffer, field.ObligationCancelled, o.Cancelled)
	buffer = appendStringField(buffer, field.ObligationValueDate, swap.FormatDate(o.ValueDate))
	// The tag of a field number from 16 to 31 has a second byte, which is 1.
	appendLongField := func(encoded []byte) {
		if len(encoded) > 0 {
			buffer = append(append(buffer, encoded[0], 1), encoded[1:]...)
		}
	}
	var scratch [swap.MaxIDBytes]byte
	appendLongField(appendIntField(scratch[:0], field.ObligationDueAtMS, o.DueAtMS))
	appendLongField(appendStringField(scratch[:0], field.ObligationReference, o.Reference))
	appendLongField(appendStringField(scratch[:0], field.ObligationCounterpartyID, o.CounterpartyID))
	appendLongField(appendBoolField(scratch[:0], field.ObligationHeldByDebtor, o.IsHeldByDebtor))
	appendLongField(appendBoolField(scratch[:0], field.ObligationHeldByCreditor, o.IsHeldByCreditor))
	return append(buffer, o.Extension...)
}

// GetState returns OPEN, SETTLED or CANCELLED.
func (o *Obligation) GetState() pb.ObligationState {
	switch {
	case !o.IsClosed:
		return pb.ObligationState_OBLIGATION_STATE_OPEN
	case o.Cancelled > 0:
		return pb.ObligationState_OBLIGATION_STATE_CANCELLED
	}
	return pb.ObligationState_OBLIGATION_STATE_SETTLED
}

func (r *Renderer) appendTransferEvent(buffer []byte, reader *Reader) []byte {
	var transfer Transfer
	reader.DecodeTransfer(&transfer)
	buffer = appendStringField(buffer, field.TransferEventRequestID, transfer.RequestID)
	buffer = appendStringField(buffer, field.TransferEventPayer, r.Names.GetName(transfer.Payer))
	buffer = appendStringField(buffer, field.TransferEventPayee, r.Names.GetName(transfer.Payee))
	buffer = appendIntField(buffer, field.TransferEventAmount, transfer.Amount)
	buffer = appendIntField(buffer, field.TransferEventPayerBalance, transfer.PayerBalance)
	buffer = appendIntField(buffer, field.TransferEventPayeeBalance, transfer.PayeeBalance)
	buffer = appendStringField(buffer, field.TransferEventObligationID, transfer.ObligationID)
	buffer = appendBoolField(buffer, field.TransferEventSetOff, transfer.SetOff)
	return appendBoolField(buffer, field.TransferEventIsReturn, transfer.IsReturn)
}

func (r *Renderer) appendAccount(buffer []byte, reader *Reader) []byte {
	var account Account
	reader.DecodeAccount(&account)
	buffer = appendIntField(buffer, field.AccountLedger, r.Ledger)
	buffer = appendStringField(buffer, field.AccountParticipant, r.Names.GetName(account.Number))
	buffer = appendIntField(buffer, field.AccountBalance, account.Balance)
	buffer = appendIntField(buffer, field.AccountReserved, account.Reserved)
	buffer = appendIntField(buffer, field.AccountEscrowed, account.Escrowed)
	buffer = appendBoolField(buffer, field.AccountSelfLocking, account.SelfLocking)
	buffer = appendBoolField(buffer, field.AccountSuspended, account.Suspended)
	buffer = appendIntField(buffer, field.AccountEscrowCap, account.EscrowCap)
	buffer = appendStringField(buffer, field.AccountSettings, account.Settings)
	buffer = appendBoolField(buffer, field.AccountIsProviderLimitSet, account.IsProviderLimitSet)
	if !account.HasLockRecord {
		return buffer
	}
	buffer, start := startField(buffer, field.AccountLockRecord)
	buffer = appendIntField(buffer, field.LockRecordMissCount, account.MissCount)
	buffer = appendIntField(buffer, field.LockRecordMissedAtMS, account.MissedAtMS)
	return finishSized(appendBoolField(buffer, field.LockRecordUnresponsive, account.Unresponsive), start)
}

func (r *Renderer) appendLegEvent(buffer []byte, timeMS int64) []byte {
	leg := &r.leg
	buffer, start := startField(buffer, field.LegEventTerms)
	buffer = finishSized(appendTerms(buffer, leg), start)
	buffer, start = startField(buffer, field.LegEventLeg)
	buffer = finishSized(r.appendLeg(buffer), start)
	buffer, start = startField(buffer, field.LegEventStatus)
	buffer = finishSized(appendLegStatus(buffer, leg, timeMS), start)
	buffer = appendIntField(buffer, field.LegEventPreviousState, leg.PreviousState)
	buffer = appendIntField(buffer, field.LegEventCause, leg.Cause)
	buffer = appendIntField(buffer, field.LegEventPayerBalance, leg.PayerBalance)
	buffer = appendIntField(buffer, field.LegEventPayerReserved, leg.PayerReserved)
	buffer = appendIntField(buffer, field.LegEventPayeeBalance, leg.PayeeBalance)
	if leg.IsCredited {
		buffer = appendIntField(buffer, field.LegEventCredited, leg.Terms.Amount)
	}
	for index := range leg.Allocations {
		paid := &leg.Allocations[index].Obligation
		buffer, start = startField(buffer, field.LegEventObligations)
		buffer = appendIntField(buffer, field.ObligationProgressAmount, paid.Amount)
		buffer = appendIntField(buffer, field.ObligationProgressPending, paid.Pending)
		buffer = finishSized(appendIntField(buffer, field.ObligationProgressSettled, paid.Settled), start)
	}
	if leg.State == pb.LegClaimed {
		buffer = appendStringField(buffer, field.LegEventSecret, aliasString(leg.Secret[:]))
	}
	return buffer
}

func appendTerms(buffer []byte, leg *Leg) []byte {
	terms := &leg.Terms
	buffer = appendStringField(buffer, field.SwapTermsHashlock, aliasString(terms.Hashlock[:]))
	buffer, start := startField(buffer, field.SwapTermsSubmissionID)
	buffer = finishSized(leg.Submission.appendText(buffer), start)
	buffer = appendIntField(buffer, field.SwapTermsAttempt, uint32(terms.Attempt))
	buffer = appendIntField(buffer, field.SwapTermsAmount, terms.Amount)
	// A ledger's number is below 128, so it is its own varint.
	buffer = appendStringField(buffer, field.SwapTermsLedgers, aliasString(terms.GetLedgers()))
	buffer = appendIntField(buffer, field.SwapTermsFirstTimeoutMS, terms.FirstTimeoutMS)
	buffer = appendIntField(buffer, field.SwapTermsStaggerMS, terms.StaggerMS)
	buffer = appendIntField(buffer, field.SwapTermsLeaseUntilMS, terms.LeaseUntilMS)
	buffer = appendBoolField(buffer, field.SwapTermsRefundGuard, terms.RefundGuard)
	return appendIntField(buffer, field.SwapTermsBusinessDate, terms.BusinessDate)
}

func (r *Renderer) appendLeg(buffer []byte) []byte {
	leg := &r.leg
	buffer = appendIntField(buffer, field.LegLedger, r.Ledger)
	buffer = appendStringField(buffer, field.LegPayer, r.Names.GetName(leg.Payer))
	buffer = appendStringField(buffer, field.LegPayee, r.Names.GetName(leg.Payee))
	for index := range leg.Allocations {
		allocation := &leg.Allocations[index]
		var start int
		buffer, start = startField(buffer, field.LegAllocations)
		if id := allocation.Obligation.ID; swap.IsPurposeID(id) {
			buffer = appendStringField(buffer, field.AllocationPurpose, swap.GetEncodedPurpose(id))
		} else {
			buffer = appendStringField(buffer, field.AllocationObligationID, id)
		}
		buffer = finishSized(appendIntField(buffer, field.AllocationAmount, allocation.Amount), start)
	}
	return appendBoolField(buffer, field.LegSetOff, leg.SetOff)
}

func appendLegStatus(buffer []byte, leg *Leg, timeMS int64) []byte {
	buffer = appendIntField(buffer, field.LegStatusLegIndex, uint32(leg.LegIndex))
	buffer = appendIntField(buffer, field.LegStatusState, leg.State)
	buffer = appendIntField(buffer, field.LegStatusReason, leg.Reason)
	buffer = appendBoolField(buffer, field.LegStatusAwaitsPayer, leg.AwaitsPayer)
	buffer = appendIntField(buffer, field.LegStatusLockedAtMS, leg.LockedAtMS)
	if !swap.IsOpen(leg.State) {
		buffer = appendIntField(buffer, field.LegStatusReleasedAtMS, timeMS)
	}
	if leg.AwaitedLedgers == 0 {
		return buffer
	}
	buffer, start := startField(buffer, field.LegStatusAwaitedLedgers)
	for rest := uint64(leg.AwaitedLedgers); rest != 0; rest &= rest - 1 {
		buffer = append(buffer, byte(bits.TrailingZeros64(rest)+1))
	}
	return finishSized(buffer, start)
}

// The following functions take field numbers below 16, whose tags are one byte.

func appendIntField[Integer ~int32 | ~int64 | ~uint32 | ~uint64](buffer []byte, number byte, value Integer) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, number<<3), uint64(value))
}

func appendBoolField(buffer []byte, number byte, value bool) []byte {
	if !value {
		return buffer
	}
	return append(buffer, number<<3, 1)
}

func appendStringField(buffer []byte, number byte, text string) []byte {
	if text == "" {
		return buffer
	}
	return appendString(append(buffer, number<<3|byte(protowire.BytesType)), text)
}

// startField begins a message, which finishSized ends.
func startField(buffer []byte, number byte) (extended []byte, start int) {
	return append(buffer, number<<3|byte(protowire.BytesType), 0), len(buffer) + 2
}

// startLongField is startField for a message whose size usually takes two bytes. finishLongField ends it.
func startLongField(buffer []byte, number byte) (extended []byte, start int) {
	return append(buffer, number<<3|byte(protowire.BytesType), 0, 0), len(buffer) + 3
}

func finishLongField(buffer []byte, start int) []byte {
	if size := len(buffer) - start; size >= 1<<7 && size < 1<<14 {
		buffer[start-2], buffer[start-1] = byte(size)|0x80, byte(size>>7)
		return buffer
	}
	return finishSized(append(buffer[:start-1], buffer[start:]...), start-1)
}
