package verify

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// requestKey is the scope of an obligation's ID or of a request_id.
type requestKey struct {
	ledger    uint32
	owner, id string
}

// writeFields is what the kinds of write have in common.
type writeFields struct {
	key          requestKey
	obligationID string
	counterparty string
	amount       int64
}

// writeAnswer is the first definite answer to an ID.
type writeAnswer struct {
	code          pb.ErrorCode
	originalCount int // Successful answers with duplicate = false.
}

func describeWrite(write *pb.Write) writeFields {
	switch kind := write.Kind.(type) {
	case *pb.Write_Post:
		w := kind.Post
		return writeFields{requestKey{w.Ledger, w.Debtor, w.Id}, w.Id, w.Creditor, w.Amount}
	case *pb.Write_Amend:
		w := kind.Amend
		return writeFields{requestKey{w.Ledger, w.Debtor, w.RequestId}, w.Id, "", w.Amount}
	case *pb.Write_Cancel:
		w := kind.Cancel
		return writeFields{requestKey{w.Ledger, w.Debtor, w.RequestId}, w.Id, "", 0}
	case *pb.Write_Transfer:
		w := kind.Transfer
		return writeFields{requestKey{w.Ledger, w.Payer, w.RequestId}, "", w.Payee, w.Amount}
	case *pb.Write_Deposit:
		w := kind.Deposit
		return writeFields{requestKey{w.Ledger, issuer, w.RequestId}, "", w.Participant, w.Amount}
	default:
		w := write.GetWithdraw()
		return writeFields{requestKey{w.GetLedger(), w.GetParticipant(), w.GetRequestId()}, "", issuer, w.GetAmount()}
	}
}

// markEffect marks the event that has exactly the fields of write as requested. It returns that event's cursor, or 0.
func (v *verifier) markEffect(write *pb.Write, fields writeFields) uint64 {
	ledger := v.getLedger(fields.key.ledger)
	if fields.obligationID == "" {
		transfer := ledger.transfers[fields.key]
		if transfer == nil || transfer.payee != fields.counterparty || transfer.amount != fields.amount {
			return 0
		}
		transfer.isRequested = true
		return transfer.cursor
	}
	obligation := ledger.obligations[requestKey{ledger.number, fields.key.owner, fields.obligationID}]
	var effect *change
	switch {
	case obligation == nil:
		return 0
	case write.GetCancel() != nil:
		effect = &obligation.cancellation
	case write.GetAmend() != nil && obligation.amendment.amount == fields.amount:
		effect = &obligation.amendment
	case write.GetPost() != nil && obligation.posting.amount == fields.amount &&
		obligation.creditor == fields.counterparty:
		effect = &obligation.posting
	default:
		return 0
	}
	effect.isRequested = true
	return effect.cursor
}

func (v *verifier) checkWrite(entry *record.Entry) {
	write := entry.Request.(*pb.Write)
	fields := describeWrite(write)
	effectCursor := v.markEffect(write, fields)
	if !entry.IsDefinite() {
		v.Coverage["writes: no definite answer"]++
		return
	}
	answer := v.answers[fields.key]
	if answer == nil {
		answer = &writeAnswer{code: entry.Error.GetCode()}
		v.answers[fields.key] = answer
	} else {
		v.expectCondition(Idempotency, answer.code == entry.Error.GetCode(), "write {%v} got %s, and then %v",
			write, answer.code, entry.Error)
	}
	if entry.Error != nil {
		v.Coverage["writes: "+entry.Error.Code.String()]++
		v.expectCondition(WriteDurability, effectCursor == 0,
			"write {%v} was rejected with %v, but applied at cursor=%d", write, entry.Error, effectCursor)
		return
	}
	v.Coverage["writes: acknowledged"]++
	result := entry.Response.(*pb.WriteResult)
	v.expectCondition(WriteDurability,
		effectCursor != 0 && (effectCursor == result.Cursor || (result.Duplicate && effectCursor < result.Cursor)),
		"write {%v} was acknowledged at %s with {%v}, but its event has cursor=%d",
		write, entry.End, result, effectCursor)
	if !result.Duplicate {
		answer.originalCount++
		v.expectCondition(Idempotency, answer.originalCount == 1, "write {%v} has %d results with duplicate=false",
			write, answer.originalCount)
	}
}

// checkRequestedEffects finds events without a permitted request. This is what shows that a forbidden, malformed or
// conflicting call changed nothing.
func (v *verifier) checkRequestedEffects() {
	for _, ledger := range v.ledgers {
		for key, transfer := range ledger.transfers {
			if v.isOfThisRun(key.owner) || v.isOfThisRun(transfer.payee) {
				v.expectCondition(RequestedEffects, transfer.isRequested,
					"no permitted call requested transfer %+v: %+v", key, *transfer)
			}
		}
		for key, obligation := range ledger.obligations {
			for _, effect := range []change{obligation.posting, obligation.amendment, obligation.cancellation} {
				if effect.cursor != 0 && v.isOfThisRun(key.owner) {
					v.expectCondition(RequestedEffects, effect.isRequested,
						"no permitted call requested %+v of obligation %+v", effect, key)
				}
			}
		}
	}
}
