package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// gatewayName is in the certificate of the test servers. No test passes it to the system's resolver.
const gatewayName = "example.com"

func replaceHost(address, host string) string {
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(host, port)
}

func TestClientsSpreadOverTheGateways(t *testing.T) {
	t.Parallel()
	first, second, config := startGatewayPair(t)
	config.KeepAddressOrder = false
	for range 40 {
		require.NoError(t, postMethods["unary"](t.Context(), newClient(t, config), &pb.PostObligationRequest{}))
	}
	if first.connectionCount.Load() == 0 || second.connectionCount.Load() == 0 {
		t.Errorf("the gateways have %d and %d connections, expected some each",
			first.connectionCount.Load(), second.connectionCount.Load())
	}
}

func TestConcurrentCallsShareDialsThatBackOff(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var dialCount atomic.Int64
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			dialCount.Add(1)
			_ = inbound.Close()
		}
	}()
	api := newClient(t, client.Config{Addresses: []string{listener.Addr().String()}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() { _, _ = api.PostObligation(ctx, &pb.PostObligationRequest{}) })
	}
	calls.Wait()
	if dialCount.Load() > 10 {
		t.Errorf("dial_count=%d, expected at most 10", dialCount.Load())
	}
}

// interceptingContext calls callback when net/http asks for the trace of a request, which it does after the selection of
// its connection and before it sends anything.
type interceptingContext struct {
	context.Context
	callback func()
}

func (c interceptingContext) Value(key any) any {
	if fmt.Sprintf("%T", key) == "httptrace.clientEventContextKey" {
		c.callback()
	}
	return c.Context.Value(key)
}

func TestUnsentRequestMovesToAnotherConnection(t *testing.T) {
	t.Parallel()
	_, config := startServer(t, echoGateway{})
	api, wasIntercepted := newClient(t, config), false
	ctx := interceptingContext{Context: t.Context(), callback: sync.OnceFunc(func() {
		// This call makes the selected connection unusable for later requests.
		closingCtx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Connection", "close")
		_, err := api.IssueToken(closingCtx, &pb.IssueTokenRequest{})
		wasIntercepted = err == nil
	})}
	// IssueToken is not retried.
	if response, err := api.IssueToken(ctx, &pb.IssueTokenRequest{Subject: "alice"}); response.GetToken() != "alice" || !wasIntercepted {
		t.Errorf("response=%v, error=%v and was_intercepted=%t, expected a token after the interception", response, err, wasIntercepted)
	}
}

func TestOneNameStandsForSeveralGateways(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the address 127.0.0.2 by default")
	}
	second := startProxiedGateway(t, "127.0.0.2:0")
	first := startProxiedGateway(t, replaceHost(second.address, "127.0.0.3"))
	config := first.config
	config.Addresses = []string{replaceHost(first.address, gatewayName)}
	api := newClient(t, config)
	var lookupCount atomic.Int64
	api.SetLookupFunc(func(ctx context.Context, _ string) ([]string, error) {
		// The nameserver stops answering after the first lookup.
		if lookupCount.Add(1) > 1 {
			return nil, wait.SleepFor(ctx, time.Hour)
		}
		return []string{"127.0.0.2", "127.0.0.3"}, nil
	})
	startFollower(t, api)
	select {
	case <-first.openedStreams:
	case <-second.openedStreams:
		first, second = second, first
	}
	first.freezeProxy(t)
	second.waitForStream(t)
}

func TestSlowLookupDoesNotCountTowardsTheDial(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	_, _, config := startGatewayPair(t)
	config.Addresses = []string{replaceHost(config.Addresses[0], gatewayName), replaceHost(config.Addresses[1], gatewayName)}
	config.RetryTimeout = -1
	api := newClient(t, config)
	api.SetLookupFunc(func(ctx context.Context, _ string) ([]string, error) {
		return []string{"127.0.0.1"}, wait.SleepFor(ctx, 11*time.Second)
	})
	require.NoError(t, postMethods["unary"](t.Context(), api, &pb.PostObligationRequest{}))
}

func TestClientUsesTheProxyOfTheEnvironment(t *testing.T) {
	_, config := startServer(t, &scriptedGateway{})
	gatewayAddress, namedAddress := config.Addresses[0], replaceHost(config.Addresses[0], gatewayName)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != namedAddress {
			t.Errorf("the proxy got %s %s, expected CONNECT %s", request.Method, request.Host, namedAddress)
		}
		if inbound, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			_, _ = io.WriteString(inbound, "HTTP/1.1 200 OK\r\n\r\n")
			forwardConnection(t.Context(), inbound, gatewayAddress)
		}
	}))
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "other.invalid")
	config.Addresses, config.RetryTimeout = []string{namedAddress}, -1
	api := newClient(t, config)
	api.SetLookupFunc(func(context.Context, string) ([]string, error) {
		return nil, errors.New("only the proxy can resolve the name")
	})
	for _, post := range postMethods {
		require.NoError(t, post(t.Context(), api, &pb.PostObligationRequest{}))
	}
}
