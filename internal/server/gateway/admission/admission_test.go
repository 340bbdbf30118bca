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
	if call.Kind != KindBacklog && controller.TryAdmitCall() {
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
				for kind, call := range [...]Call{{RunningCount: 99, Kind: KindEventStream}, {RunningCount: 1}, {Kind: KindEventStream}} {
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
	// The busy goroutines would take every core from other packages' tests.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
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
				refusal = controller.newRefusal(Call{IsFramed: testCase.isFramed})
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

// measureAdmission starts 3,000 calls like each of templates in every second for duration, all of different participants.
// It returns, for each template, the share that was admitted and the longest pause that a refusal asked for.
func measureAdmission(controller *Controller, duration time.Duration, templates ...Call) (shares []float64, pauses []time.Duration) {
	const interval = time.Second / 3000
	results := make([][]<-chan *pb.Error, len(templates))
	for index := range duration / interval {
		for kind, call := range templates {
			call.Participant = fmt.Sprint(kind, "/", int(index))
			results[kind] = append(results[kind], startCall(controller, call))
		}
		time.Sleep(interval)
	}
	shares, pauses = make([]float64, len(templates)), make([]time.Duration, len(templates))
	for kind := range results {
		admittedCount := 0
		for _, refusals := range results[kind] {
			if err := <-refusals; err == nil {
				admittedCount++
			} else {
				pauses[kind] = max(pauses[kind], time.Duration(err.RetryAfterMs)*time.Millisecond)
			}
		}
		shares[kind] = float64(admittedCount) / float64(len(results[kind]))
	}
	return shares, pauses
}

func TestBacklogGetsOnlySpareCapacityAndIsNoOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, lag := newTestController(t)
		controller.threadCount = 1
		lag.Store(int64(referenceLag))
		shares, pauses := measureAdmission(controller, 3*time.Second, Call{Kind: KindBacklog}, Call{RunningCount: maxPreferredCalls})
		if shares[0] < 0.5 || pauses[0] != maxPause || shares[1] != 1 || controller.IsOverloaded() {
			t.Errorf("the backlog and new calls have shares=%.2f and pauses=%v with is_overloaded=%t, expected refusals only of "+
				"the backlog's surplus, and no overload", shares, pauses, controller.IsOverloaded())
		}
		if pause := controller.newRefusal(Call{Kind: KindEventStream}).RetryAfterMs; pause != minPause.Milliseconds() {
			t.Errorf("the first refusal of a stream has retry_after_ms=%d, expected %s", pause, minPause)
		}
	})
}

// The calls that a failed gateway has not answered reach the next one together with their member's stream.
func TestStreamHasPrecedenceBesideItsMembersResentCalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, lag := newTestController(t)
		controller.threadCount = 1
		lag.Store(int64(maxStreamLag / 2))
		if shares, _ := measureAdmission(controller, time.Second, Call{}, Call{Kind: KindEventStream, RunningCount: 16}); shares[1] != 1 {
			t.Errorf("streams have admitted_share=%.2f, expected 1", shares[1])
		}
	})
}

func TestBacklogWaitsAfterANewCallHasWaited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		controller, lag := newTestController(t)
		lag.Store(int64(time.Hour))
		time.AfterFunc(2*maxWaitBesideBacklog, func() { lag.Store(0) })
		if err := <-startCall(controller, Call{}); err != nil {
			t.Fatalf("the new call has error={%v}, expected none", err)
		}
		startTime := time.Now()
		for _, expectsRefusal := range []bool{true, false} {
			if err := <-startCall(controller, Call{Kind: KindBacklog}); (err != nil) != expectsRefusal {
				t.Errorf("after %s the backlog has error={%v}, expected one only within %s", time.Since(startTime), err, backlogDelay)
			}
		}
	})
}
