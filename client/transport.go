package client

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// failoverTransport sends each request to the current gateway, and selects the
// next one when a request gets no response or loses it.
type failoverTransport struct {
	// bulk opens a connection for each ledger's stream. Outcomes and results then do not queue
	// behind events, and the limit of one TCP connection applies to each ledger alone.
	base, bulk      *http.Transport
	compressStreams bool
	addresses       []string
	currentIndex    atomic.Int64
}

func newFailoverTransport(addresses []string, trust *trustStore) *failoverTransport {
	liveness := singleGatewayLiveness
	if len(addresses) > 1 {
		liveness = failoverLiveness
	}
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	newTransport := func(isSingleUse bool) *http.Transport {
		return &http.Transport{
			Protocols:         &protocols,
			DialTLSContext:    (&gatewayDialer{trust: trust, liveness: liveness}).dialTLS,
			IdleConnTimeout:   time.Minute,
			DisableKeepAlives: isSingleUse,
			HTTP2: &http.HTTP2Config{
				SendPingTimeout:  liveness.pingInterval,
				PingTimeout:      maxPingDelay,
				MaxReadFrameSize: 1 << 20,
			},
		}
	}
	return &failoverTransport{addresses: slices.Clone(addresses), base: newTransport(false), bulk: newTransport(true)}
}

func (t *failoverTransport) sendRequest(request *http.Request) (*http.Response, error) {
	index := t.currentIndex.Load()
	reportFailure := func() {
		if request.Context().Err() == nil {
			// Concurrent failures on one gateway advance the index once.
			t.currentIndex.CompareAndSwap(index, (index+1)%int64(len(t.addresses)))
		}
	}
	target := *request.URL
	target.Host = t.addresses[index]
	routed := *request
	routed.URL, routed.Host = &target, target.Host
	transport := t.base
	if target.Path == cervanev1connect.ClearingServiceStreamLedgerEventsProcedure {
		transport = t.bulk
	}
	response, err := transport.RoundTrip(&routed)
	if err != nil {
		reportFailure()
		return nil, err
	}
	response.Body = &monitoredBody{ReadCloser: response.Body, reportFailure: reportFailure}
	return response, nil
}

// monitoredBody reports a response that breaks off.
type monitoredBody struct {
	io.ReadCloser
	reportFailure func()
}

func (b *monitoredBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.reportFailure()
	}
	return size, err
}
