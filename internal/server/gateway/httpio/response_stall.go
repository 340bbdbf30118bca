package httpio

import (
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A client other than an operator must accept responseChunkBytes of a response
	// within ResponseStallTimeout. Otherwise it could retain memory indefinitely.
	ResponseStallTimeout = 30 * time.Second
	responseChunkBytes   = 64 << 10
)

// stallDetectingWriter reports a client that has stopped reading.
type stallDetectingWriter struct {
	http.ResponseWriter
	timeout time.Duration

	mutex sync.Mutex
	// writeStartedAt is zero, and timer is stopped, between writes.
	writeStartedAt time.Time
	timer          *time.Timer
}

// newStallDetectingWriter calls onStall after each timeout for which a write has been blocked.
func newStallDetectingWriter(writer http.ResponseWriter, timeout time.Duration, onStall func()) *stallDetectingWriter {
	w := &stallDetectingWriter{ResponseWriter: writer, timeout: timeout}
	w.timer = time.AfterFunc(math.MaxInt64, func() {
		onStall()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !w.writeStartedAt.IsZero() {
			w.timer.Reset(timeout)
		}
	})
	w.endWrite()
	return w
}

// detectResponseStall returns a context that ends when a write to the returned writer blocks for timeout.
func detectResponseStall(
	ctx context.Context, writer http.ResponseWriter, timeout time.Duration,
) (context.Context, http.ResponseWriter) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, newStallDetectingWriter(writer, timeout, func() {
		cancel(pb.NewError(apierror.Unavailable, "the client has not read the response for %s", timeout))
	})
}

func (w *stallDetectingWriter) beginWrite() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeStartedAt = time.Now()
	w.timer.Reset(w.timeout)
}

func (w *stallDetectingWriter) endWrite() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeStartedAt = time.Time{}
	w.timer.Stop()
}

// isBlocked reports whether the present write has lasted for the timeout.
func (w *stallDetectingWriter) isBlocked() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.writeStartedAt.IsZero() && time.Since(w.writeStartedAt) >= w.timeout
}

func (w *stallDetectingWriter) Write(data []byte) (count int, err error) {
	defer w.endWrite()
	for chunk := range slices.Chunk(data, responseChunkBytes) {
		w.beginWrite()
		written, err := w.ResponseWriter.Write(chunk)
		count += written
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

func (w *stallDetectingWriter) Flush() {
	defer w.endWrite()
	w.beginWrite()
	// The next Write reports a failure.
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap lets an http.ResponseController set deadlines.
func (w *stallDetectingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// LimitAnonymousResponse bounds the duration of a call that needs no token.
func LimitAnonymousResponse(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// It fails only if the connection is closed.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(ResponseStallTimeout))
		handler.ServeHTTP(writer, request)
	})
}
