package live

import (
	"context"
	"errors"
	"time"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxClockSpreadMS is the largest distance between two groups' clocks that
	// the configuration allows.
	maxClockSpreadMS = 60_000
	// maxExpiryMargin keeps the start of an audit from expiring while it is read.
	maxExpiryMargin = time.Hour
)

// GetHistoryStartMS returns the time from which an audit with sinceMS reads the history.
func GetHistoryStartMS(network *pb.Network, sinceMS int64) int64 { return sinceMS - getLeadMS(network) }

// getLeadMS returns how long before its first timeout a cycle may have events.
func getLeadMS(network *pb.Network) int64 {
	return network.FirstTimeoutMs + maxClockSpreadMS
}

// GetEarliestSinceMS returns the lowest audit.Config.SinceMS that the cluster's
// retention allows at nowMS.
func GetEarliestSinceMS(network *pb.Network, nowMS int64) int64 {
	return max(0,
		nowMS-network.RetentionMs+min(network.RetentionMs/10, maxExpiryMargin.Milliseconds())+getLeadMS(network))
}

// record is the position of one message of either kind of stream.
type record struct {
	cursor      uint64
	timeMS      int64
	isHeartbeat bool
}

// followRecords follows one stream from afterCursor or from its tip.
type followRecords func(ctx context.Context, afterCursor uint64, fromTip bool, handle func(record) error) error

func (f *Follower) followLedgerRecords(ledger uint32) followRecords {
	return func(ctx context.Context, afterCursor uint64, fromTip bool, handle func(record) error) error {
		request := &pb.StreamLedgerEventsRequest{Ledger: ledger, AfterCursor: afterCursor, FromTip: fromTip, StartAgeMs: client.StartAtFirstAnswer}
		return f.api.FollowLedger(ctx, request, func(batch *pb.LedgerEventBatch) error {
			return handle(record{batch.Cursor, batch.TimeMs, len(batch.Events) == 0})
		})
	}
}

func (f *Follower) followShardRecords(shard uint32) followRecords {
	return func(ctx context.Context, afterCursor uint64, fromTip bool, handle func(record) error) error {
		request := &pb.StreamCyclesRequest{Shard: shard, AfterCursor: afterCursor, FromTip: fromTip, StartAgeMs: client.StartAtFirstAnswer}
		return f.api.FollowCycles(ctx, request, func(batch *pb.StreamCyclesResponse) error {
			return handle(record{batch.Cursor, batch.TimeMs, len(batch.Cycles) == 0})
		})
	}
}

// findStartCursor skips the records that are too old to concern the audit, or that its checkpoint covers.
func (f *Follower) findStartCursor(ctx context.Context, stream groupStream) (uint64, error) {
	cursors, index := f.options.Cursors.Ledgers, int(stream.ledger)-1
	if stream.shard != 0 {
		cursors, index = f.options.Cursors.Shards, int(stream.shard)-1
	}
	if index < len(cursors) {
		return cursors[index], nil
	}
	sinceMS := f.auditor.GetConfig().SinceMS
	if sinceMS == 0 {
		return 0, nil
	}
	timeMS := GetHistoryStartMS(f.network, sinceMS)
	cursor, err := findCursorAtTime(ctx, stream.follow, timeMS)
	if err != nil || cursor == 0 {
		return 0, err
	}
	// The search also skips expired records. One that expires after this check fails the stream.
	return cursor, f.checkHistoryStart(ctx, stream, timeMS)
}

// findCursorAtTime returns the lowest cursor after which a stream has no record
// that is expired or older than timeMS. The API seeks only by cursor, so this is
// a binary search.
func findCursorAtTime(ctx context.Context, follow followRecords, timeMS int64) (uint64, error) {
	tip, err := readRecord(ctx, follow, 0, true, func(record) bool { return true })
	if err != nil {
		return 0, err
	}
	low, high := uint64(0), tip.cursor
	// The first probe is 0, which settles the common case of a young cluster.
	for probe := low; low < high; probe = low + (high-low)/2 {
		isNext := func(r record) bool { return !r.isHeartbeat || r.cursor >= tip.cursor }
		afterCursor := probe
		next, err := readRecord(ctx, follow, afterCursor, false, isNext)
		if backupCursor := client.GetError(err).GetBackupCursor(); backupCursor != 0 {
			// A restore skipped the probe, and no record lies between the two cursors.
			afterCursor = backupCursor
			next, err = readRecord(ctx, follow, afterCursor, false, isNext)
		}
		switch {
		case client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED:
			low = probe + 1
		case err != nil:
			return 0, err
		case !next.isHeartbeat && next.timeMS < timeMS:
			low = next.cursor
		default:
			high = afterCursor
		}
	}
	return high, nil
}

// readRecord returns the first record that isMatch accepts.
func readRecord(
	ctx context.Context, follow followRecords, afterCursor uint64, fromTip bool, isMatch func(record) bool,
) (found record, err error) {
	err = follow(ctx, afterCursor, fromTip, func(next record) error {
		found = next
		if isMatch(next) {
			return errFinished
		}
		return nil
	})
	if errors.Is(err, errFinished) {
		return found, nil
	}
	return record{}, err
}
