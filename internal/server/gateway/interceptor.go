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
		start, method := time.Now(), path.Base(request.Spec().Procedure)
		if err := admitRequest(ctx, method); err != nil {
			return nil, i.finishCall(ctx, request.Spec().Procedure, err)
		}
		response, err := call(ctx, request)
		if refusal := admitResponse(ctx, method, err); refusal != nil {
			response, err = nil, refusal
		}
		i.metrics.observeDuration(request.Spec().Procedure, time.Since(start))
		return response, i.finishCall(ctx, request.Spec().Procedure, err)
	}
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
		i.metrics.openStreams.Inc()
		defer i.metrics.openStreams.Dec()
		procedure := connection.Spec().Procedure
		if !access.NeedsResponseCheck(path.Base(procedure)) {
			return i.finishCall(ctx, procedure, call(ctx, connection))
		}
		err := call(ctx, recheckedStream{StreamingHandlerConn: connection, ctx: ctx})
		if refusal := admitResponse(ctx, path.Base(procedure), err); err != nil && refusal != nil {
			err = refusal
		}
		return i.finishCall(ctx, procedure, err)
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
		err = access.ExplainInterruption(ctx, path.Base(procedure), err)
	}
	apiError, found := errors.AsType[*pb.Error](err)
	if !found {
		i.metrics.countInterruption(procedure)
		return err
	}
	i.metrics.countCall(procedure, apiError)
	return contract.EncodeError(apiError)
}
