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
		if tokenEnd := access.GetTokenEnd(ctx); tokenEnd != nil && access.IsReadOnly(method) {
			// A partial response would report the ledgers that RecheckReader has withheld as unreachable.
			response, err = nil, tokenEnd
		}
		i.metrics.observeDuration(request.Spec().Procedure, time.Since(start))
		return response, i.finishCall(ctx, request.Spec().Procedure, err)
	}
}

// admitRequest runs after the request has been read, during which its token may have ended.
func (i resultInterceptor) admitRequest(ctx context.Context, method string) *pb.Error {
	// RevokeToken passes the gate by itself, because it has a local effect even if the gate refuses it.
	if access.IsReadOnly(method) || method == "RevokeToken" {
		return access.GetTokenEnd(ctx)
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
