// Package pb holds the messages of format 1.
package pb

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Encode returns the wire form of message. No message has a required field or a
// validated string, so an error is a programming fault.
func Encode(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

// AppendField encodes message at the end of buffer as one element of a repeated field, and also returns its encoding.
func AppendField(buffer []byte, field protowire.Number, message proto.Message) (extended, encoded []byte) {
	encoded = Encode(message)
	return protowire.AppendBytes(protowire.AppendTag(buffer, field, protowire.BytesType), encoded), encoded
}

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
