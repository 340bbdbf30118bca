package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// StreamLedgerEvents implements ClearingService.
func (g *Gateway) StreamLedgerEvents(ctx context.Context, request *pb.StreamLedgerEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch]) error {
	ledger, err := g.getLedger(request.Ledger)
	if err != nil {
		return err
	}
	return ledger.forwardRecords(ctx, request, func(cursor uint64, timeMS int64, record []byte) error {
		return stream.Send(attachEncodedFields(&pb.LedgerEventBatch{Ledger: ledger.number, Cursor: cursor, TimeMs: timeMS}, record))
	})
}

// StreamCycles implements ClearingService.
func (g *Gateway) StreamCycles(ctx context.Context, request *pb.StreamCyclesRequest, stream *connect.ServerStream[pb.StreamCyclesResponse]) error {
	if request.Shard < 1 || int64(request.Shard) > int64(len(g.shards)) {
		return pb.NewError(codeInvalidArgument, "shard=%d, expected 1 to %d", request.Shard, len(g.shards))
	}
	return g.shards[request.Shard-1].forwardRecords(ctx, request, func(cursor uint64, timeMS int64, record []byte) error {
		return stream.Send(attachEncodedFields(&pb.StreamCyclesResponse{Shard: request.Shard, Cursor: cursor, TimeMs: timeMS}, record))
	})
}

type streamStart interface {
	GetAfterCursor() uint64
	GetFromTip() bool
}

// forwardRecords gives one client its own subscription, so a slow client slows
// only that subscription, which then reads from the group's disk.
func (g *group) forwardRecords(ctx context.Context, start streamStart, send replica.RecordHandler) error {
	afterCursor := start.GetAfterCursor()
	if start.GetFromTip() {
		afterCursor = replica.CursorTip
	}
	var sendError error
	err := g.client.Subscribe(ctx, machine.StreamEvents, afterCursor, func(cursor uint64, timeMS int64, record []byte) error {
		sendError = send(cursor, timeMS, record)
		return sendError
	})
	if sendError != nil {
		return sendError
	}
	return g.convertError(err)
}
