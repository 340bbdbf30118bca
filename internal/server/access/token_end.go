package access

import (
	"context"
	"errors"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ResponseGracePeriod is how long a call still waits for the verdicts of what it has sent after its token has ended. It
// covers a submit timeout at the usual commit delays.
const ResponseGracePeriod = 5 * time.Second

// GetTokenEnd returns the cause of ctx if that is its token's expiry, revocation or replaced key, and else nil.
func GetTokenEnd(ctx context.Context) *pb.Error {
	if cause, _ := errors.AsType[*pb.Error](context.Cause(ctx)); cause.GetCode() == apierror.Unauthenticated {
		return cause
	}
	return nil
}

// NewResponseGraceContext returns a context that ends with ctx, or ResponseGracePeriod later if the token has ended.
// A call sends nothing after ctx has ended, and waits for what it has sent until this one ends.
func NewResponseGraceContext(ctx context.Context) (context.Context, context.CancelFunc) {
	verdictCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		if GetTokenEnd(ctx) != nil {
			wait.SleepUnlessDone(verdictCtx, ResponseGracePeriod)
		}
		cancel()
	})
	return verdictCtx, func() { stop(); cancel() }
}

// ExplainInterruption returns the error of a call whose ctx has ended before its handler returned err. For a method
// that writes, only the handler knows whether nothing has applied, and so may return the token's end.
func ExplainInterruption(ctx context.Context, method string, err error) error {
	if IsReadOnly(method) {
		return context.Cause(ctx)
	}
	if _, isAnswer := errors.AsType[*pb.Error](err); isAnswer {
		return err
	}
	if tokenEnd := GetTokenEnd(ctx); tokenEnd != nil {
		return pb.NewError(apierror.Unavailable, "%s, and what the call has sent may have applied", tokenEnd.Message)
	}
	return context.Cause(ctx)
}
