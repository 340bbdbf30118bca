package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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
