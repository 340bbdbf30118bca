package streams

import (
	"context"
	"errors"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// firstSearchStep is the distance from the tip, in cursors, at which the search for a start begins.
const firstSearchStep = 256

// maxClockDifference exceeds the delay of a group's entry on its way to a gateway. A longer one only makes a start earlier.
const maxClockDifference = 500 * time.Millisecond

var processStartTime = time.Now()

var errRecordRead = errors.New("the first record has been read")

// startTime is the time at which a client began to follow from the tip. The zero value accepts any later tip.
type startTime struct {
	time      time.Time
	retention time.Duration
	// injectedSkew is the most by which the settings move a ledger's clock. Unless it is 0, that clock's agreement with this
	// one proves nothing.
	injectedSkew time.Duration
}

// historyStartQuery is the method QueryHistoryStartMS of a ledger or a shard.
type historyStartQuery func(context.Context) (int64, *pb.Error)

// getStartTime takes the start_age_ms of a request that has just arrived.
func (s *Service) getStartTime(ageMS int64) startTime {
	if ageMS <= 0 {
		return startTime{}
	}
	now, settings := time.Now(), s.getFileSettings()
	start := startTime{time: now.Add(-time.Duration(min(ageMS, now.UnixMilli())) * time.Millisecond), retention: settings.HistoryRetention}
	for _, ledger := range settings.GetLedgers() {
		start.injectedSkew = max(start.injectedSkew, ledger.ClockSkew.Abs())
	}
	return start
}

// getAge takes the greater of two readings, because the wall clock can step back, and the monotonic clock omits a suspension.
func (s startTime) getAge() time.Duration {
	return max(time.Since(s.time), time.Since(s.time.Round(0)))
}

// acknowledgeRequest sends the response headers with send, before any group is read. Their arrival gives the client an
// upper bound of its request's delay, by which the start is later than start_age_ms says.
func (s startTime) acknowledgeRequest(send func(any) error) error {
	if s.time.IsZero() {
		return nil
	}
	return send(nil)
}

// replaceTip acknowledges a request from the tip of group with send, and makes it one after the start's cursor.
func (s startTime) replaceTip(
	ctx context.Context, group *groupclient.Group, queryHistoryStart historyStartQuery, send func(any) error, fromTip *bool, afterCursor *uint64,
) error {
	if !*fromTip || s.time.IsZero() {
		return nil
	}
	if err := s.acknowledgeRequest(send); err != nil {
		return err
	}
	tip, err := readNextRecord(ctx, group, replica.CursorTip)
	if err == nil {
		*afterCursor, err = s.findCursor(ctx, group, queryHistoryStart, tip.cursor)
	}
	if *fromTip = false; err != nil {
		return err
	}
	return nil
}

// findCursor returns the cursor after which group has its records from the start on, given its present tipCursor.
func (s startTime) findCursor(
	ctx context.Context, group *groupclient.Group, queryHistoryStart historyStartQuery, tipCursor uint64,
) (uint64, *pb.Error) {
	switch age := s.getAge(); {
	case s.time.IsZero():
		return tipCursor, nil
	case age > s.retention:
		return 0, pb.NewError(apierror.CursorExpired, "%s: the stream's start has age=%s, expected at most history_retention=%s",
			group.Name, age.Round(time.Second), s.retention)
	}
	startMS, requiredMS, err := s.convertToGroupTime(ctx, group, tipCursor)
	if err != nil {
		return 0, err
	}
	// followsExpired is true if low follows an expired record, whose time is unknown.
	found, followsExpired := tipCursor, false
	// The last record before the start is in the range from low to high.
	for low, high, step := uint64(0), tipCursor, uint64(firstSearchStep); low < high; step = min(2*step, high) {
		middle := max(low+(high-low)/2, high-min(step, high))
		next, err := readNextRecord(ctx, group, middle)
		switch {
		case err.GetCode() == apierror.CursorExpired:
			low, followsExpired = middle+1, true
		case err != nil:
			return 0, err
		case next.isHeartbeat:
			high = middle
		case next.timeMS >= startMS:
			high, found = middle, min(found, next.cursor-1)
		default:
			low, followsExpired = next.cursor, false
		}
	}
	// The retention may have been shorter than it is now.
	if followsExpired {
		if historyStartMS, err := queryHistoryStart(ctx); err != nil {
			return 0, err
		} else if historyStartMS > requiredMS {
			return 0, pb.NewError(apierror.CursorExpired, "%s: the stream's start has time_ms=%d, but the records before time_ms=%d have expired",
				group.Name, requiredMS, historyStartMS)
		}
	}
	// A restore or an accepted loss may have undone the cursor before a record.
	next, err := readNextRecord(ctx, group, found)
	return next.afterCursor, err
}

// convertToGroupTime returns the start by the clock of group, or an earlier time. It awaits an entry after tipCursor,
// whose own time may precede an outage. If the clocks disagree, startMS allows for the most that a group's time can gain, and
// requiredMS, from which no record may have expired, only for the gain that the disagreement explains.
func (s startTime) convertToGroupTime(ctx context.Context, group *groupclient.Group, tipCursor uint64) (startMS, requiredMS int64, _ *pb.Error) {
	err := group.Client.Subscribe(ctx, machine.StreamEvents, tipCursor, func(cursor uint64, timeMS int64, _ []byte) error {
		if cursor == tipCursor {
			return nil
		}
		age := s.getAge()
		// The ages are rounded up.
		startMS = timeMS - age.Milliseconds() - 1
		requiredMS = startMS
		if step, offset := measureClocks(timeMS); s.injectedSkew > 0 || max(step, offset) > maxClockDifference {
			startMS = timeMS - core.GetMaxTimeAdvance(age).Milliseconds() - 1
			requiredMS = max(startMS, requiredMS-(step+offset+s.injectedSkew).Milliseconds())
		}
		return errRecordRead
	})
	if errors.Is(err, errRecordRead) {
		return startMS, requiredMS, nil
	}
	return 0, 0, group.ConvertError(err)
}

// measureClocks returns the signs that a group with the present time groupTimeMS has run faster than this process's clock:
// how far this machine's wall clock has stepped, and how far it is from the group's time.
func measureClocks(groupTimeMS int64) (step, offset time.Duration) {
	step = time.Since(processStartTime.Round(0)) - time.Since(processStartTime)
	return step.Abs(), time.Since(time.UnixMilli(groupTimeMS)).Abs()
}

// nextRecord is the first message of a subscription after afterCursor.
type nextRecord struct {
	afterCursor, cursor uint64
	timeMS              int64
	isHeartbeat         bool
}

// readNextRecord replaces an afterCursor that has been undone by the last one that was kept.
func readNextRecord(ctx context.Context, group *groupclient.Group, afterCursor uint64) (next nextRecord, _ *pb.Error) {
	err := group.Client.Subscribe(ctx, machine.StreamEvents, afterCursor, func(cursor uint64, timeMS int64, record []byte) error {
		next = nextRecord{afterCursor: afterCursor, cursor: cursor, timeMS: timeMS, isHeartbeat: len(record) == 0}
		return errRecordRead
	})
	if errors.Is(err, errRecordRead) {
		return next, nil
	}
	apiError := group.ConvertError(err)
	if apiError.BackupCursor != 0 && apiError.BackupCursor < afterCursor {
		return readNextRecord(ctx, group, apiError.BackupCursor)
	}
	return next, apiError
}
