package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// proxiedGateway is a gateway behind a TCP proxy that can hold back every byte, like a frozen process.
type proxiedGateway struct {
	scriptedGateway
	config  client.Config
	address string
	// frozen is write-locked while the proxy forwards nothing.
	frozen               sync.RWMutex
	isUnready, isStarved atomic.Bool
	// isBusy makes StreamCycles send a message every 20 ms.
	isBusy                     atomic.Bool
	probeInterval              atomic.Pointer[string]
	connectionCount, readCount atomic.Int64
	// openedStreams gets an element for each call of StreamCycles.
	openedStreams chan struct{}
}

func (g *proxiedGateway) StreamCycles(
	ctx context.Context, _ *pb.StreamCyclesRequest, stream *connect.ServerStream[pb.StreamCyclesResponse],
) error {
	err := stream.Send(&pb.StreamCyclesResponse{})
	g.openedStreams <- struct{}{}
	for err == nil && g.isBusy.Load() && wait.SleepUnlessDone(ctx, 20*time.Millisecond) {
		err = stream.Send(&pb.StreamCyclesResponse{})
	}
	<-ctx.Done()
	return err
}

func startProxiedGateway(t *testing.T, address string) *proxiedGateway {
	g := &proxiedGateway{openedStreams: make(chan struct{}, 100)}
	g.probeInterval.Store(new("500"))
	_, service := cervanev1connect.NewClearingServiceHandler(g)
	g.config = startTLSServer(t, httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(contract.ProbeIntervalHeader, *g.probeInterval.Load())
		if r.URL.Path != contract.ProbePath {
			service.ServeHTTP(w, r)
		} else if g.isUnready.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if g.isStarved.Load() {
			w.Header().Set(contract.StarvedHeader, "true")
		}
	})))
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	g.address = listener.Addr().String()
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			g.connectionCount.Add(1)
			go forwardConnection(t.Context(), gatedConnection{inbound, g}, g.config.Addresses[0])
		}
	}()
	return g
}

// forwardConnection returns when inbound, its connection to target, or ctx ends.
func forwardConnection(ctx context.Context, inbound net.Conn, target string) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = errors.Join(inbound.Close(), outbound.Close()) })
	go func() { defer cancel(); _, _ = io.Copy(inbound, outbound) }()
	defer cancel()
	_, _ = io.Copy(outbound, inbound)
}

type gatedConnection struct {
	net.Conn
	gateway *proxiedGateway
}

func (c gatedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.gateway.frozen.RLock()
	defer c.gateway.frozen.RUnlock()
	c.gateway.readCount.Add(1)
	return size, err
}

func (c gatedConnection) Write(data []byte) (int, error) {
	c.gateway.frozen.RLock()
	defer c.gateway.frozen.RUnlock()
	return c.Conn.Write(data)
}

func (g *proxiedGateway) freezeProxy(t *testing.T) (resume func()) {
	g.frozen.Lock()
	resume = sync.OnceFunc(g.frozen.Unlock)
	t.Cleanup(resume)
	return resume
}

// startGatewayPair returns two gateways, and the configuration of a client that begins with the first.
func startGatewayPair(t *testing.T) (first, second *proxiedGateway, config client.Config) {
	first, second = startProxiedGateway(t, "127.0.0.1:0"), startProxiedGateway(t, "127.0.0.1:0")
	config = first.config
	config.Addresses = []string{first.address, second.address}
	return first, second, config
}

// startFollower follows a stream until the end of the test, and returns after its first message.
func startFollower(t *testing.T, api *client.Client) {
	received := make(chan struct{})
	reportMessage := sync.OnceFunc(func() { close(received) })
	go func() {
		_ = api.FollowCycles(t.Context(), &pb.StreamCyclesRequest{}, func(*pb.StreamCyclesResponse) error {
			reportMessage()
			return nil
		})
	}()
	select {
	case <-received:
	case <-time.After(time.Minute):
		t.Fatal("the stream has no message after a minute")
	}
}

// moveTimeout is below the earliest timeout that ends a connection or a stream without a replacement.
const moveTimeout = 8 * time.Second

func (g *proxiedGateway) waitForStream(t *testing.T) {
	t.Helper()
	select {
	case <-g.openedStreams:
	case <-time.After(moveTimeout):
		t.Fatalf("the gateway at %s has no stream after timeout=%s", g.address, moveTimeout)
	}
}
