package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// heartbeatInterval is a little below the interval of idle entries, so that each
// of them yields a heartbeat.
const heartbeatInterval = 150 * time.Millisecond

// maxWholeRecordBytes is the size above which a record is sent in parts. It spares the records of a busy ledger the
// copy that joins them.
const maxWholeRecordBytes = 8 << 20

// Subscribe implements the group service. A subscription holds only a cursor
// into the history, so a slow subscriber delays nothing and buffers nothing.
func (s *service) Subscribe(request *pb.GroupSubscription, stream pb.GroupService_SubscribeServer) error {
	n := s.node
	return s.serveCall(stream.Context(), allowNodes, func(ctx context.Context, caller Caller) error {
		if request.GetStream() == streamHints {
			return n.serveHints(ctx, caller, stream)
		}
		if request.GetStream() >= uint32(machine.StreamCount) {
			return status.Errorf(codes.InvalidArgument, "stream=%d, expected less than %d",
				request.GetStream(), machine.StreamCount)
		}
		if !n.isCaughtUp.Load() {
			return errStatusFenced
		}
		cursor := request.GetAfterCursor()
		if err := n.checkCursor(ctx, cursor); err != nil {
			return err
		}
		var lastSentAt time.Time
		for {
			index, timeMS, advanced := n.store.History.GetPosition()
			var records []*pb.GroupRecord
			isComplete := true
			if cursor != CursorTip && cursor < index {
				var err error
				records, isComplete, err = n.readRecords(machine.Stream(request.GetStream()), cursor)
				if err != nil {
					return err
				}
			}
			if reduce := n.config.Hooks.ReduceRecord; request.GetReduced() && reduce != nil {
				for _, record := range records {
					record.Data = s.reductions[request.GetStream()].reduceRecord(record, reduce)
				}
			}
			isHeartbeatDue := (cursor == CursorTip || cursor <= index) && time.Since(lastSentAt) >= heartbeatInterval
			if len(records) == 0 && isHeartbeatDue {
				records = append(records, &pb.GroupRecord{Cursor: index, TimeMs: timeMS})
			}
			if len(records) > 0 {
				if err := sendRecords(stream, records, n.getTermOfRecords(caller)); err != nil {
					return err
				}
				cursor, lastSentAt = records[len(records)-1].GetCursor(), time.Now()
			}
			if isComplete {
				select {
				case <-advanced:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
	})
}

// getTermOfRecords returns the pb.GroupRecordBatch.AppliedTerm of the records that have been read. A follower's history
// can be ahead of its applied term while it installs a snapshot.
func (n *Node) getTermOfRecords(caller Caller) uint64 {
	if caller.Role != machine.RoleCoordinator {
		return 0
	}
	term := n.appliedTerm.Load()
	if leadership, _ := n.getLeadership(); !leadership.GetIsLeader() || leadership.GetTerm() != term {
		return 0
	}
	return term
}

// sendRecords sends the result of readRecords, in which only the last record can exceed targetMessageBytes.
func sendRecords(stream pb.GroupService_SubscribeServer, records []*pb.GroupRecord, term uint64) error {
	last := records[len(records)-1]
	if len(last.Data) <= maxWholeRecordBytes {
		return stream.Send(&pb.GroupRecordBatch{Records: records, AppliedTerm: term})
	}
	unsent, remainingBytes := records[:len(records)-1:len(records)-1], len(last.Data)
	for part := range slices.Chunk(last.Data, targetMessageBytes) {
		remainingBytes -= len(part)
		unsent = append(unsent, &pb.GroupRecord{
			Cursor: last.Cursor, TimeMs: last.TimeMs, Data: part, RemainingBytes: uint64(remainingBytes),
		})
		if err := stream.Send(&pb.GroupRecordBatch{Records: unsent, AppliedTerm: term}); err != nil {
			return err
		}
		unsent = nil
	}
	return nil
}

// checkCursor refuses a cursor beyond the end of the group's log. It comes from a
// history that a restore or a rollback of every member has replaced, and resuming
// from it would skip records.
func (n *Node) checkCursor(ctx context.Context, cursor uint64) error {
	if cursor == CursorTip || cursor <= n.getLastCursor() {
		return nil
	}
	// A deposed leader's log is merely short.
	if err := n.passReadBarrier(ctx); err != nil {
		return err
	}
	if lastCursor := n.getLastCursor(); cursor > lastCursor {
		return cursorError(fmt.Sprintf("cursor=%d is beyond the end of the log, at cursor=%d", cursor, lastCursor))
	}
	return nil
}

func (n *Node) getLastCursor() uint64 {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetLastCursor()
}

// readRecords returns about one message of records, and whether they are the last.
func (n *Node) readRecords(
	stream machine.Stream, afterCursor uint64,
) (records []*pb.GroupRecord, isComplete bool, err error) {
	bytes := 0
	err = n.store.History.GetReader().ReadTimedRecords(stream, afterCursor,
		func(cursor uint64, timeMS int64, data []byte) bool {
			records = append(records, &pb.GroupRecord{Cursor: cursor, TimeMs: timeMS, Data: data})
			bytes += len(data)
			return bytes < targetMessageBytes
		})
	return records, bytes < targetMessageBytes, err
}
