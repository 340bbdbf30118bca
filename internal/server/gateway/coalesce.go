package gateway

import (
	"bufio"
	"net/http"
	"sync"
	"time"
)

const (
	// flushDelay is how long a message of a coalesced stream waits for others.
	flushDelay          = 40 * time.Millisecond
	coalesceBufferBytes = 128 << 10
)

// coalesceWrites makes the messages of a bulk stream share frames and system
// calls; Connect flushes after each one. See journal/gateway-data-path.md.
func coalesceWrites(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		coalescing := &coalescingWriter{
			ResponseWriter: writer, buffer: bufio.NewWriterSize(writer, coalesceBufferBytes),
		}
		defer coalescing.close()
		handler.ServeHTTP(coalescing, request)
	})
}

// coalescingWriter relies on bufio.Writer to return a flush's error from the next Write.
type coalescingWriter struct {
	http.ResponseWriter

	mutex  sync.Mutex
	buffer *bufio.Writer
	// flushTimer is not nil while a flush is scheduled.
	flushTimer *time.Timer
	hasFlushed bool
}

func (w *coalescingWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.buffer.Write(data)
}

func (w *coalescingWriter) Flush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case !w.hasFlushed:
		// The first flush reads the headers, which only the handler's goroutine may do.
		w.flushLocked()
	case w.flushTimer == nil:
		w.flushTimer = time.AfterFunc(flushDelay, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if w.flushTimer != nil {
				w.flushLocked()
			}
		})
	}
}

func (w *coalescingWriter) flushLocked() {
	w.flushTimer, w.hasFlushed = nil, true
	if w.buffer.Flush() == nil {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

// close writes what is left, and disarms a scheduled flush.
func (w *coalescingWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.flushTimer = nil
	_ = w.buffer.Flush()
}
