package replica

import (
	"errors"
	"fmt"
	"syscall"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	// ErrOverloaded reports a command that was refused because a queue is full.
	// It has no effect.
	ErrOverloaded = core.ErrOverloaded
	// ErrUnavailable reports that no answer arrived. A command may or may not
	// have taken effect.
	ErrUnavailable = errors.New("group is unavailable")
	// ErrTooLarge reports a payload above MaxPayloadBytes. It has no effect.
	ErrTooLarge = errors.New("payload is too large")
)

func checkPayloadSize(payload []byte) error {
	if len(payload) > MaxPayloadBytes {
		return fmt.Errorf("%w: %d bytes, expected at most %d", ErrTooLarge, len(payload), MaxPayloadBytes)
	}
	return nil
}

// encodeError turns the error of an RPC handler into a gRPC status.
func encodeError(err error) error {
	var rejection *pb.Error
	// A failed system call may succeed later or on another member. gRPC would give it the permanent code Unknown.
	_, isSystemError := errors.AsType[syscall.Errno](err)
	switch {
	case errors.Is(err, core.ErrNotLeader), errors.Is(err, core.ErrOverloaded), errors.Is(err, storage.ErrCorrupt),
		isSystemError:
		return status.Error(codes.Unavailable, err.Error())
	case errors.Is(err, machine.ErrCursorExpired):
		return status.Error(codes.OutOfRange, err.Error())
	case errors.As(err, &rejection):
		detailed, detailErr := status.New(codes.FailedPrecondition, err.Error()).WithDetails(rejection)
		if detailErr == nil {
			return detailed.Err()
		}
	}
	return err
}

// cursorError is a member's own description of a machine.ErrCursorExpired.
type cursorError string

func (e cursorError) Error() string { return string(e) }
func (e cursorError) Unwrap() error { return machine.ErrCursorExpired }

// getPermanentError decodes a failure that another attempt would repeat. For any
// other failure it returns nil.
func getPermanentError(err error) error {
	decoded := status.Convert(err)
	for _, detail := range decoded.Details() {
		if rejection, ok := detail.(*pb.Error); ok {
			return rejection
		}
	}
	switch decoded.Code() {
	case codes.OutOfRange:
		return cursorError(decoded.Message())
	case codes.PermissionDenied, codes.Unauthenticated, codes.InvalidArgument, codes.Unknown, codes.ResourceExhausted:
		return err
	default:
		return nil
	}
}
