package streams

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// StreamParticipantEvents implements ClearingService. Its context must have an httpio.Flusher.
func (s *Service) StreamParticipantEvents(
	ctx context.Context, request *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	events, err := s.openEventStream(ctx, request, &responseSink{
		stream: stream, flusher: httpio.GetFlusher(ctx), maxPartBytes: getMaxPartBytes(stream.Conn()),
		message: pb.LedgerEventBatch{ClusterId: s.cluster.ID},
	})
	if err != nil {
		return err
	}
	if err := events.start.acknowledgeRequest(func(message any) error {
		defer httpio.GetFlusher(ctx).FlushNow()
		return stream.Conn().Send(message)
	}); err != nil {
		return err
	}
	events.reportsPresence = access.GetCaller(ctx).MayLockLegs()
	return events.followLedgers(ctx)
}

// openEventStream checks request, sets its participant, and returns a stream to sink that has not started.
func (s *Service) openEventStream(
	ctx context.Context, request *pb.StreamParticipantEventsRequest, sink eventSink,
) (*eventStream, error) {
	ledgers, err := s.groups.SelectLedgers(request.Ledgers)
	cursorLedgers := slices.Sorted(maps.Keys(request.AfterCursors))
	_, cursorError := s.groups.SelectLedgers(cursorLedgers)
	caller := access.GetCaller(ctx)
	if err := apierror.GetFirst(caller.ResolveOwner("participant", &request.Participant), err, cursorError); err != nil {
		return nil, err
	}
	for _, ledger := range cursorLedgers {
		if err := s.checkHistory(request.ClusterId, config.RoleLedger, ledger, request.AfterCursors[ledger]); err != nil {
			return nil, err
		}
	}
	events := newEventStream(request.Participant, len(ledgers), sink)
	events.start = s.getStartTime(request.StartAgeMs)
	for index, ledger := range ledgers {
		cursor, hasCursor := request.AfterCursors[ledger.Number]
		isAddedLater := request.LastFromTipLedger != 0 && ledger.Number > request.LastFromTipLedger
		follower := &events.followers[index]
		follower.feed, follower.cursor = s.feeds.getFeed(ledger), cursor
		follower.startsAtTip = request.FromTip && !hasCursor && !isAddedLater
	}
	return events, nil
}

// responseSink is the eventSink of StreamParticipantEvents.
type responseSink struct {
	stream       *connect.ServerStream[pb.LedgerEventBatch]
	flusher      httpio.Flusher
	maxPartBytes int
	// message is reused for every batch.
	message pb.LedgerEventBatch
}

func (s *responseSink) sendBatch(ledger uint32, previousCursor uint64, batch *eventBatch) error {
	s.message.Ledger, s.message.Cursor, s.message.TimeMs = ledger, batch.cursor, batch.timeMS
	if len(batch.events) == 0 {
		return s.stream.Send(&s.message)
	}
	defer httpio.AttachEncodedFields(&s.message, nil)
	if len(batch.events) <= s.maxPartBytes {
		return s.stream.Send(httpio.AttachEncodedFields(&s.message, batch.events))
	}
	events, _, err := splitItems(batch.events, eventsField)
	if err != nil {
		return pb.NewError(apierror.Internal, "decode the events at cursor=%d: %v", batch.cursor, err)
	}
	parts := pb.SplitPart(pb.DecodeCursor(previousCursor), batch.cursor, events, s.maxPartBytes)
	return sendParts(s.stream, &s.message, &s.message.Cursor, eventsField, parts)
}

func (s *responseSink) flush() { s.flusher.FlushNow() }
