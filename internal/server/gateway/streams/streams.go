package streams

import (
	"context"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// StreamCycles implements ClearingService.
func (s *Service) StreamCycles(
	ctx context.Context,
	request *pb.StreamCyclesRequest,
	stream *connect.ServerStream[pb.StreamCyclesResponse],
) error {
	if request.Shard < 1 || int64(request.Shard) > int64(s.getFileSettings().ShardCount) {
		return pb.NewError(apierror.InvalidArgument, "shard=%d, expected 1 to %d", request.Shard, len(s.groups.Shards))
	}
	if int(request.Shard) > len(s.groups.Shards) {
		// A gateway that has restarted may already have told the client of this shard.
		return pb.NewError(apierror.Unavailable,
			"shard=%d is being added, and this gateway serves it after its restart", request.Shard)
	}
	if err := s.checkHistory(request.ClusterId, config.RoleCoordinator, request.Shard, request.AfterCursor); err != nil && !request.FromTip {
		return err
	}
	shard, renderer := s.groups.Shards[request.Shard-1], &cycleRenderer{}
	start := s.getStartTime(request.StartAgeMs)
	if err := start.replaceTip(ctx, &shard.Group, shard.QueryHistoryStartMS, stream.Conn().Send, &request.FromTip, &request.AfterCursor); err != nil {
		return err
	}
	return forwardRecords(ctx, &shard.Group, request,
		func(position pb.StreamPosition, cursor uint64, timeMS int64, record []byte) error {
			batch := &pb.StreamCyclesResponse{Shard: request.Shard, Cursor: cursor, TimeMs: timeMS, ClusterId: s.cluster.ID}
			fields, err := renderer.renderRecord(record)
			if err != nil {
				return pb.NewError(apierror.Internal, "decode the record at cursor=%d: %v", cursor, err)
			}
			return sendRecord(stream, batch, &batch.Cursor, cyclesField, position, fields)
		})
}

type streamStart interface {
	GetAfterCursor() uint64
	GetFromTip() bool
}

// forwardRecords gives one client its own subscription, so a slow client slows
// only that subscription, which then reads from the group's disk.
// send also gets the position at which the stream started.
func forwardRecords(
	ctx context.Context, s *groupclient.Group,
	start streamStart,
	send func(position pb.StreamPosition, cursor uint64, timeMS int64, record []byte) error,
) error {
	position, sentCursor := pb.DecodeCursor(start.GetAfterCursor()), start.GetAfterCursor()
	if start.GetFromTip() {
		position, sentCursor = pb.StreamPosition{AfterCursor: replica.CursorTip}, 0
	}
	var sendError error
	err := s.Client.Subscribe(ctx, machine.StreamEvents, position.AfterCursor,
		func(cursor uint64, timeMS int64, record []byte) error {
			if err := checkResumedBatch(s.Name, sentCursor, cursor); err != nil {
				sendError = err
			} else if position.ItemCount == 0 || cursor > position.AfterCursor {
				// A heartbeat before a partly sent batch would move the client's cursor back.
				sentCursor, sendError = cursor, send(position, cursor, timeMS, record)
			}
			return sendError
		})
	if sendError != nil {
		return sendError
	}
	return s.ConvertError(err)
}
