package httpio

import (
	"context"
	"errors"
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ShutdownTimeout is the time that calls get to report the shutdown to their clients.
const ShutdownTimeout = 2 * time.Second

// interruptibleBody reports why the gateway has ended a call whose request is still arriving. Connect answers a
// failed read by itself, before any interceptor runs.
type interruptibleBody struct {
	io.ReadCloser
	ctx context.Context
	// header is that of the response in HTTP/1, and else nil.
	header http.Header
	// isEnded is set by the end of the body or by its interruption, whichever comes first.
	isEnded atomic.Bool
	// hasReachedEOF is only used by Read.
	hasReachedEOF bool
}

func newInterruptibleBody(ctx context.Context, writer http.ResponseWriter, request *http.Request) *interruptibleBody {
	body := &interruptibleBody{ReadCloser: request.Body, ctx: ctx, hasReachedEOF: request.Body == http.NoBody}
	body.isEnded.Store(body.hasReachedEOF)
	if request.ProtoMajor == 1 {
		body.header = writer.Header()
	}
	return body
}

func (b *interruptibleBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	switch {
	case errors.Is(err, io.EOF) && !b.hasReachedEOF:
		b.hasReachedEOF = true
		if wasInterrupted := b.isEnded.Swap(true); wasInterrupted && b.header != nil {
			b.header.Set("Connection", "close")
		}
	case err != nil && !errors.Is(err, io.EOF):
		if cause, isEndedByGateway := errors.AsType[*pb.Error](context.Cause(b.ctx)); isEndedByGateway {
			err = contract.EncodeError(cause)
		}
	}
	return count, err
}

// interruptIOWhenDone unblocks a handler that waits for its client when the
// gateway ends the call. The result must be called before the handler returns.
func interruptIOWhenDone(body *interruptibleBody, writer http.ResponseWriter, method string) (stop func()) {
	ctx, done := body.ctx, make(chan struct{})
	unregister := context.AfterFunc(ctx, func() {
		defer close(done)
		if _, isEndedByGateway := errors.AsType[*pb.Error](context.Cause(ctx)); isEndedByGateway {
			controller, timeout := http.NewResponseController(writer), ShutdownTimeout
			if access.GetTokenEnd(ctx) != nil && !access.IsReadOnly(method) {
				timeout += access.ResponseGracePeriod
			}
			// After the body, net/http takes a failed read in HTTP/1 for the end of the connection's context, and
			// cancels every later call on it. Both calls fail only if the connection is closed, which unblocks too.
			if isComplete := body.isEnded.Swap(true); !isComplete {
				_ = controller.SetReadDeadline(time.Now())
			}
			_ = controller.SetWriteDeadline(time.Now().Add(timeout))
		}
	})
	return func() {
		if !unregister() {
			<-done
		}
	}
}

// ServeInterruptibly serves request so that the end of its context unblocks service's reads and writes. With
// detectsStall, a client that stops reading the response ends that context.
func ServeInterruptibly(service http.Handler, writer http.ResponseWriter, request *http.Request, detectsStall bool) {
	ctx, responseWriter := request.Context(), writer
	if detectsStall {
		ctx, responseWriter = detectResponseStall(ctx, writer, ResponseStallTimeout)
	}
	body := newInterruptibleBody(ctx, writer, request)
	defer interruptIOWhenDone(body, writer, path.Base(request.URL.Path))()
	request = request.WithContext(ctx)
	request.Body = body
	service.ServeHTTP(responseWriter, request)
}
