package verify

import (
	"slices"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

type expectedRejection struct {
	promise Promise
	codes   []pb.ErrorCode
}

var expectedRejections = map[record.Label]expectedRejection{
	record.ConflictingWrite: {Idempotency, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_ID_CONFLICT}},
	record.WrongSecret:      {HashTimeLock, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_NOT_FOUND}},
	record.Forbidden: {
		AccessControl, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, pb.ErrorCode_ERROR_CODE_NOT_FOUND},
	},
	record.InvalidToken: {Tokens, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED}},
	record.InvalidInput: {InputValidation, []pb.ErrorCode{
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
		pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER,
		pb.ErrorCode_ERROR_CODE_SELF_DEBT, pb.ErrorCode_ERROR_CODE_CHAIN_NOT_CLOSED,
		pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT,
		pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
	}},
}

// checkRejection judges a call that must fail. One without a definite answer is no case.
func (v *verifier) checkRejection(entry *record.Entry) {
	if expected := expectedRejections[entry.Label]; entry.IsDefinite() {
		v.expectCondition(expected.promise, slices.Contains(expected.codes, entry.Error.GetCode()),
			"%s {%.300v} by %q at %s got {%.300v} error=%v, expected one of %v",
			entry.Method, entry.Request, entry.Caller, entry.End, entry.Response, entry.Error, expected.codes)
	}
}

// checkVisibility searches every nested message of a participant's reply for data of other participants.
func (v *verifier) checkVisibility(entry *record.Entry) {
	if entry.Response == nil {
		return
	}
	_ = protorange.Range(entry.Response.ProtoReflect(), func(path protopath.Values) error { // The callback never fails.
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			if isVisible, hasOwner := isVisibleTo(entry.Caller, message.Interface()); hasOwner {
				v.expectCondition(AccessControl, isVisible, "%s showed %s {%v}",
					entry.Method, entry.Caller, message.Interface())
			}
		}
		return nil
	})
}

func isVisibleTo(caller string, message any) (isVisible, hasOwner bool) {
	isParty := func(leg *pb.Leg) bool { return leg.Payer == caller || leg.Payee == caller }
	switch m := message.(type) {
	case *pb.Account:
		return m.Participant == caller, true
	case *pb.Statement:
		return m.Participant == caller, true
	case *pb.Obligation:
		return m.Debtor == caller || m.Creditor == caller, true
	case *pb.Leg:
		return isParty(m) || (m.Payer == "" && m.Payee == "" && len(m.Allocations) == 0), true
	case *pb.Cycle:
		return slices.ContainsFunc(m.Legs, isParty), true
	case *pb.TransferEvent:
		return (m.Payer == caller && m.PayeeBalance == 0) || (m.Payee == caller && m.PayerBalance == 0), true
	case *pb.LegEvent:
		return (m.Leg.Payer == caller && m.PayeeBalance == 0) ||
			(m.Leg.Payee == caller && m.PayerBalance == 0 && m.PayerReserved == 0), true
	}
	return false, false
}
