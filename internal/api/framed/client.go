package framed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
)

// maxRetainedBytes bounds the send buffer that a connection keeps between writes.
const maxRetainedBytes = 1 << 10

var (
	errTooManyCalls   = errors.New("the connection has its maximum of concurrent calls")
	errConnectionIdle = errors.New("the connection was idle")
)

// ClientConfig has the settings of a ClientConn.
type ClientConfig struct {
	// IdleTimeout closes a connection after that time without a call.
	IdleTimeout time.Duration
	// OnProbeInterval gets the value of each TypeProbeInterval frame.
	OnProbeInterval func(time.Duration)
}

// ClientConn is an http.ClientConn for probes, and for uncompressed gRPC requests with one message of at most
// MaxRequestBytes. It is safe for concurrent use.
type ClientConn struct {
	socket net.Conn
	config ClientConfig

	mutex sync.Mutex
	// err is nil until the connection is closed.
	err error
	// calls has each call that has not had its TypeEnd frame.
	calls         map[uint32]*clientCall
	reservedCount int
	lastCallID    uint32
	// token is the payload of the last TypeToken frame.
	token string
	// unsent has whole frames. A goroutine writes them while isSending is true, so no caller blocks on the socket.
	unsent    []byte
	isSending bool
	// idleTimer runs closeIfIdle. lastCallEndedAt is the time of the last TypeEnd frame.
	idleTimer       *time.Timer
	lastCallEndedAt time.Time
}

// NewClientConn takes a socket whose handshake has selected Protocol.
func NewClientConn(socket net.Conn, config ClientConfig) *ClientConn {
	c := &ClientConn{socket: socket, config: config, calls: map[uint32]*clientCall{}, lastCallEndedAt: time.Now()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimer = time.AfterFunc(config.IdleTimeout, c.closeIfIdle)
	go func() { c.closeWithError(c.receiveFrames()) }()
	return c
}

// Available returns the number of calls that Reserve would accept.
func (c *ClientConn) Available() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return MaxCallCount - len(c.calls) - c.reservedCount
}

// Reserve makes room for one call, which RoundTrip or Release then uses up.
func (c *ClientConn) Reserve() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reserveLocked()
}

func (c *ClientConn) reserveLocked() error {
	switch {
	case c.err != nil:
		return c.err
	case len(c.calls)+c.reservedCount >= MaxCallCount:
		return errTooManyCalls
	}
	c.reservedCount++
	return nil
}

// Release undoes a Reserve.
func (c *ClientConn) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservedCount = max(c.reservedCount-1, 0)
}

// Err returns nil until the connection is closed.
func (c *ClientConn) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// Close fails the calls in progress.
func (c *ClientConn) Close() error {
	c.closeWithError(net.ErrClosed)
	return nil
}

func (c *ClientConn) closeIfIdle() {
	c.mutex.Lock()
	remaining := c.config.IdleTimeout
	if len(c.calls)+c.reservedCount == 0 {
		remaining -= time.Since(c.lastCallEndedAt)
	}
	if c.err == nil && remaining > 0 {
		c.idleTimer.Reset(remaining)
	} else if c.err == nil {
		// Reserve fails from now on.
		c.err = errConnectionIdle
	}
	c.mutex.Unlock()
	if remaining <= 0 {
		c.closeWithError(errConnectionIdle)
	}
}

func (c *ClientConn) closeWithError(err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		// A reader of a response would take io.EOF for its regular end.
		err = errors.New("the gateway has closed the connection")
	}
	c.mutex.Lock()
	if c.err == nil {
		c.err = err
	}
	for _, call := range c.calls {
		call.endLocked(c.err)
	}
	clear(c.calls)
	c.idleTimer.Stop()
	c.mutex.Unlock()
	// The error reports a socket that is closed already.
	_ = c.socket.Close()
}

// RoundTrip returns once the first frame of the response has arrived. It reads no byte of the request's body if the
// connection is closed.
func (c *ClientConn) RoundTrip(request *http.Request) (*http.Response, error) {
	call, err := c.startCall(request)
	if err != nil {
		return nil, err
	}
	if err := call.waitForInput(); err != nil {
		call.cancelCall()
		return nil, err
	}
	return call.newResponse(request), nil
}

func (c *ClientConn) startCall(request *http.Request) (*clientCall, error) {
	if request.Body != nil {
		defer request.Body.Close()
	}
	frameType, payload, err := TypeProbe, []byte(nil), c.Err()
	if err == nil && request.URL.Path != contract.ProbePath {
		if frameType = TypeCall; request.Header.Get(contract.BacklogHeader) != "" {
			frameType = TypeBacklogCall
		}
		payload, err = encodeCall(request)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reservedCount > 0 {
		c.reservedCount--
	}
	if err == nil {
		err = c.reserveLocked()
	}
	if err != nil {
		return nil, err
	}
	c.reservedCount--
	for c.lastCallID++; c.calls[c.lastCallID] != nil; {
		c.lastCallID++
	}
	call := &clientCall{connection: c, id: c.lastCallID, ctx: request.Context(), changed: make(chan struct{}, 1)}
	c.calls[call.id] = call
	if token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "); frameType != TypeProbe && token != c.token {
		c.token = token
		c.sendFrameLocked(TypeToken, 0, []byte(token))
	}
	c.sendFrameLocked(frameType, call.id, payload)
	return call, nil
}

// encodeCall returns the payload of a TypeCall frame.
func encodeCall(request *http.Request) ([]byte, error) {
	method, messageSize := path.Base(request.URL.Path), int(request.ContentLength)-EnvelopeBytes
	if messageSize < 0 || messageSize > MaxRequestBytes {
		return nil, fmt.Errorf("the request has message_size=%d, expected 0 to %d", messageSize, MaxRequestBytes)
	}
	payload := make([]byte, 1+len(method)+messageSize)
	// The name then replaces the envelope. Every method's name is longer than that.
	if _, err := io.ReadFull(request.Body, payload[1+len(method)-EnvelopeBytes:]); err != nil {
		return nil, fmt.Errorf("read the request of method=%s: %w", method, err)
	}
	payload[0] = byte(len(method))
	copy(payload[1:], method)
	return payload, nil
}

func (c *ClientConn) sendFrameLocked(frameType Type, callID uint32, payload []byte) {
	c.unsent = AppendFrame(c.unsent, frameType, callID, payload)
	if !c.isSending {
		c.isSending = true
		go c.writeUnsentFrames()
	}
}

func (c *ClientConn) writeUnsentFrames() {
	for frames := c.takeUnsentFrames(nil); frames != nil; frames = c.takeUnsentFrames(frames) {
		if _, err := c.socket.Write(frames); err != nil {
			c.closeWithError(err)
			return
		}
	}
}

// takeUnsentFrames returns nil, and ends the sending, if there are none. It may reuse writtenFrames.
func (c *ClientConn) takeUnsentFrames(writtenFrames []byte) (frames []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isSending = len(c.unsent) > 0; c.isSending {
		frames = c.unsent
	}
	if c.unsent = nil; cap(writtenFrames) <= maxRetainedBytes {
		c.unsent = writtenFrames[:0]
	}
	return frames
}

func (c *ClientConn) receiveFrames() error {
	for reader := (&Reader{Source: c.socket}); ; {
		frame, err := reader.ReadFrame()
		switch {
		case err != nil:
		case frame.Type == TypeProbeInterval && len(frame.Payload) == 4:
			c.config.OnProbeInterval(time.Duration(binary.BigEndian.Uint32(frame.Payload)) * time.Millisecond)
		default:
			err = c.deliverFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (c *ClientConn) deliverFrame(frame Frame) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch call := c.calls[frame.CallID]; {
	case call != nil && frame.Type == TypeData:
		call.addDataLocked(frame.Payload)
	case call != nil && frame.Type == TypeEnd:
		delete(c.calls, call.id)
		call.encodedError, c.lastCallEndedAt = frame.Payload, time.Now()
		call.endLocked(io.EOF)
	default:
		return fmt.Errorf("the gateway has sent a frame with type=%d and call_id=%d, expected the response of an open call",
			frame.Type, frame.CallID)
	}
	return nil
}
