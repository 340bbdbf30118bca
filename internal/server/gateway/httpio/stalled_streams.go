package httpio

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// HTTP/2 returns a connection's flow-control credit only when a handler reads. A bidirectional stream whose client does not
// read its results stops reading too, and so holds up to half of that credit. Two such streams would block every other
// call of their connection. See journal/bugs/api/stalled-streams-block-connection.md.

// streamStallTimeout is how long a stream may hold credit without progress while another one of its connection does.
const streamStallTimeout = 3 * time.Second

type connectionKey struct{}

// connection has the one stream that may stay stalled.
type connection struct {
	mutex         sync.Mutex
	stalledStream *monitoredStream
}

// WithConnection is an http.Server.ConnContext for LimitStalledStreams.
func WithConnection(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{})
}

// admitStall returns false if another stream is still stalled.
func (c *connection) admitStall(stream *monitoredStream) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stalledStream == nil || !c.stalledStream.isStalled() {
		c.stalledStream = stream
	}
	return c.stalledStream == stream
}

// monitoredStream is the request body of a bidirectional stream, with the state of both directions.
type monitoredStream struct {
	io.ReadCloser
	// isConsuming is true during a read of the body, and after its end.
	isConsuming atomic.Bool
	// writer is set before any use.
	writer *stallDetectingWriter
}

func (s *monitoredStream) Read(buffer []byte) (int, error) {
	s.isConsuming.Store(true)
	count, err := s.ReadCloser.Read(buffer)
	s.isConsuming.Store(err != nil)
	return count, err
}

func (s *monitoredStream) isStalled() bool { return !s.isConsuming.Load() && s.writer.isBlocked() }

// LimitStalledStreams ends each stream of handler that stalls while another one of its connection is stalled.
func LimitStalledStreams(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		shared, hasConnection := request.Context().Value(connectionKey{}).(*connection)
		if !hasConnection || request.ProtoMajor != 2 {
			handler.ServeHTTP(writer, request)
			return
		}
		ctx, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		stream := &monitoredStream{ReadCloser: request.Body}
		stream.writer = newStallDetectingWriter(writer, streamStallTimeout, func() {
			if stream.isStalled() && !shared.admitStall(stream) {
				cancel(pb.NewError(apierror.Unavailable,
					"the client has read no results of this stream and another one on its connection for %s",
					streamStallTimeout))
			}
		})
		request = request.WithContext(ctx)
		request.Body = stream
		handler.ServeHTTP(stream.writer, request)
	})
}
