package fairshare

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"
)

// callerHeader has the suffix with which gRPC accepts any bytes.
const callerHeader = "cervane-caller-bin"

// WithCaller returns a context whose gRPC calls are made on behalf of caller.
func WithCaller(ctx context.Context, caller string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, callerHeader, caller)
}

// GetCaller returns the caller of WithCaller in a gRPC handler, or "" for a node's own call.
func GetCaller(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, callerHeader), "")
}
