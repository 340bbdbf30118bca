package httpio

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A client other than an operator must accept responseChunkBytes of a response
	// within responseStallTimeout. Otherwise it could retain memory indefinitely.
	responseStallTimeout = 30 * time.Second
	responseChunkBytes   = 64 << 10
)

// stallDetectingWriter cancels a call whose client has stopped reading.
type stallDetectingWriter struct {
	http.ResponseWriter
	timeout time.Duration
	// timer runs only during a write.
	timer *time.Timer
}

// detectResponseStall returns a context that ends when a write to the returned writer blocks for timeout.
func detectResponseStall(
	ctx context.Context,
	writer http.ResponseWriter,
	timeout time.Duration,
) (context.Context, http.ResponseWriter) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() {
		cancel(pb.NewError(apierror.Unavailable, "the client has not read the response for %s", timeout))
	})
	timer.Stop()
	return ctx, &stallDetectingWriter{ResponseWriter: writer, timeout: timeout, timer: timer}
}

func (w *stallDetectingWriter) Write(data []byte) (count int, err error) {
	defer w.timer.Stop()
	for chunk := range slices.Chunk(data, responseChunkBytes) {
		w.timer.Reset(w.timeout)
		written, err := w.ResponseWriter.Write(chunk)
		count += written
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

func (w *stallDetectingWriter) Flush() {
	defer w.timer.Stop()
	w.timer.Reset(w.timeout)
	// The next Write reports a failure.
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}

// LimitAnonymousResponse bounds the duration of a call that needs no token.
func LimitAnonymousResponse(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// It fails only if the connection is closed.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(responseStallTimeout))
		handler.ServeHTTP(writer, request)
	})
}
