package framedserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/api/framed"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxPooledBytes keeps the buffers of large responses out of responseBuffers.
	maxPooledBytes = 1 << 20
	// maxErrorMessageBytes lets every error fit into one frame.
	maxErrorMessageBytes = framed.MaxPayloadBytes / 2
)

// responseBuffers lets a call hold a buffer only while it has something to send.
var responseBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, 2<<10)) }}

// errResponseAbandoned is no *pb.Error, after which a stream's handler would send its message again.
var errResponseAbandoned = errors.New("the call has ended before the client has read its response")

// Call is one call of a connection. It implements connect.StreamingHandlerConn, and is not safe for concurrent use.
type Call struct {
	// Method and Token are as the client has sent them.
	Method, Token string
	// IsBacklog stands for contract.BacklogHeader.
	IsBacklog bool

	connection *connection
	id         uint32
	// request is nil after Receive.
	request []byte
	cancel  context.CancelCauseFunc
	// ctx ends a wait for credit.
	ctx     context.Context
	options ResponseOptions

	// unsent is nil, or has the space of a frame's header and then the data that has not been written.
	unsent *[]byte
	// sendError fails every later Send.
	sendError error
	// usedCredit is the size of the written data, less the credit that the client has added.
	usedCredit atomic.Int64
	// creditAdded is nil until the call first waits for credit.
	creditAdded atomic.Pointer[chan struct{}]
}

// ResponseOptions control the sending of a call's response.
type ResponseOptions struct {
	Spec connect.Spec
	// FlushesEachMessage is false if small messages wait for FlushNow or the end of the call.
	FlushesEachMessage bool
	// DetectsStall cancels a call whose client has added no credit within Server.StallTimeout.
	DetectsStall bool
}

// PrepareResponse precedes Send. ctx, which descends from the call's context, ends a Send that waits for the client.
func (c *Call) PrepareResponse(ctx context.Context, options ResponseOptions) {
	c.ctx, c.options = ctx, options
}

func (c *Call) resumeCall(refusal *pb.Error) {
	if refusal != nil {
		// The write can block.
		go c.endCall(refusal)
		return
	}
	go c.runHandler(c.connection.server.ServeCall)
}

func (c *Call) runHandler(handle func(context.Context, *Call) error) {
	var err error
	defer func() {
		// As in net/http, a panic ends only its call.
		if cause := recover(); cause != nil {
			c.connection.server.Logger.Error("a call has panicked", "method", c.Method, "cause", cause, "stack", string(debug.Stack()))
			c.unsent, err = nil, pb.NewError(apierror.Internal, "the handler of method=%.64q has panicked", c.Method)
		}
		c.endCall(err)
	}()
	if err = context.Cause(c.ctx); err == nil {
		err = handle(c.ctx, c)
	}
}

// endCall writes a small response and the TypeEnd frame together.
func (c *Call) endCall(err error) {
	defer c.cancel(nil)
	frames := c.getUnsent()
	if dataSize := len(frames) - framed.HeaderBytes; dataSize == 0 || c.waitForCredit(dataSize) != nil {
		frames = frames[:0]
	} else {
		framed.PutHeader(frames, framed.TypeData, c.id, dataSize)
	}
	if err == nil {
		err = c.sendError
	}
	// A write error means that the client is gone.
	_ = c.connection.writeFrames(framed.AppendFrame(frames, framed.TypeEnd, c.id, encodeError(err)), c)
	c.releaseUnsent()
}

// encodeError returns the payload of a TypeEnd frame.
func encodeError(err error) []byte {
	if err == nil {
		return nil
	}
	apiError, found := errors.AsType[*pb.Error](err)
	if !found {
		apiError = pb.NewError(apierror.Unavailable, "%v", err)
	}
	if len(apiError.Message) > maxErrorMessageBytes {
		apiError = proto.CloneOf(apiError)
		apiError.Message = apiError.Message[:maxErrorMessageBytes]
	}
	encoded, _ := pb.AppendMessage(nil, apiError)
	return encoded
}

func (c *Call) getUnsent() []byte {
	if c.unsent == nil {
		c.unsent = responseBuffers.Get().(*[]byte)
		*c.unsent = (*c.unsent)[:framed.HeaderBytes]
	}
	return *c.unsent
}

func (c *Call) releaseUnsent() {
	if cap(*c.unsent) <= maxPooledBytes {
		responseBuffers.Put(c.unsent)
	}
	c.unsent = nil
}

// Receive decodes the call's only request.
func (c *Call) Receive(message any) error {
	request := c.request
	if request == nil {
		return io.EOF
	}
	c.request = nil
	if err := (httpio.BinaryCodec{}).Unmarshal(request, message); err != nil {
		// INVALID_ARGUMENT would pass for the verdict of a write that an earlier attempt has applied.
		return pb.NewError(apierror.Internal, "decode the request of method=%s: %v", c.Method, err)
	}
	return nil
}

// Send adds message to the response. Less than framed.MaxPayloadBytes stay unsent.
// A nil message is Connect's request to send the response headers, which this protocol lacks.
func (c *Call) Send(message any) error {
	if c.sendError != nil || message == nil {
		return c.sendError
	}
	start := len(c.getUnsent()) + framed.EnvelopeBytes
	extended, err := contract.BinaryCodec{}.MarshalAppend(append(*c.unsent, make([]byte, framed.EnvelopeBytes)...), message)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(extended[start-4:], uint32(len(extended)-start))
	if *c.unsent = extended; c.options.FlushesEachMessage || len(extended) >= framed.MaxPayloadBytes {
		c.FlushNow()
	}
	return c.sendError
}

// FlushNow writes what has been sent. A later Send reports a failure.
func (c *Call) FlushNow() {
	if c.unsent == nil {
		return
	}
	defer c.releaseUnsent()
	// Each header overwrites bytes that have been written. A frame fills one TLS record.
	const maxDataBytes = framed.MaxPayloadBytes - framed.HeaderBytes
	for rest := *c.unsent; len(rest) > framed.HeaderBytes; {
		dataSize := min(len(rest)-framed.HeaderBytes, maxDataBytes)
		if c.waitForCredit(dataSize) != nil {
			return
		}
		framed.PutHeader(rest, framed.TypeData, c.id, dataSize)
		c.sendError = c.connection.writeFrames(rest[:framed.HeaderBytes+dataSize], nil)
		rest = rest[dataSize:]
	}
}

func (c *Call) addCredit() {
	c.usedCredit.Add(-framed.CreditBytes)
	if creditAdded := c.creditAdded.Load(); creditAdded != nil {
		wait.NotifyWaiter(*creditAdded)
	}
}

// waitForCredit uses size bytes of credit, and returns sendError.
func (c *Call) waitForCredit(size int) error {
	if c.sendError != nil || c.usedCredit.Add(int64(size)) <= framed.WindowBytes {
		return c.sendError
	}
	creditAdded := make(chan struct{}, 1)
	c.creditAdded.Store(&creditAdded)
	var stalled <-chan time.Time
	timeout := c.connection.server.StallTimeout
	if c.options.DetectsStall {
		stalled = time.After(timeout)
	}
	for c.sendError == nil && c.usedCredit.Load() > framed.WindowBytes {
		select {
		case <-creditAdded:
		case <-stalled:
			c.cancel(pb.NewError(apierror.Unavailable, "the client has not read the response for %s", timeout))
		case <-c.ctx.Done():
			c.sendError = errResponseAbandoned
		}
	}
	return c.sendError
}

// Spec returns that of PrepareResponse.
func (c *Call) Spec() connect.Spec { return c.options.Spec }

// Peer describes the client.
func (c *Call) Peer() connect.Peer {
	return connect.Peer{Addr: c.connection.socket.RemoteAddr().String(), Protocol: framed.Protocol}
}

// RequestHeader is empty, because the protocol has no metadata.
func (*Call) RequestHeader() http.Header { return nil }

// ResponseHeader is not sent.
func (*Call) ResponseHeader() http.Header { return http.Header{} }

// ResponseTrailer is not sent.
func (*Call) ResponseTrailer() http.Header { return http.Header{} }
