package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/wait"
)

// callMultiplexer is an *http.ClientConn for HTTP/2, or a *framed.ClientConn.
type callMultiplexer interface {
	http.RoundTripper
	io.Closer
	Available() int
	Reserve() error
	Release()
	Err() error
}

// connection is a connection to a gateway, with the observations that its monitor needs. Each of its points in
// time is a time.Duration since createdAt.
type connection struct {
	address  string
	endpoint *endpoint
	http     callMultiplexer
	// prefersFramed is that of the set for which it was dialled.
	prefersFramed bool
	socket        *monitoredSocket
	createdAt     time.Time
	// ctx ends when the socket is closed.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// readAt is the time of the last byte. Frames are not counted, because one can take seconds on a slow link.
	readAt atomic.Int64
	// probeInterval is the gateway's latest contract.ProbeIntervalHeader, as a time.Duration.
	probeInterval atomic.Int64
	// probedAt is the start of the monitor's last probe. Only the monitor uses it.
	probedAt time.Duration
	// waitStarted wakes the monitor.
	waitStarted chan struct{}

	mutex sync.Mutex
	// callCount is the number of open calls, of which waitingCount await an answer to what they have sent.
	callCount, waitingCount int
	// progressCount is the number of open calls in which the gateway reports progress.
	progressCount int
	waitStartedAt time.Duration
	// latency is the duration of the last probe or round trip of the handshake, which ended at measuredAt.
	latency, measuredAt time.Duration
}

func newConnection(address string) *connection {
	c := &connection{address: address, createdAt: time.Now(), waitStarted: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.setProbeInterval(callProbeDelay)
	return c
}

func (c *connection) getAge() time.Duration { return time.Since(c.createdAt) }

// abandonedError is the cause of a connection that its monitor has closed.
type abandonedError struct{ error }

// closeWithCause ends the calls with cause. It sends no TLS alert, which would wait behind a stalled write.
func (c *connection) closeWithCause(cause error) {
	c.cancel(cause)
	// Both errors report a connection that is closed already.
	_, _ = c.socket.Close(), c.http.Close()
}

// reserveCall reports whether the connection takes another call. It leaves room for a probe.
func (c *connection) reserveCall() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil || c.callCount > 0 && c.http.Available() < 2 || c.http.Reserve() != nil {
		return false
	}
	c.callCount++
	return true
}

// releaseCall undoes a reserveCall that no request has followed.
func (c *connection) releaseCall() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.http.Release()
	c.callCount--
}

func (c *connection) closeIfIdle() {
	c.mutex.Lock()
	isIdle := c.callCount == 0
	if isIdle {
		// reserveCall fails from now on.
		c.cancel(nil)
	}
	c.mutex.Unlock()
	if isIdle {
		c.closeWithCause(nil)
	}
}

func (c *connection) observeHeader(header http.Header) {
	if value := header.Get(contract.ProbeIntervalHeader); value != "" {
		if intervalMS, err := strconv.ParseUint(value, 10, 32); err == nil && intervalMS > 0 {
			c.setProbeInterval(time.Duration(intervalMS) * time.Millisecond)
		}
	}
}

func (c *connection) setProbeInterval(interval time.Duration) { c.probeInterval.Store(int64(interval)) }

// monitoredSocket is the connection below TLS.
type monitoredSocket struct {
	net.Conn
	owner *connection
}

func (s *monitoredSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	if size > 0 {
		s.owner.readAt.Store(int64(s.owner.getAge()))
	}
	return size, err
}

func (s *monitoredSocket) Close() error {
	s.owner.cancel(nil)
	return s.Conn.Close()
}

// exchange is one reserved call on a connection.
type exchange struct {
	connection *connection
	// ownsConnection closes the connection at the end of the call.
	ownsConnection bool
	// expectsProgress is set for a call that counts in progressCount.
	expectsProgress bool
	// wasSent is set before any byte of the request's body is returned to the callMultiplexer.
	wasSent atomic.Bool
	// The mutex of the connection guards these.
	isWaiting, isFinished bool
}

// expectProgress precedes the request of a stream that is never silent for maxProgressDelay.
func (e *exchange) expectProgress() {
	e.connection.mutex.Lock()
	defer e.connection.mutex.Unlock()
	e.expectsProgress = true
	e.connection.progressCount++
}

func (e *exchange) setWaiting(isWaiting bool) {
	c := e.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e.isWaiting == isWaiting || e.isFinished && isWaiting {
		return
	}
	e.isWaiting = isWaiting
	if !isWaiting {
		c.waitingCount--
		return
	}
	// A wait that was cancelled without an answer continues, so that calls with short deadlines cause a probe too.
	if c.waitingCount == 0 && c.waitStartedAt <= time.Duration(c.readAt.Load()) {
		c.waitStartedAt = c.getAge()
		wait.NotifyWaiter(c.waitStarted)
	}
	c.waitingCount++
}

// finishCall may be called repeatedly.
func (e *exchange) finishCall() {
	c := e.connection
	c.mutex.Lock()
	if !e.isFinished {
		c.callCount--
		if e.expectsProgress {
			c.progressCount--
		}
	}
	e.isFinished = true
	c.mutex.Unlock()
	e.setWaiting(false)
	if e.ownsConnection {
		c.closeWithCause(nil)
	}
}

// requestBody starts a wait with each message of a call.
type requestBody struct {
	io.ReadCloser
	exchange *exchange
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.exchange.wasSent.Store(true)
	size, err := b.ReadCloser.Read(buffer)
	if size > 0 {
		b.exchange.setWaiting(true)
	}
	return size, err
}
