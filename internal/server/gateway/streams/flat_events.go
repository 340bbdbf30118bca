package streams

import (
	"context"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/flatevent"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/groupclient"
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
	return events.followLedgers(ctx)
}

// flatSink is the eventSink of StreamFlatEvents.
type flatSink struct {
	ctx     context.Context
	service *Service
	request *pb.StreamParticipantEventsRequest
	stream  *connect.ServerStream[pb.FlatEventBatch]
}

func (s *flatSink) sendBatch(ledger uint32, previousCursor uint64, batch *eventBatch) error {
	source, err := s.service.groups.GetLedger(ledger)
	if err != nil {
		return err
	}
	records, err := s.convertBatch(source, previousCursor, batch)
	if err != nil {
		return err
	}
	for maxPartBytes := getMaxPartBytes(s.stream.Conn()); ; {
		count := pb.CountFittingItems(records, maxPartBytes)
		part := &pb.FlatEventBatch{
			Ledger: ledger, Cursor: batch.cursor, ClusterId: s.service.cluster.ID, TimeMs: batch.timeMS, Events: records[:count],
		}
		if records = records[count:]; len(records) == 0 {
			return s.stream.Send(part)
		}
		part.Cursor = previousCursor
		if err := s.stream.Send(part); err != nil {
			return err
		}
	}
}

func (s *flatSink) convertBatch(
	ledger *groupclient.Ledger, previousCursor uint64, batch *eventBatch,
) (records []*pb.FlatEvent, _ *pb.Error) {
	var decoded pb.LedgerEventBatch
	if err := decoded.UnmarshalVT(batch.events); err != nil {
		return nil, pb.NewError(apierror.Internal, "decode the events at cursor=%d: %v", batch.cursor, err)
	}
	description := s.service.groups.DescribeLedger(ledger)
	source := flatevent.Source{
		Participant: s.request.Participant, Ledger: ledger.Number, Cursor: batch.cursor,
		Currency: description.Currency, DecimalPlaces: int(description.DecimalPlaces),
	}
	if pb.IsPartialCursor(batch.cursor) {
		source.Cursor = pb.DecodeCursor(batch.cursor).AfterCursor + 1
	}
	firstIndex := pb.DecodeCursor(previousCursor).GetSentCount(source.Cursor)
	var incomplete queries.ObligationItems[*pb.FlatEvent]
	for index, event := range decoded.Events {
		for _, record := range source.ConvertEvent(firstIndex+index, event) {
			if records = append(records, record); flatevent.NeedsObligation(record) {
				incomplete.AddItem(record.Debtor, record.ObligationId, record)
			}
		}
	}
	return records, queries.VisitObligations(s.ctx, ledger, source.Participant, &incomplete, flatevent.SetAttributes)
}

func (*flatSink) flush() {}
