package httpio

import (
	"bufio"
	"net/http"
	"sync"
	"time"
)

const (
	LedgerFlushDelay    = 40 * time.Millisecond
	coalesceBufferBytes = 128 << 10
)

// coalesceBuffers lets a stream hold a buffer only while it has something to flush.
var coalesceBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, coalesceBufferBytes) }}

// CoalesceWrites lets each message of a stream wait flushDelay for others, so that they share frames
// and system calls; Connect flushes after each one. See journal/decisions/gateway-data-path.md.
func CoalesceWrites(handler http.Handler, flushDelay time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		coalescing := &coalescingWriter{ResponseWriter: writer, flushDelay: flushDelay}
		defer coalescing.close()
		handler.ServeHTTP(coalescing, request)
	})
}

// coalescingWriter relies on bufio.Writer to return a flush's error from the next Write.
type coalescingWriter struct {
	http.ResponseWriter
	flushDelay time.Duration

	mutex sync.Mutex
	// buffer is nil while it would be empty.
	buffer *bufio.Writer
	// flushTimer is not nil while a flush is scheduled.
	flushTimer *time.Timer
	hasFlushed bool
}

func (w *coalescingWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.buffer == nil {
		w.buffer = coalesceBuffers.Get().(*bufio.Writer)
		w.buffer.Reset(w.ResponseWriter)
	}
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
		w.flushTimer = time.AfterFunc(w.flushDelay, func() {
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
	if w.drainBufferLocked() == nil {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

// close writes what is left, and disarms a scheduled flush.
func (w *coalescingWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.flushTimer = nil
	_ = w.drainBufferLocked()
}

// drainBufferLocked keeps a buffer that has failed, with its error.
func (w *coalescingWriter) drainBufferLocked() error {
	if w.buffer == nil {
		return nil
	}
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	w.buffer.Reset(nil)
	coalesceBuffers.Put(w.buffer)
	w.buffer = nil
	return nil
}
