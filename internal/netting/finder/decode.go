package finder

import (
	"errors"
	"fmt"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// This file reads the fields that the finder needs straight from the wire form
// of the messages in events.proto, ledger.proto and types.proto; each case names
// its field. The generated decoder allocates a dozen objects for each event,
// which cost as much as applying it.

// maxOpenStateEventCount splits a ledger's open state into inputs of about a millisecond.
const maxOpenStateEventCount = 1024

// DecodeEvents decodes a record of a ledger's event stream: a LedgerEventBatch,
// or nothing for a heartbeat. The result aliases record, which must not change.
// It may be called from any goroutine.
func DecodeEvents(ledgerID uint32, cursor uint64, record []byte) (*Input, error) {
	input := newInput(ledgerID, cursor)
	var err error
	for fields := (fieldReader{rest: record, err: &err}); fields.readField(); {
		if fields.number == 5 { // events
			input.decodeEvent(fields.getMessage())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("decode the events of ledger %d at cursor=%d: %w", ledgerID, cursor, err)
	}
	return input, nil
}

// DecodeOpenState passes a ledger's answer to an OpenStateQuery to visit, as a
// series of inputs that alias encoded. It returns the cursor after which the
// ledger's events follow. It may be called from any goroutine.
func DecodeOpenState(ledgerID uint32, encoded []byte, visit func(*Input)) (cursor uint64, err error) {
	input, isPaused := newInput(ledgerID, 0), false
	var timeMS int64
	// The ledger's time follows its accounts.
	var lockRecords []encodedLockRecord
	for fields := (fieldReader{rest: encoded, err: &err}); fields.readField(); {
		switch fields.number {
		case 1: // error
			rejection := &pb.Error{}
			err = errors.Join(rejection, rejection.UnmarshalVT(fields.bytes))
		case 2: // time_ms
			timeMS = fields.integer
		case 3: // cursor
			cursor = uint64(fields.integer)
		case 5: // status
			isPaused = fields.findField(4).integer != 0 // paused
		case 6: // accounts
			if record := input.decodeAccount(fields.getMessage()); record.isPresent {
				lockRecords = append(lockRecords, record)
			}
		case 7: // obligations
			input.decodeObligation(kindBacklog, fields.getMessage())
		}
		if len(input.events) == maxOpenStateEventCount {
			visit(input)
			input = newInput(ledgerID, 0)
		}
	}
	for _, record := range lockRecords {
		input.decodeLockRecord(record, timeMS, true)
	}
	if err != nil {
		return 0, fmt.Errorf("decode the open state of ledger %d: %w", ledgerID, err)
	}
	input.cursor = cursor
	input.addEvent(event{kind: kindPause, isPaused: isPaused})
	input.addEvent(event{kind: kindLoaded})
	visit(input)
	return cursor, nil
}

func (in *Input) decodeEvent(fields fieldReader) {
	var timeMS int64
	var lockRecord encodedLockRecord
	for fields.readField() {
		switch fields.number {
		case 1: // time_ms
			timeMS = fields.integer
		case 2: // obligation
			obligation := fields.findField(2)
			in.decodeObligation(kindObligation, obligation.getMessage())
		case 3: // transfer
			in.decodeTransfer(fields.getMessage())
		case 4: // leg
			in.decodeLeg(fields.getMessage())
		case 5: // account
			lockRecord = in.decodeAccount(fields.getMessage())
		case 6: // paused
			in.addEvent(event{kind: kindPause, isPaused: fields.integer != 0})
		}
	}
	if lockRecord.isPresent {
		in.decodeLockRecord(lockRecord, timeMS, false)
	}
}

func (in *Input) decodeObligation(kind eventKind, fields fieldReader) {
	decoded, state := event{kind: kind}, obligationState{}
	for fields.readField() {
		switch fields.number {
		case 2: // debtor
			decoded.payer.text = fields.getString()
		case 3: // id
			state.id.text = fields.getString()
		case 4: // creditor
			decoded.payee.text = fields.getString()
		case 5: // amount
			state.amount = fields.integer
		case 6: // pending
			state.pending = fields.integer
		case 7: // settled
			state.settled = fields.integer
		case 13: // sequence
			decoded.sequence = uint64(fields.integer)
		}
	}
	in.addObligationEvent(decoded, state)
}

func (in *Input) decodeTransfer(fields fieldReader) {
	payer, payee := event{kind: kindWithdrawal}, event{kind: kindDeposit}
	for fields.readField() {
		switch fields.number {
		case 2: // payer
			payer.payer.text = fields.getString()
		case 3: // payee
			payee.payer.text = fields.getString()
		case 5: // payer_balance
			payer.balance = fields.integer
		case 6: // payee_balance
			payee.balance = fields.integer
		}
	}
	in.addEvent(payer)
	in.addEvent(payee)
}

// encodedLockRecord is an account's lock_record, whose meaning depends on the ledger's time.
type encodedLockRecord struct {
	isPresent   bool
	participant string
	fields      fieldReader
}

func (in *Input) decodeLockRecord(record encodedLockRecord, timeMS int64, isLoaded bool) {
	report := &lockReport{isLoaded: isLoaded}
	for fields := record.fields; fields.readField(); {
		switch fields.number {
		case 1: // miss_count
			report.missCount = uint32(fields.integer)
		case 2: // missed_at_ms
			report.missAgeMS = timeMS - fields.integer
		case 3: // unresponsive
			report.isUnresponsive = fields.integer != 0
		}
	}
	in.addEvent(event{kind: kindLockRecord, payer: key{text: record.participant}, lockReport: report})
}

func (in *Input) decodeAccount(fields fieldReader) (lockRecord encodedLockRecord) {
	decoded := event{kind: kindAccount}
	for fields.readField() {
		switch fields.number {
		case 2: // participant
			decoded.payer.text = fields.getString()
		case 3: // balance
			decoded.balance = fields.integer
		case 4: // reserved
			decoded.reserved = fields.integer
		case 5: // escrowed
			decoded.escrowed = fields.integer
		case 6: // self_locking
			decoded.isSelfLocking = fields.integer != 0
		case 7: // suspended
			decoded.isSuspended = fields.integer != 0
		case 8: // escrow_cap
			decoded.escrowCap = fields.integer
		case 12: // lock_record
			lockRecord = encodedLockRecord{isPresent: true, fields: fields.getMessage()}
		}
	}
	in.addEvent(decoded)
	lockRecord.participant = decoded.payer.text
	return lockRecord
}

func (in *Input) decodeLeg(fields fieldReader) {
	decoded := event{kind: kindLeg}
	// Allocations and their progress are parallel lists, which fill the same elements.
	firstIndex := len(in.obligations)
	allocationIndex, progressIndex := firstIndex, firstIndex
	var cash int64
	var isSetOff, wasLocked bool
	for fields.readField() {
		switch fields.number {
		case 1: // terms
			submissionID := fields.findField(2)
			decoded.submissionID, cash = submissionID.getString(), fields.findField(4).integer // amount
		case 2: // leg
			for leg := fields.getMessage(); leg.readField(); {
				switch leg.number {
				case 2: // payer
					decoded.payer.text = leg.getString()
				case 3: // payee
					decoded.payee.text = leg.getString()
				case 4: // allocations
					obligationID := leg.findField(1)
					in.extendObligations(&allocationIndex).id = newKey(obligationID.getString())
				case 5: // set_off
					isSetOff = leg.integer != 0
				}
			}
		case 3: // status
			decoded.state = pb.LegState(fields.findField(2).integer) // state
		case 4: // previous_state
			wasLocked = pb.LegState(fields.integer) == pb.LegState_LEG_STATE_LOCKED
		case 6: // payer_balance
			decoded.balance = fields.integer
		case 7: // payer_reserved
			decoded.reserved = fields.integer
		case 8: // payee_balance
			decoded.payeeBalance = fields.integer
		case 9: // credited
			decoded.isCredited = fields.integer > 0
		case 10: // obligations
			in.extendObligations(&progressIndex).decodeProgress(fields.getMessage())
		}
	}
	if isLocked := decoded.state == pb.LegState_LEG_STATE_LOCKED; isLocked != wasLocked && !isSetOff {
		if decoded.escrowed = cash; wasLocked {
			decoded.escrowed = -cash
		}
	}
	decoded.obligations = in.obligations[firstIndex:]
	in.addEvent(decoded)
}

// extendObligations returns the element at *index, appending it if it is new, and advances *index.
func (in *Input) extendObligations(index *int) *obligationState {
	if *index++; *index > len(in.obligations) {
		in.obligations = append(in.obligations, obligationState{})
	}
	return &in.obligations[*index-1]
}

func (s *obligationState) decodeProgress(fields fieldReader) {
	for fields.readField() {
		switch fields.number {
		case 1: // amount
			s.amount = fields.integer
		case 2: // pending
			s.pending = fields.integer
		case 3: // settled
			s.settled = fields.integer
		}
	}
}
