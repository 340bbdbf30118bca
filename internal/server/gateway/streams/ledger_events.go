package streams

import (
	"context"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// StreamLedgerEvents implements ClearingService. The gateway renders the
// ledger's journal, so a reader costs the ledger only the compact batches.
func (s *Service) StreamLedgerEvents(
	ctx context.Context,
	request *pb.StreamLedgerEventsRequest,
	stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err != nil {
		return err
	}
	if err := s.checkHistory(request.ClusterId, config.RoleLedger, request.Ledger, request.AfterCursor); err != nil && !request.FromTip {
		return err
	}
	start := s.getStartTime(request.StartAgeMs)
	if err := start.replaceTip(ctx, &ledger.Group, ledger.QueryHistoryStartMS, stream.Conn().Send, &request.FromTip, &request.AfterCursor); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches := make(chan renderedBatch, 1)
	// renderError is valid once batches is closed.
	var renderError error
	go func() {
		defer close(batches)
		renderError = renderBatches(ctx, ledger, request, batches)
	}()
	for batch := range batches {
		if err := access.GetTokenEnd(ctx); err != nil {
			return err
		}
		message := &pb.LedgerEventBatch{Ledger: ledger.Number, Cursor: batch.cursor, TimeMs: batch.timeMS, ClusterId: s.cluster.ID}
		if err := sendRecord(stream, message, &message.Cursor, eventsField, batch.position, batch.fields); err != nil {
			return err
		}
	}
	return renderError
}

// renderedBatch holds the encoded fields of a LedgerEventBatch.
type renderedBatch struct {
	position pb.StreamPosition
	cursor   uint64
	timeMS   int64
	fields   []byte
}

// renderBatches runs beside the goroutine that compresses and sends, which has as much work. That must be
// done with a batch when it takes the next one.
func renderBatches(
	ctx context.Context, ledger *groupclient.Ledger, start streamStart, batches chan<- renderedBatch,
) error {
	var renderer journal.Renderer
	// One buffer is being sent and one rendered, besides those in the channel.
	buffers, batchCount := make([][]byte, cap(batches)+2), 0
	render := func(position pb.StreamPosition, cursor uint64, timeMS int64, record []byte) (err error) {
		// A heartbeat has no events.
		if len(record) > 0 {
			if err := access.GetCaller(ctx).Session.RecheckRecord(ctx, ledger.Number, cursor); err != nil {
				return err
			}
		}
		if err := ledger.Names.PrepareRenderer(ctx, &renderer, record); err != nil {
			return ledger.ConvertError(err)
		}
		buffer := &buffers[batchCount%len(buffers)]
		*buffer, err = renderer.AppendBatch((*buffer)[:0], cursor, record)
		if err != nil {
			return pb.NewError(apierror.Internal, "render the batch at cursor=%d of %s: %v", cursor, ledger.Name, err)
		}
		batchCount++
		select {
		case batches <- renderedBatch{position: position, cursor: cursor, timeMS: timeMS, fields: *buffer}:
			return nil
		case <-ctx.Done():
			return ledger.ConvertError(ctx.Err())
		}
	}
	return forwardRecords(ctx, &ledger.Group, start, render)
}
