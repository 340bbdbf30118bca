// Package pb holds the messages of format 1.
package pb

import "fmt"

// NewError returns an Error whose Retryable field follows from code.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	isRetryable := code == ErrorCode_ERROR_CODE_UNAVAILABLE || code == ErrorCode_ERROR_CODE_OVERLOADED
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), Retryable: isRetryable}
}

// Error implements the error interface.
func (e *Error) Error() string {
	return e.GetMessage()
}

// IsFinal reports whether the status is an outcome.
func (s CycleStatus) IsFinal() bool {
	return s >= CycleStatus_CYCLE_STATUS_SETTLED
}
