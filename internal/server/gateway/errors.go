package gateway

import (
	"context"
	"errors"
	"path"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	codeBatchTooLarge    = pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE
	codeCursorExpired    = pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED
	codeIDConflict       = pb.ErrorCode_ERROR_CODE_ID_CONFLICT
	codeInternal         = pb.ErrorCode_ERROR_CODE_INTERNAL
	codeInvalidArgument  = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	codeNotFound         = pb.ErrorCode_ERROR_CODE_NOT_FOUND
	codeOverloaded       = pb.ErrorCode_ERROR_CODE_OVERLOADED
	codePermissionDenied = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	codeRateLimited      = pb.ErrorCode_ERROR_CODE_RATE_LIMITED
	codeUnauthenticated  = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	codeUnavailable      = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
)

// addItemContext returns err with the position of the batch item that caused it.
func addItemContext(err *pb.Error, field string, index int) *pb.Error {
	return pb.NewError(err.Code, "%s[%d]: %s", field, index, err.Message)
}

// getFirstError returns the first of errs that is not nil.
func getFirstError(errs ...*pb.Error) *pb.Error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// ensureRetryable turns a failure to get a write's verdict into UNAVAILABLE, unless it is retryable already.
func ensureRetryable(err *pb.Error) *pb.Error {
	if err == nil || err.Retryable {
		return err
	}
	return pb.NewError(codeUnavailable, "%s", err.Message)
}

// resultInterceptor admits each unary call, encodes the error of each call and counts the call.
type resultInterceptor struct {
	metrics *metrics
	tokens  *tokenRegistry
}

func (i resultInterceptor) WrapUnary(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		start, method := time.Now(), path.Base(request.Spec().Procedure)
		if err := i.admitRequest(ctx, method); err != nil {
			return nil, i.finishCall(ctx, request.Spec().Procedure, err)
		}
		response, err := call(ctx, request)
		if tokenEnd := getTokenEnd(ctx); tokenEnd != nil && isReadOnly(method) {
			// A partial response would report the ledgers that recheckReader has withheld as unreachable.
			response, err = nil, tokenEnd
		}
		i.metrics.observeDuration(request.Spec().Procedure, time.Since(start))
		return response, i.finishCall(ctx, request.Spec().Procedure, err)
	}
}

// admitRequest runs after the request has been read, during which its token may have ended.
func (i resultInterceptor) admitRequest(ctx context.Context, method string) *pb.Error {
	// RevokeToken passes the gate by itself, because it has a local effect even if the gate refuses it.
	if isReadOnly(method) || method == "RevokeToken" {
		return getTokenEnd(ctx)
	}
	return (&revocationGate{tokens: i.tokens}).admitWrites(ctx)
}

func (i resultInterceptor) WrapStreamingHandler(call connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		i.metrics.openStreams.Inc()
		defer i.metrics.openStreams.Dec()
		return i.finishCall(ctx, connection.Spec().Procedure, call(ctx, connection))
	}
}

func (resultInterceptor) WrapStreamingClient(call connect.StreamingClientFunc) connect.StreamingClientFunc {
	return call
}

func (i resultInterceptor) finishCall(ctx context.Context, procedure string, err error) error {
	if err == nil {
		i.metrics.countCall(procedure, nil)
		return nil
	}
	if ctx.Err() != nil {
		// The cause is the token's end, the gateway's shutdown or the client's own doing.
		err = explainInterruption(ctx, path.Base(procedure), err)
	}
	apiError, found := errors.AsType[*pb.Error](err)
	if !found {
		i.metrics.countInterruption(procedure)
		return err
	}
	i.metrics.countCall(procedure, apiError)
	return contract.EncodeError(apiError)
}
