package httpio

import (
	"bytes"
	"context"
	"net/http"
	"sync"
)

// maxDeferredBytes bounds what a deferringWriter holds.
const maxDeferredBytes = 32 << 10

// deferredBuffers lets a stream hold a buffer only while it has something to flush.
var deferredBuffers = sync.Pool{New: func() any { return &bytes.Buffer{} }}

type flusherKey struct{}

// Flusher sends the messages that a stream has collected. The stream's next message reports a failure.
type Flusher interface{ FlushNow() }

// DeferFlushes leaves the flushes of a stream to its handler, which gets a Flusher from GetFlusher. Connect
// flushes after each message, and a flush costs as much as fifty small messages.
func DeferFlushes(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		deferring := &deferringWriter{ResponseWriter: writer}
		defer deferring.drainBuffer()
		handler.ServeHTTP(deferring, request.WithContext(WithFlusher(request.Context(), deferring)))
	})
}

// WithFlusher returns a context for GetFlusher.
func WithFlusher(ctx context.Context, flusher Flusher) context.Context {
	return context.WithValue(ctx, flusherKey{}, flusher)
}

// GetFlusher returns the Flusher of a call whose flushes are deferred.
func GetFlusher(ctx context.Context) Flusher { return ctx.Value(flusherKey{}).(Flusher) }

// deferringWriter collects small writes until FlushNow. It is not safe for concurrent use.
type deferringWriter struct {
	http.ResponseWriter
	// buffer is nil while it would be empty.
	buffer *bytes.Buffer
	// err is that of a deferred write, and fails every later one.
	err error
}

func (w *deferringWriter) Write(data []byte) (int, error) {
	if w.buffer != nil && w.buffer.Len()+len(data) > maxDeferredBytes {
		w.drainBuffer()
	}
	switch {
	case w.err != nil:
		return 0, w.err
	case len(data) > maxDeferredBytes:
		return w.ResponseWriter.Write(data)
	case w.buffer == nil:
		w.buffer = deferredBuffers.Get().(*bytes.Buffer)
	}
	return w.buffer.Write(data)
}

// Flush does nothing. Connect requires it of a stream's writer.
func (*deferringWriter) Flush() {}

// FlushNow sends what has been written. A later Write reports a failure.
func (w *deferringWriter) FlushNow() {
	if w.drainBuffer(); w.err == nil {
		w.err = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

func (w *deferringWriter) drainBuffer() {
	if w.buffer != nil {
		_, w.err = w.ResponseWriter.Write(w.buffer.Bytes())
		w.buffer.Reset()
		deferredBuffers.Put(w.buffer)
		w.buffer = nil
	}
}
