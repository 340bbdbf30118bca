package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/api/framed"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// progressTimeout is over two intervals of a stream's reports of progress.
const progressTimeout = 12 * time.Second

// failoverTransport sends each request to the current gateway, and selects the
// next one when a request gets no response or loses it, or the gateway cannot reach the cluster.
type failoverTransport struct {
	*gatewayPool
	compressStreams bool
	// A gateway that is cut off from one ledger still answers probes, so a followed stream is reopened
	// after silenceTimeout without a byte. A healthy one reports its progress at least every 5 s.
	silenceTimeout time.Duration
	addresses      []string
	// mayHaveAlternative is false for a single IP address.
	mayHaveAlternative bool
	bodyLimit          bodyLimit
}

func newFailoverTransport(config Config) (*failoverTransport, error) {
	trust, err := loadTrustStore(config.CAFile)
	if err != nil {
		return nil, err
	}
	t := &failoverTransport{addresses: slices.Clone(config.Addresses), compressStreams: config.CompressStreams}
	if !config.KeepAddressOrder {
		rand.Shuffle(len(t.addresses), func(left, right int) {
			t.addresses[left], t.addresses[right] = t.addresses[right], t.addresses[left]
		})
	}
	dialer := gatewayDialer{trust: trust}
	t.silenceTimeout, dialer.maxFrameBytes = progressTimeout, 16<<10
	host, _, _ := net.SplitHostPort(t.addresses[0]) // newGatewayPool reports an error.
	if t.mayHaveAlternative = len(t.addresses) > 1 || net.ParseIP(host) == nil; !t.mayHaveAlternative {
		t.silenceTimeout, dialer.maxFrameBytes = time.Hour, 1<<20
	}
	t.gatewayPool, err = newGatewayPool(t.addresses, dialer)
	return t, err
}

// leaveIfUnavailable takes the error of a call that began at index. Its gateway may be cut off from the cluster.
func (t *failoverTransport) leaveIfUnavailable(index int64, err *pb.Error) {
	if err.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
		t.leaveGateway(index)
		if t.mayHaveAlternative || err == errLedgerSilent {
			t.retireConnections()
		}
	}
}

// sendRequest moves request to another connection only while its body is unread, because it may otherwise have applied.
func (t *failoverTransport) sendRequest(request *http.Request) (*http.Response, error) {
	body := request.Body
	for isLastAttempt := request.GetBody == nil; ; isLastAttempt = true {
		call, err := t.startExchange(request)
		if err != nil {
			return nil, errors.Join(err, body.Close())
		}
		response, err := t.runExchange(call, request, body)
		if err == nil || isLastAttempt || call.wasSent.Load() || request.Context().Err() != nil {
			return response, err
		}
		if body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

// startExchange opens a connection for each ledger's stream. Outcomes and results then do not queue
// behind events, and the limit of one TCP connection applies to each ledger alone. It does so for each
// pipeline too, whose unread messages would use up the flow-control window that locks and claims need.
func (t *failoverTransport) startExchange(request *http.Request) (call *exchange, err error) {
	call = &exchange{}
	switch request.URL.Path {
	case cervanev1connect.ClearingServiceStreamLedgerEventsProcedure,
		cervanev1connect.ClearingServiceWriteStreamProcedure,
		cervanev1connect.ClearingServiceSubmitCycleStreamProcedure:
		call.ownsConnection = true
		call.connection, err = t.acquireOwnConnection(request.Context(), newConnectionSet())
	default:
		set := t.shared
		// The framed protocol has no compression and no response headers, and sends a request as one frame.
		if request.URL.Path == cervanev1connect.ClearingServiceStreamCyclesProcedure || request.Context().Value(needsHeadersKey{}) != nil ||
			request.ContentLength <= 0 || request.ContentLength > framed.MaxRequestBytes {
			set = t.sharedBulk
		}
		call.connection, err = t.acquireConnection(request.Context(), set)
	}
	return call, err
}

func (t *failoverTransport) runExchange(call *exchange, request *http.Request, body io.ReadCloser) (*http.Response, error) {
	ctx, target, routed := request.Context(), *request.URL, *request
	target.Host = call.connection.address
	if call.ownsConnection && request.GetBody == nil {
		body = &envelopeReader{ReadCloser: body}
	}
	routed.URL, routed.Host, routed.Body = &target, target.Host, &requestBody{ReadCloser: body, exchange: call}
	if strings.HasPrefix(path.Base(target.Path), "Stream") {
		call.expectProgress()
	}
	call.setWaiting(true)
	response, err := call.connection.http.RoundTrip(&routed)
	if err != nil {
		defer call.finishCall()
		return nil, t.reportFailure(ctx, call.connection, err)
	}
	if response.StatusCode == http.StatusRequestEntityTooLarge {
		defer call.finishCall()
		return nil, errors.Join(explainBodyRefusal(request), response.Body.Close())
	}
	call.setWaiting(false)
	call.connection.observeHeader(response.Header)
	onRead, _ := ctx.Value(bodyReadCallbackKey{}).(func())
	response.Body = &responseBody{
		ReadCloser: response.Body, transport: t, ctx: ctx, exchange: call, onRead: onRead,
		stopWatch: context.AfterFunc(ctx, call.finishCall),
	}
	return response, nil
}

// reportFailure returns the error of a call on c that has broken off with err.
func (t *failoverTransport) reportFailure(ctx context.Context, c *connection, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if cause, wasAbandoned := errors.AsType[abandonedError](context.Cause(c.ctx)); wasAbandoned {
		return errors.New(cause.Error())
	}
	t.leaveGateway(c.endpoint.index)
	if c.http.Err() == nil {
		return fmt.Errorf("%w: %w", errCallReset, err)
	}
	return err
}

// bodyReadCallbackKey is the context key of a func() that the reader of a response calls whenever it has received bytes.
type bodyReadCallbackKey struct{}

// responseBody ends its exchange, and reports a response that breaks off.
type responseBody struct {
	io.ReadCloser
	transport *failoverTransport
	ctx       context.Context
	exchange  *exchange
	stopWatch func() bool
	// onRead is the request's value of bodyReadCallbackKey, or nil.
	onRead func()
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if size > 0 {
		b.exchange.setWaiting(false)
		if b.onRead != nil {
			b.onRead()
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = b.transport.reportFailure(b.ctx, b.exchange.connection, err)
	}
	if err != nil {
		b.finishCall()
	}
	return size, err
}

func (b *responseBody) Close() error {
	defer b.finishCall()
	return b.ReadCloser.Close()
}

func (b *responseBody) finishCall() {
	if b.stopWatch() {
		b.exchange.finishCall()
	}
}
