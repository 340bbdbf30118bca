package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// StreamLedgerEvents implements ClearingService. The gateway renders the
// ledger's journal, so a reader costs the ledger only the compact batches.
func (g *Gateway) StreamLedgerEvents(
	ctx context.Context,
	request *pb.StreamLedgerEventsRequest,
	stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	ledger, err := g.getLedger(request.Ledger)
	if err != nil {
		return err
	}
	var renderer journal.Renderer
	var rendered []byte
	send := func(position pb.StreamPosition, cursor uint64, timeMS int64, record []byte) (err error) {
		if err := ledger.names.PrepareRenderer(ctx, &renderer, record); err != nil {
			return ledger.convertError(err)
		}
		if rendered, err = renderer.AppendBatch(rendered[:0], cursor, record); err != nil {
			return pb.NewError(codeInternal, "render the batch at cursor=%d of %s: %v", cursor, ledger.name, err)
		}
		batch := &pb.LedgerEventBatch{Ledger: ledger.number, Cursor: cursor, TimeMs: timeMS}
		return sendRecord(stream, batch, &batch.Cursor, &batch.Events, position, rendered)
	}
	return ledger.forwardRecords(ctx, request, send)
}
