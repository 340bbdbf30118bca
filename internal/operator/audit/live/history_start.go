package live

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An open day retains history beyond history_retention. The API does not report a group's horizon, so that history
// counts as complete only from a time that provably follows every expired record.

// dayListTimeout bounds the delay that an unreachable ledger adds to the start of an audit.
const dayListTimeout = 5 * time.Second

// FindDefaultSinceMS returns the lowest audit.Config.SinceMS whose history expires during an audit only if a day closes.
// It returns GetEarliestSinceMS if a group does not answer within timeout.
func FindDefaultSinceMS(
	ctx context.Context, api *client.Client, network *pb.Network, nowMS int64, timeout time.Duration,
) int64 {
	retentionSinceMS := GetEarliestSinceMS(network, nowMS)
	listContext, cancel := context.WithTimeout(ctx, dayListTimeout)
	defer cancel()
	closedDay, hasDays, err := findLastClosedDay(listContext, api)
	var openDaySinceMS int64
	for _, ledger := range closedDay.GetLedgers() {
		openDaySinceMS = max(openDaySinceMS, ledger.CutOffAtMs+getLeadMS(network))
	}
	if err != nil || !hasDays || openDaySinceMS >= retentionSinceMS {
		return retentionSinceMS
	}
	completeSinceMS, err := FindCompleteSinceMS(ctx, api, network, timeout)
	if err != nil {
		return retentionSinceMS
	}
	return min(retentionSinceMS, max(openDaySinceMS, completeSinceMS))
}

// FindCompleteSinceMS returns the lowest audit.Config.SinceMS for which the streams of all ledgers and shards show
// that no record has expired, or math.MaxInt64 before the first cut-off, when no open day retains history.
// It fails after timeout; 0 selects DefaultUnreachableTimeout.
func FindCompleteSinceMS(
	ctx context.Context, api *client.Client, network *pb.Network, timeout time.Duration,
) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(timeout, DefaultUnreachableTimeout))
	defer cancel()
	closedDay, hasDays, err := findLastClosedDay(ctx, api)
	if err != nil || !hasDays {
		return math.MaxInt64, err
	}
	reader, ledgerCount := &Follower{api: api}, uint32(len(network.Ledgers))
	startsMS := make([]int64, ledgerCount+network.ShardCount)
	searches, ctx := errgroup.WithContext(ctx)
	for index := range uint32(len(startsMS)) {
		name, follow := fmt.Sprint("ledger=", index+1), reader.followLedgerRecords(index+1)
		cutOff := findCutOff(closedDay, index+1)
		if index >= ledgerCount {
			shard := index - ledgerCount + 1
			name, follow, cutOff = fmt.Sprint("shard=", shard), reader.followShardRecords(shard), nil
		}
		searches.Go(func() (err error) {
			if startsMS[index], err = findHistoryStartMS(ctx, follow, cutOff); err != nil {
				return fmt.Errorf("find the start of %s: %w", name, err)
			}
			return nil
		})
	}
	if err := searches.Wait(); err != nil || slices.Max(startsMS) == 0 {
		return 0, err
	}
	return slices.Max(startsMS) + getLeadMS(network), nil
}

// findLastClosedDay returns nil if no day is closed. hasDays is true from the first cut-off on.
func findLastClosedDay(ctx context.Context, api *client.Client) (closedDay *pb.BusinessDay, hasDays bool, err error) {
	for day, err := range api.IterateDays(ctx, "") {
		if err != nil {
			return nil, false, fmt.Errorf("list the days: %w", err)
		}
		hasDays = true
		if day.Phase == pb.DayClosed {
			closedDay = day
		}
	}
	return closedDay, hasDays, nil
}

// findCutOff returns nil if day is nil or lacks ledger.
func findCutOff(day *pb.BusinessDay, ledger uint32) *pb.BusinessDayLedger {
	for _, cutOff := range day.GetLedgers() {
		if cutOff.Ledger == ledger {
			return cutOff
		}
	}
	return nil
}

// findHistoryStartMS returns a time above that of every expired record of a stream, or 0 if none has expired.
// cutOff, which may be nil, gives the time of one cursor of that stream.
func findHistoryStartMS(ctx context.Context, follow followRecords, cutOff *pb.BusinessDayLedger) (int64, error) {
	expiredCursor, err := findCursorAtTime(ctx, follow, math.MinInt64)
	if err != nil || expiredCursor == 0 {
		return 0, err
	}
	oldest, err := readRecord(ctx, follow, expiredCursor, false, hasTime)
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		// The horizon is advancing, so no open day retains this stream.
		tip, err := readRecord(ctx, follow, 0, true, hasTime)
		return tip.timeMS, err
	}
	if expiredCursor <= cutOff.GetCutOffCursor() {
		return min(oldest.timeMS, cutOff.CutOffAtMs+1), err
	}
	return oldest.timeMS, err
}

func hasTime(r record) bool { return r.timeMS != 0 }

// checkHistoryStart fails if a stream's record of timeMS or later may have expired. ledger is 0 for a shard.
func (f *Follower) checkHistoryStart(ctx context.Context, follow followRecords, ledger uint32, timeMS int64) error {
	tip, err := readRecord(ctx, follow, 0, true, hasTime)
	if err != nil || timeMS >= tip.timeMS-f.network.RetentionMs {
		return err
	}
	startMS, err := findHistoryStartMS(ctx, follow, nil)
	if err == nil && startMS > timeMS && ledger != 0 {
		listContext, cancel := context.WithTimeout(ctx, dayListTimeout)
		defer cancel()
		var closedDay *pb.BusinessDay
		if closedDay, _, err = findLastClosedDay(listContext, f.api); err == nil {
			startMS, err = findHistoryStartMS(ctx, follow, findCutOff(closedDay, ledger))
		}
	}
	if err == nil && startMS > max(timeMS, 0) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED,
			"the audit needs the history from time_ms=%d, but records before time_ms=%d have expired; audit a later period",
			timeMS, startMS)
	}
	return err
}
