package client_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
	"github.com/cervane/cervane/test/longtest"
)

func (partitionedGateway) WatchAccount(context.Context, *pb.GetAccountRequest, *connect.ServerStream[pb.Account]) error {
	return contract.EncodeError(errPartitioned)
}

func (*healthyGateway) WatchAccount(_ context.Context, _ *pb.GetAccountRequest, s *connect.ServerStream[pb.Account]) error {
	return s.Send(&pb.Account{})
}

// StreamParticipantEvents reports the progress of ledger 1 alone.
func (partitionedGateway) StreamParticipantEvents(
	ctx context.Context, _ *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch],
) (err error) {
	for err == nil && wait.SleepUnlessDone(ctx, time.Second) {
		err = stream.Send(&pb.LedgerEventBatch{Ledger: 1})
	}
	return err
}

func (*healthyGateway) StreamParticipantEvents(
	_ context.Context, _ *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	return stream.Send(&pb.LedgerEventBatch{Ledger: 2})
}

func TestWatchLeavesAGatewayThatCannotServe(t *testing.T) {
	_, config := startServer(t, partitionedGateway{})
	api := newFailoverClient(t, config.Addresses[0])
	for attempt, isMessageExpected := range []bool{false, true} {
		stream, err := api.WatchAccount(t.Context(), &pb.GetAccountRequest{})
		if hasMessage := err == nil && stream.Receive(); hasMessage != isMessageExpected {
			t.Errorf("attempt=%d has_message=%t, expected %t", attempt, hasMessage, isMessageExpected)
		}
	}
}

func TestFollowParticipantLeavesAGatewayThatMissesOneLedger(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	_, config := startServer(t, partitionedGateway{})
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	errReceived, request := errors.New("ledger 2 was heard"), &pb.StreamParticipantEventsRequest{Ledgers: []uint32{1, 2}}
	err := newFailoverClient(t, config.Addresses[0]).FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		if batch.Ledger == 2 {
			return errReceived
		}
		return nil
	})
	if !errors.Is(err, errReceived) {
		t.Errorf("error=%v, expected a batch of ledger 2", err)
	}
}

const downlinkBytesPerSecond = 64_000

// backlogGateway reports the progress of ledger 2, and then sends a batch of ledger 1 that takes the downlink over 15 s.
type backlogGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
}

func (backlogGateway) StreamParticipantEvents(
	ctx context.Context, _ *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	// Compression cannot shrink the padding below the size of its random bytes.
	padding := make([]byte, 15*downlinkBytesPerSecond)
	_, _ = rand.Read(padding)
	obligation := &pb.Obligation{Reference: base64.StdEncoding.EncodeToString(padding)}
	event := &pb.LedgerEvent{Kind: &pb.LedgerEvent_Obligation{Obligation: &pb.ObligationEvent{Obligation: obligation}}}
	err := errors.Join(stream.Send(&pb.LedgerEventBatch{Ledger: 2, TimeMs: 2}),
		stream.Send(&pb.LedgerEventBatch{Ledger: 1, TimeMs: 1, Events: []*pb.LedgerEvent{event}}))
	<-ctx.Done()
	return err
}

// throttledWriter writes at downlinkBytesPerSecond.
type throttledWriter struct{ io.Writer }

func (w throttledWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / downlinkBytesPerSecond)
	return w.Writer.Write(data)
}

// startThrottledProxy returns the address of a proxy that limits the downlink from targetAddress.
func startThrottledProxy(t *testing.T, targetAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = downstream.Close()
				return
			}
			context.AfterFunc(t.Context(), func() { _ = errors.Join(downstream.Close(), upstream.Close()) })
			go func() { _, _ = io.Copy(upstream, downstream) }()
			// The wrapper hides the connection's WriteTo, which would ignore the buffer's size.
			go func() {
				_, _ = io.CopyBuffer(throttledWriter{downstream}, struct{ io.Reader }{upstream}, make([]byte, 2000))
			}()
		}
	}()
	return listener.Addr().String()
}

func TestFollowParticipantReceivesLargeBatchOnSlowDownlink(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	_, config := startServer(t, backlogGateway{})
	config.Addresses = []string{startThrottledProxy(t, config.Addresses[0]), startThrottledProxy(t, config.Addresses[0])}
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	errReceived, request := errors.New("the batch has arrived"), &pb.StreamParticipantEventsRequest{Ledgers: []uint32{1, 2}}
	err := newClient(t, config).FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		if len(batch.Events) > 0 {
			return errReceived
		}
		return nil
	})
	if !errors.Is(err, errReceived) {
		t.Errorf("error=%v, expected the batch of ledger 1", err)
	}
}

// dividingGateway sends one part of a flat batch in two messages, and breaks off its first stream between them.
type dividingGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	streamCount atomic.Int64
}

func (g *dividingGateway) StreamFlatEvents(
	_ context.Context, request *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.FlatEventBatch],
) error {
	err := stream.Send(&pb.FlatEventBatch{Ledger: 1, Cursor: request.AfterCursors[1], Events: []*pb.FlatEvent{{Id: "first"}}})
	if err != nil || g.streamCount.Add(1) == 1 {
		return err
	}
	return stream.Send(&pb.FlatEventBatch{Ledger: 1, Cursor: 9, Events: []*pb.FlatEvent{{Id: "second"}}})
}

func TestFlatEventsArePassedOnOnlyWithANewCursor(t *testing.T) {
	_, config := startServer(t, &dividingGateway{})
	request := &pb.StreamParticipantEventsRequest{Ledgers: []uint32{1}, AfterCursors: map[uint32]uint64{1: 5}}
	var first *pb.FlatEventBatch
	err := newClient(t, config).FollowFlatEvents(t.Context(), request, func(batch *pb.FlatEventBatch) error {
		first = batch
		return context.Canceled
	})
	if first.GetCursor() != 9 || len(first.Events) != 2 {
		t.Errorf("batch={%v} with error=%v, expected both events and cursor=9", first, err)
	}
}
