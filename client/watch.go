package client

import (
	"context"
	"errors"
	"io"
	"path"
	"strings"

	"connectrpc.com/connect"
)

// watchInterceptor makes the call after a watch that has ended with UNAVAILABLE use the next gateway.
type watchInterceptor struct{ transport *failoverTransport }

func (watchInterceptor) WrapUnary(call connect.UnaryFunc) connect.UnaryFunc { return call }

func (watchInterceptor) WrapStreamingHandler(handle connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return handle
}

func (i watchInterceptor) WrapStreamingClient(open connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		if !strings.HasPrefix(path.Base(spec.Procedure), "Watch") {
			return open(ctx, spec)
		}
		return &watchConnection{ctx, i.transport, i.transport.currentIndex.Load(), open(ctx, spec)}
	}
}

type watchConnection struct {
	ctx          context.Context
	transport    *failoverTransport
	gatewayIndex int64
	connect.StreamingClientConn
}

func (c *watchConnection) Receive(message any) error {
	err := c.StreamingClientConn.Receive(message)
	if err != nil && !errors.Is(err, io.EOF) && c.ctx.Err() == nil {
		c.transport.leaveIfUnavailable(c.gatewayIndex, classifyError(err))
	}
	return err
}
