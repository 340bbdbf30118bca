package client

import (
	"regexp"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// storedUnknownLedger matches the UNKNOWN_LEDGER of a retired ledger, and its repetition. A ledger's stored results never
// change their wording.
var storedUnknownLedger = regexp.MustCompile(`ledger=\d+ is retired|was rejected with UNKNOWN_LEDGER`)

// isUncertain reports whether the attempt that ended with err may have applied.
func isUncertain(err *pb.Error) bool {
	return err.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || err.GetCode() == pb.ErrorCode_ERROR_CODE_INTERNAL
}

// hasExpiredWithin reports whether err refuses a token that was valid at the start of an attempt with duration. A proxy may
// then have resent a write that had applied.
func hasExpiredWithin(err *pb.Error, duration time.Duration) bool {
	return err.ExpiredForMs > 0 && err.ExpiredForMs <= duration.Milliseconds()+1
}

// IsVerdict reports whether a write that ended with err, or nil, would get the same answer at every attempt.
// Any other error describes one attempt alone.
func IsVerdict(err *pb.Error) bool {
	switch err.GetCode() {
	case pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, pb.ErrorCode_ERROR_CODE_INTERNAL, pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING,
		// Gateways differ in the size of a response.
		pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE:
		return false
	case pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER:
		// Gateways differ in their own refusal while a ledger is added.
		return storedUnknownLedger.MatchString(err.Message)
	}
	return !err.GetRetryable()
}

// keepUncertainty returns what to report for a write whose last attempt ended with err, or nil,
// after an earlier attempt that may have applied.
func keepUncertainty(err *pb.Error) *pb.Error {
	// A write that awaits its approval has not applied, whichever attempt stored it.
	if IsVerdict(err) || err.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || err.Code == pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING {
		return err
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"an attempt without an answer may have applied, and the last attempt failed with %v", err)
}

// markResent adjusts a response or an item's result that follows an attempt which may have applied.
func markResent(message any) {
	switch result := message.(type) {
	case *pb.WriteResult:
		result.Error, result.Resent = keepUncertainty(result.Error), result.Duplicate
	case *pb.SubmitResult:
		result.Error, result.Resent = keepUncertainty(result.Error), result.Duplicate
	case *EncodedSubmitResult:
		markResent(&result.SubmitResult)
	case *pb.WriteBatchResponse:
		for _, item := range result.Results {
			markResent(item)
		}
	case *pb.SubmitCyclesResponse:
		for _, item := range result.Results {
			markResent(item)
		}
	case *pb.AddMembersResponse:
		for _, rejection := range result.Rejections {
			rejection.Error = keepUncertainty(rejection.Error)
		}
	case *pb.ConfigureParticipantResponse:
		result.Resent = len(result.DuplicateLedgers) > 0
	case *pb.Cycle:
		result.Resent = result.Duplicate
	case *pb.PauseLedgerResponse:
		result.Resent = result.Duplicate
	case *pb.RemoveMemberResponse:
		result.Resent = result.Duplicate
	case *pb.RevokeTokenResponse:
		result.Resent = result.Duplicate
	case *pb.SetCloseScheduleResponse:
		result.Resent = result.Duplicate
	}
}
