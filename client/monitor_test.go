package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func TestIdleStreamLeavesAFailedGateway(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	for failure, injectFailure := range map[string]func(*testing.T, *proxiedGateway){
		"frozen":  func(t *testing.T, g *proxiedGateway) { g.freezeProxy(t) },
		"unready": func(_ *testing.T, g *proxiedGateway) { g.isUnready.Store(true) },
	} {
		t.Run(failure, func(t *testing.T) {
			t.Parallel()
			first, second, config := startGatewayPair(t)
			startFollower(t, newClient(t, config))
			injectFailure(t, first)
			second.waitForStream(t)
		})
	}
}

func TestBusyStreamLeavesAStarvedGateway(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	first, second, config := startGatewayPair(t)
	first.isBusy.Store(true)
	startFollower(t, newClient(t, config))
	first.isStarved.Store(true)
	second.waitForStream(t)
}

func TestStreamWithoutItsProgressLeavesDespiteALongProbeInterval(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	first, second, config := startGatewayPair(t)
	first.probeInterval.Store(new("60000"))
	// The stream is not followed, so it has no timeout of its own.
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	stream, err := newClient(t, config).StreamCycles(ctx, &pb.StreamCyclesRequest{})
	require.NoError(t, err)
	stream.Receive()
	first.freezeProxy(t)
	if stream.Receive() || ctx.Err() != nil || second.connectionCount.Load() == 0 {
		t.Errorf("the stream has error=%v, expected a move to the second gateway", stream.Err())
	}
}

func TestCallLeavesAFrozenGatewayDespiteALongProbeInterval(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	for name, post := range postMethods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second, config := startGatewayPair(t)
			first.probeInterval.Store(new("60000"))
			api := newClient(t, config)
			startFollower(t, api)
			first.freezeProxy(t)
			ctx, cancel := context.WithTimeout(t.Context(), moveTimeout)
			defer cancel()
			require.NoError(t, post(ctx, api, &pb.PostObligationRequest{Id: "invoice"}))
			second.expectAttempts(t, "invoice", 1)
		})
	}
}

func TestIdleClientKeepsTheGatewaysProbeInterval(t *testing.T) {
	t.Parallel()
	first, _, config := startGatewayPair(t)
	first.probeInterval.Store(new("60000"))
	startFollower(t, newClient(t, config))
	readCount := first.readCount.Load()
	time.Sleep(1900 * time.Millisecond)
	// The acknowledgement of the gateway's settings can still be in flight.
	if laterCount := first.readCount.Load() - readCount; laterCount > 1 {
		t.Errorf("the idle client has written %d times, expected at most once", laterCount)
	}
}

func TestClientStaysUnlessAnotherGatewayIsReady(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	for _, failure := range []string{"silent", "unready"} {
		t.Run(failure, func(t *testing.T) {
			t.Parallel()
			first, second, config := startGatewayPair(t)
			startFollower(t, newClient(t, config))
			first.waitForStream(t)
			resumeFirst := func() {}
			if failure == "silent" {
				resumeFirst, _ = first.freezeProxy(t), second.freezeProxy(t)
			} else {
				second.isUnready.Store(true)
				first.isUnready.Store(true)
			}
			time.Sleep(3 * time.Second)
			resumeFirst()
			time.Sleep(time.Second)
			if reopenedCount := len(first.openedStreams) + len(second.openedStreams); reopenedCount > 0 {
				t.Errorf("the stream was reopened %d times, expected it to stay", reopenedCount)
			}
			if dialCount := second.connectionCount.Load(); dialCount > 3 {
				t.Errorf("the second gateway has dial_count=%d, expected at most 3", dialCount)
			}
		})
	}
}
