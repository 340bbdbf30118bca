package streams

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/flatevent"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// StreamFlatEvents implements ClearingService.
func (s *Service) StreamFlatEvents(
	ctx context.Context, request *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.FlatEventBatch],
) error {
	sink := &flatSink{ctx: ctx, service: s, request: request, stream: stream}
	events, err := s.openEventStream(ctx, request, sink)
	if err != nil {
		return err
	}
	if err := events.start.acknowledgeRequest(stream.Conn().Send); err != nil {
		return err
	}
	return events.followLedgers(ctx)
}

// flatSink is the eventSink of StreamFlatEvents.
type flatSink struct {
	ctx     context.Context
	service *Service
	request *pb.StreamParticipantEventsRequest
	stream  *connect.ServerStream[pb.FlatEventBatch]
}

// eventRecords holds the flat events of one ledger event.
type eventRecords []*pb.FlatEvent

// SizeVT implements pb.Sizer.
func (r eventRecords) SizeVT() int { return (&pb.FlatEventBatch{Events: r}).SizeVT() }

// sendBatch gives each part the partial cursor of its ledger events, from which the ledger's history can resume.
func (s *flatSink) sendBatch(ledger uint32, previousCursor uint64, batch *eventBatch) error {
	events, err := s.convertBatch(ledger, previousCursor, batch)
	if err != nil {
		return err
	}
	for part, cursor := range pb.SplitPart(pb.DecodeCursor(previousCursor), batch.cursor, events, maxJSONPartBytes) {
		message := &pb.FlatEventBatch{Ledger: ledger, ClusterId: s.service.cluster.ID, TimeMs: batch.timeMS}
		records := slices.Concat(part...)
		// gRPC limits a message's size. In JSON a part stays whole, so that each message that a client gets advances it.
		for getMaxPartBytes(s.stream.Conn()) == pb.MaxStreamItemBytes {
			count := pb.CountFittingItems(records, pb.MaxStreamItemBytes)
			if count == len(records) {
				break
			}
			message.Cursor, message.Events, records = previousCursor, records[:count], records[count:]
			if err := s.stream.Send(message); err != nil {
				return err
			}
		}
		message.Cursor, message.Events, previousCursor = cursor, records, cursor
		if err := s.stream.Send(message); err != nil {
			return err
		}
	}
	return nil
}

func (s *flatSink) convertBatch(ledgerNumber uint32, previousCursor uint64, batch *eventBatch) ([]eventRecords, error) {
	if len(batch.events) == 0 {
		return nil, nil
	}
	ledger, apiError := s.service.groups.GetLedger(ledgerNumber)
	if apiError != nil {
		return nil, apiError
	}
	var decoded pb.LedgerEventBatch
	err := decoded.UnmarshalVT(batch.events)
	if err != nil {
		return nil, pb.NewError(apierror.Internal, "decode the events at cursor=%d: %v", batch.cursor, err)
	}
	description, feed := s.service.groups.DescribeLedger(ledger), s.service.feeds.getFeed(ledger)
	source := flatevent.Source{
		Participant: s.request.Participant, Ledger: ledger.Number, Cursor: pb.GetBatchCursor(batch.cursor),
		Currency: description.Currency, DecimalPlaces: int(description.DecimalPlaces),
	}
	if source.HasQualifiedIDs, err = feed.tips.hasQualifiedIDs(s.ctx, source.Cursor); err != nil {
		return nil, err
	}
	firstIndex := pb.DecodeCursor(previousCursor).GetSentCount(source.Cursor)
	events := make([]eventRecords, len(decoded.Events))
	var incomplete queries.ObligationItems[*pb.FlatEvent]
	var missingCount int
	for index, event := range decoded.Events {
		events[index] = source.ConvertEvent(firstIndex+index, event)
		for _, record := range events[index] {
			if flatevent.NeedsObligation(event, record) {
				incomplete.AddItem(record.Debtor, record.ObligationId, record)
				missingCount++
			}
		}
	}
	apiError = queries.VisitObligations(s.ctx, ledger, source.Participant, &incomplete,
		func(record *pb.FlatEvent, obligation *pb.Obligation) {
			flatevent.SetAttributes(record, obligation)
			missingCount--
		})
	if apiError != nil {
		return nil, apiError
	}
	if missingCount > 0 {
		// The gateway's window can outlast the ledger's history, which then reports CURSOR_EXPIRED.
		_, _, err = feed.readHistoryPage(s.ctx, source.Participant, previousCursor)
	}
	return events, err
}

func (*flatSink) flush() {}
