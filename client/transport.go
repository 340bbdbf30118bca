package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// failoverTransport sends each request to the current gateway, and selects the
// next one when a request gets no response or loses it, or the gateway cannot reach the cluster.
type failoverTransport struct {
	base *http.Transport
	// newBulkTransport opens a connection for each ledger's stream. Outcomes and results then do not queue
	// behind events, and the limit of one TCP connection applies to each ledger alone. It does so for each
	// pipeline too, whose unread messages would use up the flow-control window that locks and claims need.
	newBulkTransport func() (transport *http.Transport, closeConnection func())
	compressStreams  bool
	// silenceTimeout is livenessPolicy.silenceTimeout.
	silenceTimeout time.Duration
	addresses      []string
	currentIndex   atomic.Int64
	// isUntrusted holds, by index, whether the last request failed on the gateway's certificate.
	isUntrusted []atomic.Bool
}

func newFailoverTransport(addresses []string, trust *trustStore) *failoverTransport {
	liveness := singleGatewayLiveness
	if len(addresses) > 1 {
		liveness = failoverLiveness
	}
	t := &failoverTransport{addresses: slices.Clone(addresses), isUntrusted: make([]atomic.Bool, len(addresses))}
	t.silenceTimeout = liveness.silenceTimeout
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	newTransport := func(isSingleUse bool) *http.Transport {
		return &http.Transport{
			Protocols:         &protocols,
			DialTLSContext:    (&gatewayDialer{trust: trust, liveness: liveness, onFailure: t.leaveAddress}).dialTLS,
			IdleConnTimeout:   time.Minute,
			DisableKeepAlives: isSingleUse,
			HTTP2: &http.HTTP2Config{
				SendPingTimeout:  liveness.pingInterval,
				PingTimeout:      maxPingDelay,
				MaxReadFrameSize: liveness.maxFrameBytes,
			},
		}
	}
	t.base = newTransport(false)
	t.newBulkTransport = func() (*http.Transport, func()) {
		transport := newTransport(true)
		return transport, trackConnections(transport)
	}
	return t
}

// trackConnections returns a function that closes the present and later connections of transport.
// net/http completes the dial of a cancelled request, and keeps that connection for another one.
func trackConnections(transport *http.Transport) (closeConnections func()) {
	lifetime, cancel := context.WithCancel(context.Background())
	dial := transport.DialTLSContext
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err == nil {
			context.AfterFunc(lifetime, func() { _ = connection.Close() })
		}
		return connection, err
	}
	return cancel
}

// leaveGateway selects the gateway after the one at index. Concurrent failures on one gateway advance the index once.
func (t *failoverTransport) leaveGateway(index int64) {
	t.currentIndex.CompareAndSwap(index, (index+1)%int64(len(t.addresses)))
}

func (t *failoverTransport) leaveAddress(address string) {
	if index := t.currentIndex.Load(); t.addresses[index] == address {
		t.leaveGateway(index)
	}
}

// leaveIfUnavailable takes the error of a call that began at index. Its gateway may be cut off from the cluster.
func (t *failoverTransport) leaveIfUnavailable(index int64, err *pb.Error) {
	if err.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
		t.leaveGateway(index)
	}
}

// recordTrust returns err, except that a certificate's error stays final only if every gateway has one.
func (t *failoverTransport) recordTrust(index int64, err error) error {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	t.isUntrusted[index].Store(isUntrusted)
	for other := range t.isUntrusted {
		if isUntrusted && !t.isUntrusted[other].Load() {
			return errors.New(err.Error())
		}
	}
	return err
}

func (t *failoverTransport) sendRequest(request *http.Request) (*http.Response, error) {
	index := t.currentIndex.Load()
	reportFailure := func() {
		if request.Context().Err() == nil {
			t.leaveGateway(index)
		}
	}
	target := *request.URL
	target.Host = t.addresses[index]
	routed := *request
	routed.URL, routed.Host = &target, target.Host
	restrictResend(&routed)
	transport, closeConnection := t.base, func() {}
	switch target.Path {
	case cervanev1connect.ClearingServiceStreamLedgerEventsProcedure,
		cervanev1connect.ClearingServiceWriteStreamProcedure,
		cervanev1connect.ClearingServiceSubmitCycleStreamProcedure:
		// In a shared pool, two calls can select one single-use connection, and net/http closes the body of the second.
		transport, closeConnection = t.newBulkTransport()
	}
	response, err := transport.RoundTrip(&routed)
	if err = t.recordTrust(index, err); err != nil {
		closeConnection()
		reportFailure()
		return nil, err
	}
	onRead, _ := request.Context().Value(bodyReadCallbackKey{}).(func())
	response.Body = &monitoredBody{ReadCloser: response.Body, reportFailure: reportFailure, onRead: onRead}
	return response, nil
}

// restrictResend lets net/http move request to another connection only while its body is unread.
// Otherwise net/http resends it also after a reset with PROTOCOL_ERROR, although it may have applied.
func restrictResend(request *http.Request) {
	getBody := request.GetBody
	if getBody == nil {
		return
	}
	wasRead := new(atomic.Bool)
	request.Body = &trackedBody{ReadCloser: request.Body, wasRead: wasRead}
	request.GetBody = func() (io.ReadCloser, error) {
		if wasRead.Load() {
			return nil, errors.New("the peer closed the stream or the connection after the request was sent")
		}
		body, err := getBody()
		if err != nil {
			return nil, err
		}
		return &trackedBody{ReadCloser: body, wasRead: wasRead}, nil
	}
}

// trackedBody sets wasRead before it returns any byte of a request.
type trackedBody struct {
	io.ReadCloser
	wasRead *atomic.Bool
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	b.wasRead.Store(true)
	return b.ReadCloser.Read(buffer)
}

// bodyReadCallbackKey is the context key of a func() that the reader of a response calls whenever it has received bytes.
type bodyReadCallbackKey struct{}

// monitoredBody reports a response that breaks off.
type monitoredBody struct {
	io.ReadCloser
	reportFailure func()
	// onRead is the request's value of bodyReadCallbackKey, or nil.
	onRead func()
}

func (b *monitoredBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if size > 0 && b.onRead != nil {
		b.onRead()
	}
	if err != nil && !errors.Is(err, io.EOF) {
		b.reportFailure()
	}
	return size, err
}
