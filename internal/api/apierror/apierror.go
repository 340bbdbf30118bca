// Package apierror has short names for the error codes of the public API, and functions that combine and adapt errors.
package apierror

import (
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	BatchTooLarge    = pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE
	CursorExpired    = pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED
	IDConflict       = pb.ErrorCode_ERROR_CODE_ID_CONFLICT
	Internal         = pb.ErrorCode_ERROR_CODE_INTERNAL
	InvalidArgument  = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	NotFound         = pb.ErrorCode_ERROR_CODE_NOT_FOUND
	Overloaded       = pb.ErrorCode_ERROR_CODE_OVERLOADED
	PermissionDenied = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	RateLimited      = pb.ErrorCode_ERROR_CODE_RATE_LIMITED
	Unauthenticated  = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	Unavailable      = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
)

// AddItemContext returns err with the position of the batch item that caused it.
func AddItemContext(err *pb.Error, field string, index int) *pb.Error {
	return pb.NewError(err.Code, "%s[%d]: %s", field, index, err.Message)
}

// GetFirst returns the first of errs that is not nil.
func GetFirst(errs ...*pb.Error) *pb.Error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// EnsureRetryable turns a failure to get a write's verdict into UNAVAILABLE, unless it is retryable already.
func EnsureRetryable(err *pb.Error) *pb.Error {
	if err == nil || err.Retryable {
		return err
	}
	return pb.NewError(Unavailable, "%s", err.Message)
}

// FormatCode returns the code of err without its prefix, or "OK" for nil.
func FormatCode(err *pb.Error) string {
	if err == nil {
		return "OK"
	}
	return strings.TrimPrefix(err.Code.String(), "ERROR_CODE_")
}
