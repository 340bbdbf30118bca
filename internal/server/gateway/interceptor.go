package gateway

import (
	"context"
	"errors"
	"path"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// resultInterceptor checks the token again before a unary call writes and after any call has read. It also encodes the
// error of each call, and counts the call.
type resultInterceptor struct{ metrics *metrics }

func (i resultInterceptor) WrapUnary(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		var response connect.AnyResponse
		err := i.runUnaryCall(ctx, path.Base(request.Spec().Procedure), func() (err error) {
			response, err = call(ctx, request)
			return err
		})
		if err != nil {
			return nil, encodeAPIError(err)
		}
		return response, nil
	}
}

// runUnaryCall returns nil if the caller may get the response that handle has produced.
func (i resultInterceptor) runUnaryCall(ctx context.Context, method string, handle func() error) error {
	start := time.Now()
	if err := admitRequest(ctx, method); err != nil {
		return i.finishCall(ctx, method, err)
	}
	err := handle()
	if refusal := admitResponse(ctx, method, err); refusal != nil {
		err = refusal
	}
	i.metrics.observeDuration(method, time.Since(start))
	return i.finishCall(ctx, method, err)
}

// admitRequest runs after the request has been read, during which its token may have ended.
func admitRequest(ctx context.Context, method string) *pb.Error {
	// RevokeToken calls AdmitWrites by itself, because it has a local effect even if that fails.
	if access.IsReadOnly(method) || method == "RevokeToken" {
		return access.GetTokenEnd(ctx)
	}
	return access.GetCaller(ctx).Session.AdmitWrites(ctx)
}

// admitResponse returns nil if the caller may get what the handler of method has returned with handlerError.
func admitResponse(ctx context.Context, method string, handlerError error) *pb.Error {
	// An error such as NOT_FOUND is data too.
	if apiError, _ := errors.AsType[*pb.Error](handlerError); access.NeedsResponseCheck(method) && !apiError.GetRetryable() {
		return access.GetCaller(ctx).Session.RecheckResponse(ctx)
	}
	if access.IsReadOnly(method) {
		// A partial response would report the ledgers whose answers were withheld as unreachable.
		return access.GetTokenEnd(ctx)
	}
	return nil
}

// recheckedStream passes each message through RecheckResponse.
type recheckedStream struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (s recheckedStream) Send(message any) error {
	if err := access.GetCaller(s.ctx).Session.RecheckResponse(s.ctx); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}

func (i resultInterceptor) WrapStreamingHandler(call connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return encodeAPIError(i.runStream(ctx, connection, call))
	}
}

func (i resultInterceptor) runStream(
	ctx context.Context, connection connect.StreamingHandlerConn, handle connect.StreamingHandlerFunc,
) error {
	i.metrics.openStreams.Inc()
	defer i.metrics.openStreams.Dec()
	method := path.Base(connection.Spec().Procedure)
	if !access.NeedsResponseCheck(method) {
		return i.finishCall(ctx, method, handle(ctx, connection))
	}
	err := handle(ctx, recheckedStream{StreamingHandlerConn: connection, ctx: ctx})
	if refusal := admitResponse(ctx, method, err); err != nil && refusal != nil {
		err = refusal
	}
	return i.finishCall(ctx, method, err)
}

func (resultInterceptor) WrapStreamingClient(call connect.StreamingClientFunc) connect.StreamingClientFunc {
	return call
}

// finishCall counts a call whose handler has returned err, and returns the error for its client.
func (i resultInterceptor) finishCall(ctx context.Context, method string, err error) error {
	if err == nil {
		i.metrics.countCall(method, nil)
		return nil
	}
	if ctx.Err() != nil {
		// The cause is the token's end, the gateway's shutdown or the client's own doing.
		err = access.ExplainInterruption(ctx, method, err)
	}
	apiError, found := errors.AsType[*pb.Error](err)
	if !found {
		i.metrics.countInterruption(method)
		return err
	}
	i.metrics.countCall(method, apiError)
	return apiError
}

// encodeAPIError returns err unchanged unless it is a *pb.Error.
func encodeAPIError(err error) error {
	if apiError, found := errors.AsType[*pb.Error](err); found {
		return contract.EncodeError(apiError)
	}
	return err
}
