package streams

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// WatchIdleTimeout ends a watch that gets no message from its group, so that its client can try another gateway.
const WatchIdleTimeout = 12 * time.Second

// WatchAccount implements ClearingService.
func (s *Service) WatchAccount(
	ctx context.Context, request *pb.GetAccountRequest, stream *connect.ServerStream[pb.Account],
) error {
	return watchValue(ctx, s, stream, func() (watchedValue[*pb.Account], *pb.Error) {
		account, cursor, err := s.queries.ReadAccount(ctx, request)
		return watchedValue[*pb.Account]{
			value: account, ledger: request.Ledger, participant: request.Participant, cursor: cursor,
		}, err
	})
}

// WatchObligation implements ClearingService.
func (s *Service) WatchObligation(
	ctx context.Context, request *pb.GetObligationRequest, stream *connect.ServerStream[pb.Obligation],
) error {
	return watchValue(ctx, s, stream, func() (watchedValue[*pb.Obligation], *pb.Error) {
		obligation, cursor, err := s.queries.ReadObligation(ctx, request)
		return watchedValue[*pb.Obligation]{
			value: obligation, ledger: request.Ledger, participant: request.Debtor, cursor: cursor,
			isFinal: obligation.GetState() != pb.ObligationState_OBLIGATION_STATE_OPEN,
		}, err
	})
}

// watchedValue is an account or an obligation as of a cursor of its ledger. Only
// an event of participant changes it.
type watchedValue[Value any] struct {
	value       Value
	ledger      uint32
	participant string
	cursor      uint64
	isFinal     bool
}

var errWatchFinished = errors.New("the watched value is final")

// watchValue sends what read returns, at first and whenever it has changed.
// Changes in quick succession may be sent as one.
func watchValue[Message any, Value interface {
	*Message
	proto.Message
}](
	ctx context.Context, s *Service, stream *connect.ServerStream[Message],
	read func() (watchedValue[Value], *pb.Error),
) error {
	last, readError := read()
	if readError != nil {
		return readError
	}
	if err := stream.Send(last.value); err != nil || last.isFinal {
		return err
	}
	ledger, readError := s.groups.GetLedger(last.ledger)
	if readError != nil {
		return readError
	}
	followCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(WatchIdleTimeout, cancel)
	defer watchdog.Stop()
	events := newEventStream(last.participant, 1, watchSink(func(batch *eventBatch) error {
		watchdog.Stop()
		defer watchdog.Reset(WatchIdleTimeout)
		if len(batch.events) == 0 || batch.cursor <= last.cursor {
			return nil
		}
		current, readError := read()
		if readError != nil {
			return readError
		}
		hasChanged := !proto.Equal(current.value, last.value)
		last = current
		if !hasChanged {
			return nil
		}
		if err := stream.Send(current.value); err != nil || !current.isFinal {
			return err
		}
		return errWatchFinished
	}))
	events.followers[0].feed, events.followers[0].cursor = s.feeds.getFeed(ledger), last.cursor
	switch err := events.followLedgers(followCtx); {
	case errors.Is(err, errWatchFinished):
		return nil
	case followCtx.Err() != nil && ctx.Err() == nil:
		return ledger.ConvertError(followCtx.Err())
	default:
		return err
	}
}

// watchSink is the eventSink of a watch, whose messages need no flush.
type watchSink func(*eventBatch) error

func (s watchSink) sendBatch(_ uint32, _ uint64, batch *eventBatch) error { return s(batch) }

func (watchSink) flush() {}
