package journal

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// This file appends the wire form of the messages in events.proto and types.proto. Each field number has
// its name in a comment. Filling the generated messages and encoding them costs four times as much.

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
	buffer = appendIntField(buffer, 1, r.Ledger)              // ledger
	buffer = appendIntField(buffer, 2, cursor)                // cursor
	buffer = appendIntField(buffer, 3, header.PreviousCursor) // previous_cursor
	buffer = appendIntField(buffer, 4, header.TimeMS)         // time_ms
	eventsStart := len(buffer)
	for reader.ReadRecord() {
		// An event of a leg, the usual kind, has a two-byte size.
		withTag, eventStart := startLongField(buffer, 5) // events
		if withEvent := r.AppendEvent(withTag, &reader); len(withEvent) > eventStart {
			buffer = finishLongField(withEvent, eventStart)
		}
	}
	if err := reader.GetError(); err != nil || len(buffer) == eventsStart {
		return buffer[:start], err
	}
	return appendIntField(buffer, 6, header.EscrowTotal), nil // escrow_total
}

// AppendEvent decodes the current record of reader, and appends its pb.LedgerEvent, or nothing if it has none.
func (r *Renderer) AppendEvent(buffer []byte, reader *Reader) []byte {
	event := appendIntField(buffer, 1, reader.TimeMS) // time_ms
	// The audit takes an event's last field for its kind.
	if reader.Actor.Subject != "" {
		event = appendActor(event, reader.Actor)
	}
	switch reader.Kind {
	case KindObligation:
		reader.DecodeObligation(&r.change)
		if r.change.Action == pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED {
			return buffer
		}
		event, start := startField(event, 2) // obligation
		return finishSized(r.appendObligationEvent(event, reader.TimeMS), start)
	case KindTransfer:
		event, start := startField(event, 3) // transfer
		return finishSized(r.appendTransferEvent(event, reader), start)
	case KindLeg:
		reader.DecodeLeg(&r.leg)
		reader.CompleteLeg(&r.leg)
		event, start := startLongField(event, 4) // leg
		return finishLongField(r.appendLegEvent(event, reader.TimeMS), start)
	case KindAccount:
		event, start := startField(event, 5) // account
		return finishSized(r.appendAccount(event, reader), start)
	case KindPaused:
		return append(event, 6<<3, flat.SelectFlag(reader.DecodePaused(), 1)) // paused
	default:
		return buffer
	}
}

func appendActor(buffer []byte, actor Actor) []byte {
	role, tokenID := actor.GetToken()
	buffer, start := startField(buffer, 7)                     // actor
	buffer = appendStringField(buffer, 1, actor.Subject)       // subject
	buffer = appendStringField(buffer, 2, tokenID)             // token_id
	return finishSized(appendIntField(buffer, 3, role), start) // role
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
	buffer = appendIntField(buffer, 1, change.Action) // action
	buffer, start := startField(buffer, 2)            // obligation
	buffer = finishSized(r.appendObligation(buffer, change.Debtor, change.Creditor, &change.Obligation, timeMS), start)
	buffer = appendStringField(buffer, 3, change.Operator) // operator
	return appendIntField(buffer, 4, change.Paid)          // paid
}

// appendObligation appends a pb.Obligation. timeMS is that of the record that has o.
func (r *Renderer) appendObligation(buffer []byte, debtor, creditor uint32, o *Obligation, timeMS int64) []byte {
	buffer = appendIntField(buffer, 1, r.Ledger)                     // ledger
	buffer = appendStringField(buffer, 2, r.Names.GetName(debtor))   // debtor
	buffer = appendStringField(buffer, 3, o.ID)                      // id
	buffer = appendStringField(buffer, 4, r.Names.GetName(creditor)) // creditor
	buffer = appendIntField(buffer, 5, o.Amount)                     // amount
	buffer = appendIntField(buffer, 6, o.Pending)                    // pending
	buffer = appendIntField(buffer, 7, o.Settled)                    // settled
	buffer = appendIntField(buffer, 8, o.GetState())                 // state
	buffer = appendBoolField(buffer, 9, o.CancelRequested)           // cancel_requested
	buffer = appendIntField(buffer, 10, o.PostedAmount)              // posted_amount
	buffer = appendIntField(buffer, 11, o.PostedAtMS)                // posted_at_ms
	if o.IsClosed {
		buffer = appendIntField(buffer, 12, timeMS) // closed_at_ms
	}
	buffer = appendIntField(buffer, 13, o.Sequence)                      // sequence
	buffer = appendIntField(buffer, 14, o.Cancelled)                     // cancelled
	buffer = appendStringField(buffer, 15, swap.FormatDate(o.ValueDate)) // value_date
	// The tag of a field number from 16 to 31 has a second byte, which is 1.
	appendLongField := func(field []byte) {
		if len(field) > 0 {
			buffer = append(append(buffer, field[0], 1), field[1:]...)
		}
	}
	var field [swap.MaxIDBytes]byte
	appendLongField(appendIntField(field[:0], 16, o.DueAtMS))           // due_at_ms
	appendLongField(appendStringField(field[:0], 17, o.Reference))      // reference
	appendLongField(appendStringField(field[:0], 18, o.CounterpartyID)) // counterparty_id
	appendLongField(appendBoolField(field[:0], 19, o.IsHeldByDebtor))   // held_by_debtor
	appendLongField(appendBoolField(field[:0], 20, o.IsHeldByCreditor)) // held_by_creditor
	return buffer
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
	buffer = appendStringField(buffer, 1, transfer.RequestID)              // request_id
	buffer = appendStringField(buffer, 2, r.Names.GetName(transfer.Payer)) // payer
	buffer = appendStringField(buffer, 3, r.Names.GetName(transfer.Payee)) // payee
	buffer = appendIntField(buffer, 4, transfer.Amount)                    // amount
	buffer = appendIntField(buffer, 5, transfer.PayerBalance)              // payer_balance
	buffer = appendIntField(buffer, 6, transfer.PayeeBalance)              // payee_balance
	buffer = appendStringField(buffer, 7, transfer.ObligationID)           // obligation_id
	return appendBoolField(buffer, 9, transfer.SetOff)                     // set_off
}

func (r *Renderer) appendAccount(buffer []byte, reader *Reader) []byte {
	var account Account
	reader.DecodeAccount(&account)
	buffer = appendIntField(buffer, 1, r.Ledger)                           // ledger
	buffer = appendStringField(buffer, 2, r.Names.GetName(account.Number)) // participant
	buffer = appendIntField(buffer, 3, account.Balance)                    // balance
	buffer = appendIntField(buffer, 4, account.Reserved)                   // reserved
	buffer = appendIntField(buffer, 5, account.Escrowed)                   // escrowed
	buffer = appendBoolField(buffer, 6, account.SelfLocking)               // self_locking
	buffer = appendBoolField(buffer, 7, account.Suspended)                 // suspended
	buffer = appendIntField(buffer, 8, account.EscrowCap)                  // escrow_cap
	if !account.HasLockRecord {
		return buffer
	}
	buffer, start := startField(buffer, 12)                                     // lock_record
	buffer = appendIntField(buffer, 1, account.MissCount)                       // miss_count
	buffer = appendIntField(buffer, 2, account.MissedAtMS)                      // missed_at_ms
	return finishSized(appendBoolField(buffer, 3, account.Unresponsive), start) // unresponsive
}

func (r *Renderer) appendLegEvent(buffer []byte, timeMS int64) []byte {
	leg := &r.leg
	buffer, start := startField(buffer, 1) // terms
	buffer = finishSized(appendTerms(buffer, leg), start)
	buffer, start = startField(buffer, 2) // leg
	buffer = finishSized(r.appendLeg(buffer), start)
	buffer, start = startField(buffer, 3) // status
	buffer = finishSized(appendLegStatus(buffer, leg, timeMS), start)
	buffer = appendIntField(buffer, 4, leg.PreviousState) // previous_state
	buffer = appendIntField(buffer, 5, leg.Cause)         // cause
	buffer = appendIntField(buffer, 6, leg.PayerBalance)  // payer_balance
	buffer = appendIntField(buffer, 7, leg.PayerReserved) // payer_reserved
	buffer = appendIntField(buffer, 8, leg.PayeeBalance)  // payee_balance
	if leg.IsCredited {
		buffer = appendIntField(buffer, 9, leg.Terms.Amount) // credited
	}
	for index := range leg.Allocations {
		paid := &leg.Allocations[index].Obligation
		buffer, start = startField(buffer, 10)                               // obligations
		buffer = appendIntField(buffer, 1, paid.Amount)                      // amount
		buffer = appendIntField(buffer, 2, paid.Pending)                     // pending
		buffer = finishSized(appendIntField(buffer, 3, paid.Settled), start) // settled
	}
	if leg.State == pb.LegClaimed {
		buffer = appendStringField(buffer, 11, aliasString(leg.Secret[:])) // secret
	}
	return buffer
}

func appendTerms(buffer []byte, leg *Leg) []byte {
	terms := &leg.Terms
	buffer = appendStringField(buffer, 1, aliasString(terms.Hashlock[:])) // hashlock
	buffer, start := startField(buffer, 2)                                // submission_id
	buffer = finishSized(leg.Submission.appendText(buffer), start)
	buffer = appendIntField(buffer, 3, uint32(terms.Attempt)) // attempt
	buffer = appendIntField(buffer, 4, terms.Amount)          // amount
	// A ledger's number is below 128, so it is its own varint.
	buffer = appendStringField(buffer, 5, aliasString(terms.GetLedgers())) // ledgers
	buffer = appendIntField(buffer, 6, terms.FirstTimeoutMS)               // first_timeout_ms
	buffer = appendIntField(buffer, 7, terms.StaggerMS)                    // stagger_ms
	buffer = appendIntField(buffer, 8, terms.LeaseUntilMS)                 // lease_until_ms
	buffer = appendBoolField(buffer, 9, terms.RefundGuard)                 // refund_guard
	return appendIntField(buffer, 10, terms.BusinessDate)                  // business_date
}

func (r *Renderer) appendLeg(buffer []byte) []byte {
	leg := &r.leg
	buffer = appendIntField(buffer, 1, r.Ledger)                      // ledger
	buffer = appendStringField(buffer, 2, r.Names.GetName(leg.Payer)) // payer
	buffer = appendStringField(buffer, 3, r.Names.GetName(leg.Payee)) // payee
	for index := range leg.Allocations {
		allocation := &leg.Allocations[index]
		var start int
		buffer, start = startField(buffer, 4)                                     // allocations
		buffer = appendStringField(buffer, 1, allocation.Obligation.ID)           // obligation_id
		buffer = finishSized(appendIntField(buffer, 2, allocation.Amount), start) // amount
	}
	return appendBoolField(buffer, 5, leg.SetOff) // set_off
}

func appendLegStatus(buffer []byte, leg *Leg, timeMS int64) []byte {
	buffer = appendIntField(buffer, 1, uint32(leg.LegIndex)) // leg_index
	buffer = appendIntField(buffer, 2, leg.State)            // state
	buffer = appendIntField(buffer, 3, leg.Reason)           // reason
	buffer = appendBoolField(buffer, 4, leg.AwaitsPayer)     // awaits_payer
	buffer = appendIntField(buffer, 5, leg.LockedAtMS)       // locked_at_ms
	if !swap.IsOpen(leg.State) {
		buffer = appendIntField(buffer, 6, timeMS) // released_at_ms
	}
	if leg.AwaitedLedgers == 0 {
		return buffer
	}
	buffer, start := startField(buffer, 7) // awaited_ledgers
	for rest := uint64(leg.AwaitedLedgers); rest != 0; rest &= rest - 1 {
		buffer = append(buffer, byte(bits.TrailingZeros64(rest)+1))
	}
	return finishSized(buffer, start)
}

// The following functions take field numbers below 16, whose tags are one byte.

func appendIntField[Integer ~int32 | ~int64 | ~uint32 | ~uint64](buffer []byte, field byte, value Integer) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, field<<3), uint64(value))
}

func appendBoolField(buffer []byte, field byte, value bool) []byte {
	if !value {
		return buffer
	}
	return append(buffer, field<<3, 1)
}

func appendStringField(buffer []byte, field byte, text string) []byte {
	if text == "" {
		return buffer
	}
	return appendString(append(buffer, field<<3|byte(protowire.BytesType)), text)
}

// startField begins a message, which finishSized ends.
func startField(buffer []byte, field byte) (extended []byte, start int) {
	return append(buffer, field<<3|byte(protowire.BytesType), 0), len(buffer) + 2
}

// startLongField is startField for a message whose size usually takes two bytes. finishLongField ends it.
func startLongField(buffer []byte, field byte) (extended []byte, start int) {
	return append(buffer, field<<3|byte(protowire.BytesType), 0, 0), len(buffer) + 3
}

func finishLongField(buffer []byte, start int) []byte {
	if size := len(buffer) - start; size >= 1<<7 && size < 1<<14 {
		buffer[start-2], buffer[start-1] = byte(size)|0x80, byte(size>>7)
		return buffer
	}
	return finishSized(append(buffer[:start-1], buffer[start:]...), start-1)
}
