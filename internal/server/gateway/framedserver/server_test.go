package framedserver_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/api/framed"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/gateway/framedserver"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	idleTimeout, stallTimeout = 2 * time.Minute, 30 * time.Second
	baseURL                   = "https://gateway.invalid"
)

// fixture is one connection in virtual time. Its messages are obligations, of which only the ID and the amount matter.
type fixture struct {
	socket    net.Conn
	stop      context.CancelCauseFunc
	isUnready atomic.Bool
	// callCount is the number of running handlers.
	callCount, probeInterval, receivedProbeInterval atomic.Int64
	isClosed                                        atomic.Bool
	client                                          *framed.ClientConn
	token                                           string
}

// runFixture calls test with a connection that has no client yet.
func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancelCause(t.Context())
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		f := &fixture{socket: clientSocket, stop: stop}
		server := &framedserver.Server{
			ScheduleCall: scheduleCall,
			ServeCall:    f.serveCall, IdleTimeout: idleTimeout, StallTimeout: stallTimeout, ShutdownTimeout: time.Second,
			CheckReadiness: func() error {
				if f.isUnready.Load() {
					return errors.New("unready")
				}
				return nil
			},
			IsStarved:        f.isUnready.Load,
			GetProbeInterval: func() time.Duration { return time.Duration(f.probeInterval.Load()) },
			Logger:           slog.New(slog.DiscardHandler),
		}
		go func() {
			server.ServeConnection(ctx, serverSocket, serverSocket.Close)
			f.isClosed.Store(true)
		}()
		test(t, f)
		stop(nil)
		time.Sleep(2 * server.ShutdownTimeout)
	})
}

func scheduleCall(call *framedserver.Call, resume func(*pb.Error)) {
	if call.Method == "RefuseLater" {
		time.AfterFunc(time.Second, func() { resume(pb.NewError(apierror.Overloaded, "no capacity")) })
	} else {
		resume(nil)
	}
}

func (f *fixture) serveCall(ctx context.Context, call *framedserver.Call) error {
	f.callCount.Add(1)
	defer f.callCount.Add(-1)
	request := &pb.Obligation{}
	if err := call.Receive(request); err != nil {
		return err
	}
	call.PrepareResponse(ctx, framedserver.ResponseOptions{DetectsStall: true})
	switch call.Method {
	case "RepeatID":
		return call.Send(&pb.Obligation{Id: strings.Repeat(request.Id, int(request.Amount)), Debtor: call.Token, Urgent: call.IsBacklog})
	case "StreamForever":
		for message := (&pb.Obligation{Id: strings.Repeat("x", 1000)}); call.Send(message) == nil; {
			message.Amount++
		}
	case "ReturnError":
		refusal := pb.NewError(apierror.Overloaded, "%s", strings.Repeat(request.Id, int(request.Amount)))
		refusal.RetryAfterMs = 7
		return refusal
	case "CausePanic":
		panic("the test's panic")
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

// Do implements connect.HTTPClient.
func (f *fixture) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+f.token)
	return f.client.RoundTrip(request)
}

func (f *fixture) startClient() {
	f.client = framed.NewClientConn(f.socket, framed.ClientConfig{
		IdleTimeout:     idleTimeout / 2,
		OnProbeInterval: func(interval time.Duration) { f.receivedProbeInterval.Store(int64(interval)) },
	})
}

func (f *fixture) newMethod(name string) *connect.Client[pb.Obligation, pb.Obligation] {
	return connect.NewClient[pb.Obligation, pb.Obligation](f, baseURL+"/Service/"+name, connect.WithGRPC())
}

func (f *fixture) callMethod(ctx context.Context, name, id string, amount int64) (*pb.Obligation, error) {
	response, err := f.newMethod(name).CallUnary(ctx, connect.NewRequest(&pb.Obligation{Id: id, Amount: amount}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func (f *fixture) expectState(t *testing.T, expectedCallCount int64, expectsClosed bool) {
	t.Helper()
	synctest.Wait()
	if f.callCount.Load() != expectedCallCount || f.isClosed.Load() != expectsClosed {
		t.Errorf("call_count=%d and is_closed=%t, expected %d and %t",
			f.callCount.Load(), f.isClosed.Load(), expectedCallCount, expectsClosed)
	}
}

func expectError(t *testing.T, err error, expectedCode pb.ErrorCode, expectedText string) {
	t.Helper()
	if err == nil || contract.DecodeError(err).Code != expectedCode || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error=%.200v, expected code=%s and %q", err, expectedCode, expectedText)
	}
}

func TestResponsesOfEverySizeArriveWithTheirCallsToken(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		sizes := []int{0, 1, 3 * framed.WindowBytes}
		for size := framed.MaxPayloadBytes - 32; size <= framed.MaxPayloadBytes; size++ {
			sizes = append(sizes, size)
		}
		for index, size := range sizes {
			f.token = []string{"first", "first", "second", ""}[index%4]
			response, err := f.callMethod(t.Context(), "RepeatID", "x", int64(size))
			require.NoError(t, err)
			if response.Id != strings.Repeat("x", size) || response.Debtor != f.token {
				t.Errorf("the response has size=%d and token=%q, expected %d and %q", len(response.Id), response.Debtor, size, f.token)
			}
		}
	})
}

func TestErrorsKeepTheirFieldsAndEndOnlyTheirCall(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		_, err := f.callMethod(t.Context(), "CausePanic", "", 0)
		expectError(t, err, apierror.Internal, "panicked")
		_, err = f.callMethod(t.Context(), "RefuseLater", "", 0)
		expectError(t, err, apierror.Overloaded, "no capacity")
		for _, size := range []int64{1, 100_000} {
			_, err = f.callMethod(t.Context(), "ReturnError", "€", size)
			expectError(t, err, apierror.Overloaded, "€")
			if actual := contract.DecodeError(err); actual.RetryAfterMs != 7 || connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("retry_after_ms=%d and status=%s, expected 7 and resource_exhausted", actual.RetryAfterMs, connect.CodeOf(err))
			}
		}
		f.expectState(t, 0, false)
	})
}

func TestUnreadStreamBlocksNoOtherCallAndEndsAfterTheStallTimeout(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		stream, err := f.newMethod("StreamForever").CallServerStream(t.Context(), connect.NewRequest(&pb.Obligation{}))
		require.NoError(t, err)
		time.Sleep(stallTimeout - time.Second)
		f.expectState(t, 1, false)
		_, err = f.callMethod(t.Context(), "RepeatID", "x", 1)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		f.expectState(t, 0, false)
		messageCount := int64(0)
		for ; stream.Receive(); messageCount++ {
			if stream.Msg().Amount != messageCount {
				t.Fatalf("the message has amount=%d, expected %d", stream.Msg().Amount, messageCount)
			}
		}
		expectError(t, stream.Err(), apierror.Unavailable, "has not read the response")
		if messageCount*1000 > framed.WindowBytes {
			t.Errorf("the client has buffered message_count=%d, expected at most %d bytes", messageCount, framed.WindowBytes)
		}
	})
}

func TestCancellationEndsTheHandler(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		for _, method := range []string{"WaitForever", "StreamForever"} {
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _, _ = f.newMethod(method).CallServerStream(ctx, connect.NewRequest(&pb.Obligation{})) }()
			f.expectState(t, 1, false)
			cancel()
			f.expectState(t, 0, false)
			if available := f.client.Available(); available != framed.MaxCallCount {
				t.Errorf("method=%s leaves available=%d, expected %d", method, available, framed.MaxCallCount)
			}
		}
	})
}

func TestLostConnectionFailsItsCallsOnBothSides(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		time.AfterFunc(10*idleTimeout, func() { f.expectState(t, 1, false); _ = f.socket.Close() })
		_, err := f.callMethod(t.Context(), "WaitForever", "", 0)
		expectError(t, err, apierror.Unavailable, "closed")
		f.expectState(t, 0, true)
	})
}

func TestShutdownSendsItsCauseToEachCall(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		time.AfterFunc(time.Second, func() { f.stop(pb.NewError(apierror.Unavailable, "shutting down")) })
		_, err := f.callMethod(t.Context(), "WaitForever", "", 0)
		expectError(t, err, apierror.Unavailable, "shutting down")
		time.Sleep(time.Second)
		f.expectState(t, 0, true)
	})
}

func TestProbeReportsReadinessAndTheInterval(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		for interval, expectedStatus := range map[time.Duration]int{time.Second: http.StatusOK, time.Minute: http.StatusServiceUnavailable} {
			f.probeInterval.Store(int64(interval))
			f.isUnready.Store(expectedStatus != http.StatusOK)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, baseURL+contract.ProbePath, nil)
			require.NoError(t, err)
			response, err := f.client.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if actual := time.Duration(f.receivedProbeInterval.Load()); response.StatusCode != expectedStatus || actual != interval {
				t.Errorf("the probe has status=%d and interval=%s, expected %d and %s", response.StatusCode, actual, expectedStatus, interval)
			}
		}
	})
}

func TestClientClosesAnIdleConnectionBeforeTheGatewayDoes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startClient()
		time.Sleep(idleTimeout/2 + time.Second)
		f.expectState(t, 0, true)
		if f.client.Reserve() == nil {
			t.Error("Reserve has succeeded, expected the error of a closed connection")
		}
	})
}

func TestGatewayClosesTheConnectionOfAFaultyClient(t *testing.T) {
	t.Parallel()
	appendCall := func(frames []byte, id uint32, method string) []byte {
		return framed.AppendFrame(frames, framed.TypeCall, id, append([]byte{byte(len(method))}, method...))
	}
	var tooManyCalls []byte
	for id := range uint32(framed.MaxCallCount + 1) {
		tooManyCalls = appendCall(tooManyCalls, id, "WaitForever")
	}
	for name, testCase := range map[string]struct {
		input      []byte
		closeDelay time.Duration
	}{
		"HTTP request":     {input: []byte("GET / HTTP/1.1\r\n\r\n")},
		"unknown type":     {input: framed.AppendFrame(nil, framed.TypeEnd, 1, nil)},
		"empty call":       {input: framed.AppendFrame(nil, framed.TypeCall, 1, nil)},
		"truncated name":   {input: framed.AppendFrame(nil, framed.TypeCall, 1, []byte{3, 'a', 'b'})},
		"repeated ID":      {input: appendCall(appendCall(nil, 1, "WaitForever"), 1, "WaitForever")},
		"too many calls":   {input: tooManyCalls},
		"incomplete frame": {input: []byte{byte(framed.TypeToken), 0}, closeDelay: idleTimeout},
		"unread socket":    {input: appendCall(nil, 1, "StreamForever"), closeDelay: 2 * stallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				if _, err := f.socket.Write(testCase.input); err != nil && !errors.Is(err, io.ErrClosedPipe) {
					t.Fatal(err)
				}
				time.Sleep(testCase.closeDelay)
				f.expectState(t, 0, true)
			})
		})
	}
}

func TestBacklogHeaderReachesTheGateway(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.token = "token"
		f.startClient()
		for _, value := range []string{"true", ""} {
			request := connect.NewRequest(&pb.Obligation{})
			request.Header().Set(contract.BacklogHeader, value)
			response, err := f.newMethod("RepeatID").CallUnary(t.Context(), request)
			if err != nil || response.Msg.Urgent != (value != "") || response.Msg.Debtor != f.token {
				t.Errorf("header=%q has response=%v and error=%v, expected the header's value and the token", value, response, err)
			}
		}
	})
}
