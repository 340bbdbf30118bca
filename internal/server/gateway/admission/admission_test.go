package admission

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newTestController returns a controller whose lag is the value of the result, and whose guaranteed calls are spent.
func newTestController(t *testing.T) (*Controller, *atomic.Int64) {
	controller, err := NewController(nil)
	require.NoError(t, err)
	t.Cleanup(controller.meter.close)
	var lag atomic.Int64
	controller.getLag = func() time.Duration { return time.Duration(lag.Load()) }
	controller.guaranteedCalls = newRateLimiter(1, 0)
	return controller, &lag
}

// startCall returns a channel that gets the refusal of call, or nil.
func startCall(controller *Controller, call Call) <-chan *pb.Error {
	refusals := make(chan *pb.Error, 1)
	call.Resume = func(refusal *pb.Error) { refusals <- refusal }
	if controller.TryAdmitCall() {
		call.Resume(nil)
	} else {
		controller.HoldCall(call)
	}
	return refusals
}

func TestLagRefusesBusyParticipantsFirstAndEventStreamsLast(t *testing.T) {
	t.Parallel()
	const callCount = 1600
	// The shares are those of a 100th stream, a second call and a first stream.
	for lag, expectedShares := range map[time.Duration][3]string{
		0:                {"all", "all", "all"},
		referenceLag:     {"some", "all", "all"},
		maxStreamLag / 2: {"none", "some", "all"},
		2 * maxStreamLag: {"none", "none", "some"},
		time.Hour:        {"none", "none", "none"},
	} {
		synctest.Test(t, func(t *testing.T) {
			controller, storedLag := newTestController(t)
			controller.threadCount = 1
			storedLag.Store(int64(lag))
			var results [3][]<-chan *pb.Error
			for index := range callCount {
				for kind, call := range [...]Call{{RunningCount: 99, IsEventStream: true}, {RunningCount: 1}, {IsEventStream: true}} {
					call.Participant = fmt.Sprint(kind, "/", index)
					results[kind] = append(results[kind], startCall(controller, call))
				}
			}
			var actualShares [3]string
			for kind := range results {
				admittedCount := 0
				for _, refusals := range results[kind] {
					if err := <-refusals; err == nil {
						admittedCount++
					} else if err.Code != apierror.Overloaded || !err.Retryable || err.RetryAfterMs == 0 {
						t.Fatalf("error={%v}, expected a retryable %s with retry_after_ms", err, apierror.Overloaded)
					}
				}
				actualShares[kind] = cmp.Or(map[int]string{0: "none", callCount: "all"}[admittedCount], "some")
			}
			if actualShares != expectedShares {
				t.Errorf("lag=%s admits shares=%v, expected %v", lag, actualShares, expectedShares)
			}
		})
	}
}

func TestOneParticipantsFloodIsBoundedAndDisplacesNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, lag := newTestController(t)
		controller.threadCount = 1
		lag.Store(int64(maxStreamLag))
		for range maxPreferredCalls + maxHeldCalls {
			startCall(controller, Call{Participant: "busy"})
		}
		if len(startCall(controller, Call{Participant: "busy"})) == 0 {
			t.Errorf("the call is held, expected a refusal beyond max_held_calls=%d", maxHeldCalls)
		}
		if err := <-startCall(controller, Call{Participant: "quiet"}); err != nil {
			t.Errorf("another participant has error={%v}, expected none", err)
		}
		time.Sleep(2 * holdDuration)
	})
}

func TestHeldCallOutlastsAShortLag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, lag := newTestController(t)
		lag.Store(int64(time.Second))
		time.AfterFunc(holdDuration/2, func() { lag.Store(0) })
		if err := <-startCall(controller, Call{}); err != nil {
			t.Errorf("error={%v}, expected none", err)
		}
	})
}

func TestSomeCallsAreAdmittedAtAnyLag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, lag := newTestController(t)
		controller.guaranteedCalls = newRateLimiter(1, 3)
		lag.Store(int64(time.Hour))
		for index := range 4 {
			if err := <-startCall(controller, Call{}); (err == nil) != (index < 3) {
				t.Errorf("call %d has error={%v}, expected one only after the burst of 3", index, err)
			}
		}
	})
}

func TestMeterSeesBusyGoroutines(t *testing.T) {
	meter, err := newLagMeter()
	require.NoError(t, err)
	go meter.receiveProbes(t.Context())
	var busy sync.WaitGroup
	var hasLag atomic.Bool
	deadline := time.Now().Add(time.Minute)
	for range 50 * runtime.GOMAXPROCS(0) {
		busy.Go(func() {
			for !hasLag.Load() && time.Now().Before(deadline) {
				hasLag.CompareAndSwap(false, meter.getLag() > referenceLag)
			}
		})
	}
	if busy.Wait(); !hasLag.Load() {
		t.Fatalf("the lag stayed below %s", referenceLag)
	}
	for meter.getLag() > referenceLag {
		if time.Sleep(probeInterval); time.Now().After(deadline) {
			t.Fatal("the lag has outlasted the load")
		}
	}
}

// pipeListener accepts the connections that dialPipe opens.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l pipeListener) dialPipe() (clientEnd, serverEnd net.Conn) {
	clientEnd, serverEnd = net.Pipe()
	l.connections <- serverEnd
	synctest.Wait()
	return clientEnd, serverEnd
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.connections)
	return nil
}

func expectClosed(t *testing.T, connection net.Conn) {
	t.Helper()
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a read has error=%v, expected the gateway to have closed the connection", err)
	}
}

func TestLaggingGatewayClosesOldConnectionsAndServesTheNewestFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, lag := newTestController(t)
		lag.Store(int64(maxStreamLag))
		inner := pipeListener{connections: make(chan net.Conn)}
		listener := controller.newPacedListener(inner, 10, 1)
		defer listener.Close()
		listener.guaranteedHandshakes = newRateLimiter(1, 0)
		accepted := make(chan net.Conn, 1)
		go func() {
			connection, _ := listener.Accept()
			accepted <- connection
		}()
		oldest, _ := inner.dialPipe()
		expectClosed(t, oldest)
		inner.dialPipe()
		_, newest := inner.dialPipe()
		lag.Store(0)
		if (<-accepted).(*countedConnection).Conn != newest {
			t.Error("the listener has passed on an older connection than the newest")
		}
	})
}

func TestListenerKeepsItsLimitOfConnections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, _ := newTestController(t)
		inner := pipeListener{connections: make(chan net.Conn)}
		listener := controller.newPacedListener(inner, 1, 1)
		defer listener.Close()
		for range 2 {
			inner.dialPipe()
			accepted, err := listener.Accept()
			require.NoError(t, err)
			surplus, _ := inner.dialPipe()
			expectClosed(t, surplus)
			require.NoError(t, errors.Join(accepted.Close(), accepted.Close()))
		}
	})
}

func TestPauseGrowsWithTheRefusalsAndTheirCost(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		refusalCount      int
		isFramed          bool
		expectedPause     time.Duration
		expectsOverloaded bool
	}{
		{refusalCount: 1, expectedPause: minPause},
		{refusalCount: 3 * httpRefusalsPerSecond, expectedPause: 3 * time.Second, expectsOverloaded: true},
		{refusalCount: 3 * httpRefusalsPerSecond, isFramed: true, expectedPause: minPause, expectsOverloaded: true},
		{refusalCount: 9 * framedRefusalsPerSecond, isFramed: true, expectedPause: maxPause, expectsOverloaded: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			controller, _ := newTestController(t)
			controller.threadCount = 1
			var refusal *pb.Error
			for range testCase.refusalCount {
				refusal = controller.newRefusal(testCase.isFramed)
			}
			if refusal.RetryAfterMs != testCase.expectedPause.Milliseconds() || controller.IsOverloaded() != testCase.expectsOverloaded {
				t.Errorf("%+v has error={%v} and is_overloaded=%t", testCase, refusal, controller.IsOverloaded())
			}
			if time.Sleep(maxPause); controller.IsOverloaded() {
				t.Errorf("the overload has outlasted its last refusal by %s", maxPause)
			}
		})
	}
}
