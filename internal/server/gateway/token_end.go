package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// verdictTimeout is how long a call still waits for the verdicts of what it has sent after its token has ended. It
// covers a submit timeout at the usual commit delays.
const verdictTimeout = 5 * time.Second

// getTokenEnd returns the cause of ctx if that is its token's expiry, revocation or replaced key, and else nil.
func getTokenEnd(ctx context.Context) *pb.Error {
	if cause, _ := errors.AsType[*pb.Error](context.Cause(ctx)); cause.GetCode() == codeUnauthenticated {
		return cause
	}
	return nil
}

// newVerdictContext returns a context that ends with ctx, or verdictTimeout later if the token has ended.
// A call sends nothing after ctx has ended, and waits for what it has sent until this one ends.
func newVerdictContext(ctx context.Context) (context.Context, context.CancelFunc) {
	verdictCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		if getTokenEnd(ctx) != nil {
			wait.SleepUnlessDone(verdictCtx, verdictTimeout)
		}
		cancel()
	})
	return verdictCtx, func() { stop(); cancel() }
}

// explainInterruption returns the error of a call whose ctx has ended before its handler returned err. For a method
// that writes, only the handler knows whether nothing has applied, and so may return the token's end.
func explainInterruption(ctx context.Context, method string, err error) error {
	if isReadOnly(method) {
		return context.Cause(ctx)
	}
	if _, isAnswer := errors.AsType[*pb.Error](err); isAnswer {
		return err
	}
	if tokenEnd := getTokenEnd(ctx); tokenEnd != nil {
		return pb.NewError(codeUnavailable, "%s, and what the call has sent may have applied", tokenEnd.Message)
	}
	return context.Cause(ctx)
}
