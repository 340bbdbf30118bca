package framedserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/framed"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	// errNotReady does not give anonymous clients the error of Server.CheckReadiness.
	errNotReady = pb.NewError(apierror.Unavailable, "the gateway is not ready")
	errStarved  = pb.NewError(apierror.Overloaded, "the gateway is starved of CPU time")
)

type connection struct {
	server *Server
	socket net.Conn
	// ctx is the parent of each call's context.
	ctx         context.Context
	closeSocket func() error
	// token is the payload of the last TypeToken frame. Only the reader uses it.
	token string

	// writeMutex precedes mutex.
	writeMutex sync.Mutex
	// writeDeadline is that of the socket. probeInterval is the last one that was sent.
	writeDeadline time.Time
	probeInterval time.Duration

	mutex sync.Mutex
	// calls has each call whose TypeEnd frame is not yet being written.
	calls map[uint32]*Call
	// wasActive is true if a call has ended since the last closeIfIdle. idleTimer is nil once the connection is closed.
	wasActive bool
	idleTimer *time.Timer
}

// ServeConnection returns when the client closes socket or violates the protocol, or soon after the end of parent. It calls
// closeSocket at least once.
func (s *Server) ServeConnection(parent context.Context, socket net.Conn, closeSocket func() error) {
	ctx, cancelCalls := context.WithCancel(parent)
	c := &connection{server: s, socket: socket, ctx: ctx, closeSocket: closeSocket, calls: map[uint32]*Call{}}
	c.mutex.Lock()
	c.idleTimer = time.AfterFunc(s.IdleTimeout, c.closeIfIdle)
	c.mutex.Unlock()
	stopShutdown := context.AfterFunc(parent, c.closeAfterCalls)
	err := c.receiveFrames()
	if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		s.Logger.Debug("closing a framed connection", "client", socket.RemoteAddr(), "error", err)
	}
	stopShutdown()
	c.closeConnection()
	cancelCalls()
}

func (c *connection) closeConnection() {
	c.mutex.Lock()
	if c.idleTimer != nil {
		c.idleTimer.Stop()
		c.idleTimer = nil
	}
	c.mutex.Unlock()
	// The error reports a socket that is closed already.
	_ = c.closeSocket()
}

func (c *connection) closeIfIdle() {
	c.mutex.Lock()
	isIdle := len(c.calls) == 0 && !c.wasActive
	if c.wasActive = false; c.idleTimer != nil {
		c.idleTimer.Reset(c.server.IdleTimeout)
	}
	c.mutex.Unlock()
	if isIdle {
		c.closeConnection()
	}
}

// closeAfterCalls gives the cancelled calls ShutdownTimeout to send their errors.
func (c *connection) closeAfterCalls() {
	const pollInterval = 20 * time.Millisecond
	defer c.closeConnection()
	for deadline := time.Now().Add(c.server.ShutdownTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if c.writeMutex.TryLock() {
			callCount := c.countCalls()
			c.writeMutex.Unlock()
			if callCount == 0 {
				return
			}
		}
	}
}

func (c *connection) countCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls)
}

func (c *connection) receiveFrames() error {
	for reader := (&framed.Reader{Source: c.socket}); ; {
		frame, err := reader.ReadFrame()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) handleFrame(frame framed.Frame) error {
	switch frame.Type {
	case framed.TypeToken:
		c.token = string(frame.Payload)
	case framed.TypeCall, framed.TypeBacklogCall, framed.TypeProbe:
		return c.startCall(frame)
	case framed.TypeCancel, framed.TypeCredit:
		c.mutex.Lock()
		call := c.calls[frame.CallID]
		c.mutex.Unlock()
		// The frame may have crossed the call's end.
		if call != nil && frame.Type == framed.TypeCancel {
			call.cancel(nil)
		} else if call != nil {
			call.addCredit()
		}
	default:
		return fmt.Errorf("a frame has type=%d, expected %d to %d", frame.Type, framed.TypeToken, framed.TypeBacklogCall)
	}
	return nil
}

func (c *connection) startCall(frame framed.Frame) error {
	call := &Call{Token: c.token, IsBacklog: frame.Type == framed.TypeBacklogCall, connection: c, id: frame.CallID}
	if payload := frame.Payload; frame.Type != framed.TypeProbe {
		if len(payload) == 0 || len(payload) <= int(payload[0]) {
			return fmt.Errorf("a call has payload_size=%d, expected room for the method's name", len(payload))
		}
		nameEnd := 1 + int(payload[0])
		call.Method, call.request = string(payload[1:nameEnd]), payload[nameEnd:]
	}
	call.ctx, call.cancel = context.WithCancelCause(c.ctx)
	if err := c.addCall(call); err != nil {
		return err
	}
	if frame.Type != framed.TypeProbe {
		c.server.ScheduleCall(call, call.resumeCall)
	} else {
		// A goroutine would wait behind those of the calls, and the client would take that for a frozen gateway.
		call.runHandler(c.server.serveProbe)
	}
	return nil
}

func (s *Server) serveProbe(context.Context, *Call) error {
	if s.CheckReadiness() != nil {
		return errNotReady
	}
	if s.IsStarved() {
		return errStarved
	}
	return nil
}

func (c *connection) addCall(call *Call) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls[call.id] != nil || len(c.calls) == framed.MaxCallCount {
		return fmt.Errorf("call_id=%d begins beside %d calls, expected a new ID and fewer than %d",
			call.id, len(c.calls), framed.MaxCallCount)
	}
	c.calls[call.id] = call
	return nil
}

// writeFrames closes the connection if it fails. endedCall, unless nil, has its TypeEnd frame in frames.
func (c *connection) writeFrames(frames []byte, endedCall *Call) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if endedCall != nil {
		// A call counts until now, so a client that does not read cannot accumulate goroutines.
		c.mutex.Lock()
		delete(c.calls, endedCall.id)
		c.wasActive = true
		c.mutex.Unlock()
	}
	if now := time.Now(); c.writeDeadline.Sub(now) < c.server.StallTimeout {
		c.writeDeadline = now.Add(2 * c.server.StallTimeout)
		// It fails only if the socket is closed, which fails the write too.
		_ = c.socket.SetWriteDeadline(c.writeDeadline)
	}
	if interval := c.server.GetProbeInterval(); (interval - c.probeInterval).Abs() > c.probeInterval/4 {
		c.probeInterval = interval
		payload := binary.BigEndian.AppendUint32(nil, uint32(interval.Milliseconds()))
		frames = append(framed.AppendFrame(nil, framed.TypeProbeInterval, 0, payload), frames...)
	}
	_, err := c.socket.Write(frames)
	if err != nil {
		c.closeConnection()
	}
	return err
}
