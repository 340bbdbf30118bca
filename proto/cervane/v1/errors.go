package cervanev1

import (
	"fmt"
	"strings"
)

// NewError returns an Error whose Retryable field follows from code.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{
		Code:    code,
		Message: fmt.Sprintf(format, arguments...),
		Retryable: code == ErrorCode_ERROR_CODE_UNAVAILABLE ||
			code == ErrorCode_ERROR_CODE_OVERLOADED ||
			code == ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED ||
			code == ErrorCode_ERROR_CODE_RATE_LIMITED,
	}
}

// Error implements the error interface as "CODE: message".
func (e *Error) Error() string {
	return strings.TrimPrefix(e.GetCode().String(), "ERROR_CODE_") + ": " + e.GetMessage()
}
