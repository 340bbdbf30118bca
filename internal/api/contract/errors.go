package contract

import (
	"errors"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Response metadata that repeats an Error's fields for clients, such as curl,
// that do not decode error details.
const (
	ErrorCodeHeader = "Cervane-Error-Code"
	RetryableHeader = "Cervane-Retryable"
)

// statusCodes maps an ErrorCode to its RPC status. The others are InvalidArgument.
var statusCodes = map[pb.ErrorCode]connect.Code{
	pb.ErrorCode_ERROR_CODE_ID_CONFLICT:        connect.CodeAlreadyExists,
	pb.ErrorCode_ERROR_CODE_NOT_FOUND:          connect.CodeNotFound,
	pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS: connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED:  connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_LIMIT_REACHED:      connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_DISPUTED:           connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_CONFIRMED:          connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_TERMS_MISMATCH:     connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED:   connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_SUSPENDED:          connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED: connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING:   connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_ALREADY_DECIDED:    connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_EXPIRED:            connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE:  connect.CodeFailedPrecondition,
	pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED:    connect.CodeUnauthenticated,
	pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED:  connect.CodePermissionDenied,
	pb.ErrorCode_ERROR_CODE_RATE_LIMITED:       connect.CodeResourceExhausted,
	pb.ErrorCode_ERROR_CODE_OVERLOADED:         connect.CodeResourceExhausted,
	pb.ErrorCode_ERROR_CODE_UNAVAILABLE:        connect.CodeUnavailable,
	pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED:     connect.CodeOutOfRange,
	pb.ErrorCode_ERROR_CODE_INTERNAL:           connect.CodeInternal,
}

// EncodeError returns the RPC error that carries apiError.
func EncodeError(apiError *pb.Error) *connect.Error {
	code, found := statusCodes[apiError.Code]
	if !found {
		code = connect.CodeInvalidArgument
	}
	// A message may quote a client's bytes, and the detail must be valid UTF-8.
	message := strings.ToValidUTF8(apiError.Message, "\uFFFD")
	encoded := connect.NewError(code, errors.New(message))
	described := proto.CloneOf(apiError)
	described.Message = message
	if detail, err := connect.NewErrorDetail(described); err == nil {
		encoded.AddDetail(detail)
	}
	encoded.Meta().Set(ErrorCodeHeader, apiError.Code.String())
	if apiError.Retryable {
		encoded.Meta().Set(RetryableHeader, "true")
	}
	return encoded
}

// DecodeError returns the Error that err is or carries. An error without one
// comes from the RPC layer: either it refused the message, or no answer arrived.
// A proxy can send any status for a write that has applied, so such an error never gets the code of a verdict.
func DecodeError(err error) *pb.Error {
	if apiError, found := errors.AsType[*pb.Error](err); found {
		return apiError
	}
	code := pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	if rpcError, found := errors.AsType[*connect.Error](err); found && connect.IsWireError(err) {
		for _, detail := range rpcError.Details() {
			value, _ := detail.Value() // A detail of an unknown type is not an Error.
			if apiError, found := value.(*pb.Error); found {
				return apiError
			}
		}
		switch rpcError.Code() {
		case connect.CodeResourceExhausted:
			// Connect and gRPC use these words for an oversized message. A proxy's rate limit has the same status.
			if strings.Contains(rpcError.Message(), "larger than") {
				code = pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE
			}
		case connect.CodeInvalidArgument, connect.CodeUnimplemented:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL,
				"%v (an RPC status without a gateway's error code)", err)
		}
	}
	return pb.NewError(code, "%v", err)
}
