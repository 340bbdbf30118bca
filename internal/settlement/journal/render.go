package journal

import (
	"math/bits"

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
	buffer = flat.AppendIntField(buffer, field.LedgerEventBatchLedger, r.Ledger)
	buffer = flat.AppendIntField(buffer, field.LedgerEventBatchCursor, cursor)
	buffer = flat.AppendIntField(buffer, field.LedgerEventBatchPreviousCursor, header.PreviousCursor)
	buffer = flat.AppendIntField(buffer, field.LedgerEventBatchTimeMS, header.TimeMS)
	eventsStart := len(buffer)
	for reader.ReadRecord() {
		// An event of a leg, the usual kind, has a two-byte size.
		withTag, eventStart := flat.StartLongField(buffer, field.LedgerEventBatchEvents)
		if withEvent := r.AppendEvent(withTag, &reader); len(withEvent) > eventStart {
			buffer = flat.FinishLongField(withEvent, eventStart)
		}
	}
	if err := reader.GetError(); err != nil || len(buffer) == eventsStart {
		return buffer[:start], err
	}
	return flat.AppendIntField(buffer, field.LedgerEventBatchEscrowTotal, header.EscrowTotal), nil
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
		event, start := flat.StartField(event, field.LedgerEventObligation)
		return flat.FinishSized(r.appendObligationEvent(event, reader.TimeMS), start)
	case KindTransfer:
		event, start := flat.StartField(event, field.LedgerEventTransfer)
		return flat.FinishSized(r.appendTransferEvent(event, reader), start)
	case KindLeg:
		reader.DecodeLeg(&r.leg)
		reader.CompleteLeg(&r.leg)
		event, start := flat.StartLongField(event, field.LedgerEventLeg)
		return flat.FinishLongField(r.appendLegEvent(event, reader.TimeMS), start)
	case KindAccount:
		event, start := flat.StartField(event, field.LedgerEventAccount)
		return flat.FinishSized(r.appendAccount(event, reader), start)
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
	buffer = flat.AppendIntField(buffer, field.LedgerEventTimeMS, reader.TimeMS)
	if reader.Actor.Subject == "" {
		return buffer
	}
	return appendActor(buffer, reader.Actor)
}

func appendActor(buffer []byte, actor Actor) []byte {
	role, tokenID := actor.GetToken()
	buffer, start := flat.StartField(buffer, field.LedgerEventActor)
	buffer = flat.AppendStringField(buffer, field.ActorSubject, actor.Subject)
	buffer = flat.AppendStringField(buffer, field.ActorTokenID, tokenID)
	return flat.FinishSized(flat.AppendIntField(buffer, field.ActorRole, role), start)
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
	buffer = flat.AppendIntField(buffer, field.ObligationEventAction, change.Action)
	buffer, start := flat.StartField(buffer, field.ObligationEventObligation)
	buffer = flat.FinishSized(r.appendObligation(buffer, change.Debtor, change.Creditor, &change.Obligation, timeMS), start)
	buffer = flat.AppendStringField(buffer, field.ObligationEventOperator, change.Operator)
	return flat.AppendIntField(buffer, field.ObligationEventPaid, change.Paid)
}

// appendObligation appends a pb.Obligation. timeMS is that of the record that has o.
func (r *Renderer) appendObligation(buffer []byte, debtor, creditor uint32, o *Obligation, timeMS int64) []byte {
	buffer = flat.AppendIntField(buffer, field.ObligationLedger, r.Ledger)
	buffer = flat.AppendStringField(buffer, field.ObligationDebtor, r.Names.GetName(debtor))
	buffer = flat.AppendStringField(buffer, field.ObligationID, o.ID)
	buffer = flat.AppendStringField(buffer, field.ObligationCreditor, r.Names.GetName(creditor))
	buffer = flat.AppendIntField(buffer, field.ObligationAmount, o.Amount)
	buffer = flat.AppendIntField(buffer, field.ObligationPending, o.Pending)
	buffer = flat.AppendIntField(buffer, field.ObligationSettled, o.Settled)
	buffer = flat.AppendIntField(buffer, field.ObligationState, o.GetState())
	buffer = flat.AppendBoolField(buffer, field.ObligationCancelRequested, o.CancelRequested)
	buffer = flat.AppendIntField(buffer, field.ObligationPostedAmount, o.PostedAmount)
	buffer = flat.AppendIntField(buffer, field.ObligationPostedAtMS, o.PostedAtMS)
	if o.IsClosed {
		buffer = flat.AppendIntField(buffer, field.ObligationClosedAtMS, timeMS)
	}
	buffer = flat.AppendIntField(buffer, field.ObligationSequence, o.Sequence)
	buffer = flat.AppendIntField(buffer, field.ObligationCancelled, o.Cancelled)
	buffer = flat.AppendStringField(buffer, field.ObligationValueDate, swap.FormatDate(o.ValueDate))
	// The tag of a field number from 16 to 31 has a second byte, which is 1.
	appendLongField := func(encoded []byte) {
		if len(encoded) > 0 {
			buffer = append(append(buffer, encoded[0], 1), encoded[1:]...)
		}
	}
	var scratch [swap.MaxIDBytes]byte
	appendLongField(flat.AppendIntField(scratch[:0], field.ObligationDueAtMS, o.DueAtMS))
	appendLongField(flat.AppendStringField(scratch[:0], field.ObligationReference, o.Reference))
	appendLongField(flat.AppendStringField(scratch[:0], field.ObligationCounterpartyID, o.CounterpartyID))
	appendLongField(flat.AppendBoolField(scratch[:0], field.ObligationHeldByDebtor, o.IsHeldByDebtor))
	appendLongField(flat.AppendBoolField(scratch[:0], field.ObligationHeldByCreditor, o.IsHeldByCreditor))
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
	buffer = flat.AppendStringField(buffer, field.TransferEventRequestID, transfer.RequestID)
	buffer = flat.AppendStringField(buffer, field.TransferEventPayer, r.Names.GetName(transfer.Payer))
	buffer = flat.AppendStringField(buffer, field.TransferEventPayee, r.Names.GetName(transfer.Payee))
	buffer = flat.AppendIntField(buffer, field.TransferEventAmount, transfer.Amount)
	buffer = flat.AppendIntField(buffer, field.TransferEventPayerBalance, transfer.PayerBalance)
	buffer = flat.AppendIntField(buffer, field.TransferEventPayeeBalance, transfer.PayeeBalance)
	buffer = flat.AppendStringField(buffer, field.TransferEventObligationID, transfer.ObligationID)
	buffer = flat.AppendBoolField(buffer, field.TransferEventSetOff, transfer.SetOff)
	return flat.AppendBoolField(buffer, field.TransferEventIsReturn, transfer.IsReturn)
}

func (r *Renderer) appendAccount(buffer []byte, reader *Reader) []byte {
	var account Account
	reader.DecodeAccount(&account)
	buffer = flat.AppendIntField(buffer, field.AccountLedger, r.Ledger)
	buffer = flat.AppendStringField(buffer, field.AccountParticipant, r.Names.GetName(account.Number))
	buffer = flat.AppendIntField(buffer, field.AccountBalance, account.Balance)
	buffer = flat.AppendIntField(buffer, field.AccountReserved, account.Reserved)
	buffer = flat.AppendIntField(buffer, field.AccountEscrowed, account.Escrowed)
	buffer = flat.AppendBoolField(buffer, field.AccountSelfLocking, account.SelfLocking)
	buffer = flat.AppendBoolField(buffer, field.AccountSuspended, account.Suspended)
	buffer = flat.AppendIntField(buffer, field.AccountEscrowCap, account.EscrowCap)
	buffer = flat.AppendStringField(buffer, field.AccountSettings, account.Settings)
	buffer = flat.AppendBoolField(buffer, field.AccountIsProviderLimitSet, account.IsProviderLimitSet)
	if !account.HasLockRecord {
		return buffer
	}
	buffer, start := flat.StartField(buffer, field.AccountLockRecord)
	buffer = flat.AppendIntField(buffer, field.LockRecordMissCount, account.MissCount)
	buffer = flat.AppendIntField(buffer, field.LockRecordMissedAtMS, account.MissedAtMS)
	return flat.FinishSized(flat.AppendBoolField(buffer, field.LockRecordUnresponsive, account.Unresponsive), start)
}

func (r *Renderer) appendLegEvent(buffer []byte, timeMS int64) []byte {
	leg := &r.leg
	buffer, start := flat.StartField(buffer, field.LegEventTerms)
	buffer = flat.FinishSized(appendTerms(buffer, leg), start)
	buffer, start = flat.StartField(buffer, field.LegEventLeg)
	buffer = flat.FinishSized(r.appendLeg(buffer), start)
	buffer, start = flat.StartField(buffer, field.LegEventStatus)
	buffer = flat.FinishSized(appendLegStatus(buffer, leg, timeMS), start)
	buffer = flat.AppendIntField(buffer, field.LegEventPreviousState, leg.PreviousState)
	buffer = flat.AppendIntField(buffer, field.LegEventCause, leg.Cause)
	buffer = flat.AppendIntField(buffer, field.LegEventPayerBalance, leg.PayerBalance)
	buffer = flat.AppendIntField(buffer, field.LegEventPayerReserved, leg.PayerReserved)
	buffer = flat.AppendIntField(buffer, field.LegEventPayeeBalance, leg.PayeeBalance)
	if leg.IsCredited {
		buffer = flat.AppendIntField(buffer, field.LegEventCredited, leg.Terms.Amount)
	}
	for index := range leg.Allocations {
		paid := &leg.Allocations[index].Obligation
		buffer, start = flat.StartField(buffer, field.LegEventObligations)
		buffer = flat.AppendIntField(buffer, field.ObligationProgressAmount, paid.Amount)
		buffer = flat.AppendIntField(buffer, field.ObligationProgressPending, paid.Pending)
		buffer = flat.FinishSized(flat.AppendIntField(buffer, field.ObligationProgressSettled, paid.Settled), start)
	}
	if leg.State == pb.LegClaimed {
		buffer = flat.AppendStringField(buffer, field.LegEventSecret, aliasString(leg.Secret[:]))
	}
	return buffer
}

func appendTerms(buffer []byte, leg *Leg) []byte {
	terms := &leg.Terms
	buffer = flat.AppendStringField(buffer, field.SwapTermsHashlock, aliasString(terms.Hashlock[:]))
	buffer, start := flat.StartField(buffer, field.SwapTermsSubmissionID)
	buffer = flat.FinishSized(leg.Submission.appendText(buffer), start)
	buffer = flat.AppendIntField(buffer, field.SwapTermsAttempt, uint32(terms.Attempt))
	buffer = flat.AppendIntField(buffer, field.SwapTermsAmount, terms.Amount)
	// A ledger's number is below 128, so it is its own varint.
	buffer = flat.AppendStringField(buffer, field.SwapTermsLedgers, aliasString(terms.GetLedgers()))
	buffer = flat.AppendIntField(buffer, field.SwapTermsFirstTimeoutMS, terms.FirstTimeoutMS)
	buffer = flat.AppendIntField(buffer, field.SwapTermsStaggerMS, terms.StaggerMS)
	buffer = flat.AppendIntField(buffer, field.SwapTermsLeaseUntilMS, terms.LeaseUntilMS)
	buffer = flat.AppendBoolField(buffer, field.SwapTermsRefundGuard, terms.RefundGuard)
	return flat.AppendIntField(buffer, field.SwapTermsBusinessDate, terms.BusinessDate)
}

func (r *Renderer) appendLeg(buffer []byte) []byte {
	leg := &r.leg
	buffer = flat.AppendIntField(buffer, field.LegLedger, r.Ledger)
	buffer = flat.AppendStringField(buffer, field.LegPayer, r.Names.GetName(leg.Payer))
	buffer = flat.AppendStringField(buffer, field.LegPayee, r.Names.GetName(leg.Payee))
	for index := range leg.Allocations {
		allocation := &leg.Allocations[index]
		var start int
		buffer, start = flat.StartField(buffer, field.LegAllocations)
		if id := allocation.Obligation.ID; swap.IsPurposeID(id) {
			buffer = flat.AppendStringField(buffer, field.AllocationPurpose, swap.GetEncodedPurpose(id))
		} else {
			buffer = flat.AppendStringField(buffer, field.AllocationObligationID, id)
		}
		buffer = flat.FinishSized(flat.AppendIntField(buffer, field.AllocationAmount, allocation.Amount), start)
	}
	return flat.AppendBoolField(buffer, field.LegSetOff, leg.SetOff)
}

func appendLegStatus(buffer []byte, leg *Leg, timeMS int64) []byte {
	buffer = flat.AppendIntField(buffer, field.LegStatusLegIndex, uint32(leg.LegIndex))
	buffer = flat.AppendIntField(buffer, field.LegStatusState, leg.State)
	buffer = flat.AppendIntField(buffer, field.LegStatusReason, leg.Reason)
	buffer = flat.AppendBoolField(buffer, field.LegStatusAwaitsPayer, leg.AwaitsPayer)
	buffer = flat.AppendIntField(buffer, field.LegStatusLockedAtMS, leg.LockedAtMS)
	if !swap.IsOpen(leg.State) {
		buffer = flat.AppendIntField(buffer, field.LegStatusReleasedAtMS, timeMS)
	}
	if leg.AwaitedLedgers == 0 {
		return buffer
	}
	buffer, start := flat.StartField(buffer, field.LegStatusAwaitedLedgers)
	for rest := uint64(leg.AwaitedLedgers); rest != 0; rest &= rest - 1 {
		buffer = append(buffer, byte(bits.TrailingZeros64(rest)+1))
	}
	return flat.FinishSized(buffer, start)
}
