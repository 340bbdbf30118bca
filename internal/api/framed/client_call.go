package framed

import (
	"context"
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// All responses share these, and Connect only reads them.
var (
	grpcHeader     = http.Header{"Content-Type": {"application/grpc"}}
	successTrailer = http.Header{"Grpc-Status": {"0"}}
	errorWriter    = connect.NewErrorWriter()
)

var errCallCancelled = errors.New("the response's body is closed")

// clientCall is the body of one response.
type clientCall struct {
	connection *ClientConn
	id         uint32
	ctx        context.Context
	// changed is notified of data and of the end.
	changed chan struct{}

	// Only the reader of the body uses these. consumedBytes have not been returned as credit.
	response      http.Response
	current       []byte
	consumedBytes int

	// The mutex of the connection guards these. WindowBytes bounds the received data.
	received [][]byte
	// end is nil while the call is open, and io.EOF after its TypeEnd frame, whose payload is encodedError.
	end          error
	encodedError []byte
	// stopCancellation, unless nil, ends the watch of ctx.
	stopCancellation func() bool
}

func (c *clientCall) addDataLocked(data []byte) {
	if c.end == nil && len(data) > 0 {
		c.received = append(c.received, data)
		wait.NotifyWaiter(c.changed)
	}
}

func (c *clientCall) endLocked(end error) {
	if c.end == nil {
		c.end = end
		wait.NotifyWaiter(c.changed)
	}
	if c.stopCancellation != nil {
		c.stopCancellation()
	}
}

// cancelCall discards the rest of the response. The call keeps its ID until the gateway has ended it.
func (c *clientCall) cancelCall() {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if c.end == nil {
		c.received = nil
		c.endLocked(errCallCancelled)
		c.connection.sendFrameLocked(TypeCancel, c.id, nil)
	}
}

// waitForInput fills current, or returns nil without data after the TypeEnd frame.
func (c *clientCall) waitForInput() error {
	for len(c.current) == 0 {
		if err := c.ctx.Err(); err != nil {
			return err
		}
		switch end := c.takeData(); {
		case len(c.current) > 0 || errors.Is(end, io.EOF):
			return nil
		case end != nil:
			return end
		}
		select {
		case <-c.changed:
		case <-c.ctx.Done():
		}
	}
	return nil
}

// takeData moves the next payload, if there is one, to current.
func (c *clientCall) takeData() (end error) {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if len(c.received) > 0 {
		c.current, c.received[0], c.received = c.received[0], nil, c.received[1:]
		if c.consumedBytes += len(c.current); c.consumedBytes >= CreditBytes && c.end == nil {
			c.consumedBytes -= CreditBytes
			c.connection.sendFrameLocked(TypeCredit, c.id, nil)
		}
	}
	return c.end
}

// newResponse follows the first waitForInput.
func (c *clientCall) newResponse(request *http.Request) *http.Response {
	c.response = http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: grpcHeader, Body: c}
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if request.URL.Path == contract.ProbePath && len(c.encodedError) > 0 {
		if decodeError(c.encodedError).Code == pb.ErrorCode_ERROR_CODE_OVERLOADED {
			c.response.Header = http.Header{contract.StarvedHeader: {"true"}}
		} else {
			c.response.StatusCode, c.response.Status = http.StatusServiceUnavailable, "503 Service Unavailable"
		}
	}
	if c.end == nil {
		// The caller may cancel the call without reading or closing its body.
		c.stopCancellation = context.AfterFunc(c.ctx, c.cancelCall)
	}
	return &c.response
}

// Read sets the response's trailer before it returns io.EOF.
func (c *clientCall) Read(buffer []byte) (int, error) {
	if err := c.waitForInput(); err != nil {
		return 0, err
	}
	if len(c.current) == 0 {
		if c.response.Trailer == nil {
			c.response.Trailer = newTrailer(c.encodedError)
		}
		return 0, io.EOF
	}
	size := copy(buffer, c.current)
	c.current = c.current[size:]
	return size, nil
}

func (c *clientCall) Close() error {
	c.cancelCall()
	return nil
}

// newTrailer returns the gRPC trailer with which a gateway reports encodedError over HTTP/2.
func newTrailer(encodedError []byte) http.Header {
	if len(encodedError) == 0 {
		return successTrailer
	}
	trailer, rpcError := headerRecorder{}, contract.EncodeError(decodeError(encodedError))
	// The recorder cannot fail.
	_ = errorWriter.Write(trailer, &http.Request{Method: http.MethodPost, Header: grpcHeader}, rpcError)
	return http.Header(trailer)
}

func decodeError(encodedError []byte) *pb.Error {
	apiError := &pb.Error{}
	if err := apiError.UnmarshalVT(encodedError); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "decode the gateway's error: %v", err)
	}
	return apiError
}

// headerRecorder is an http.ResponseWriter for a response without a body.
type headerRecorder http.Header

func (r headerRecorder) Header() http.Header          { return http.Header(r) }
func (headerRecorder) Write(data []byte) (int, error) { return len(data), nil }
func (headerRecorder) WriteHeader(int)                {}
