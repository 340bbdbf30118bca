package closing

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (c *Closer) forEachShard(ctx context.Context, date uint32, run func(int, *pb.ShardDayStatus) *pb.Error) *pb.Error {
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_UndecidedUntilDate{UndecidedUntilDate: date}}
	shardCount := c.environment.GetShardCount()
	return forEachGroup(c.environment, shardCount, shardCount, func(shard uint32) *pb.Error {
		result, err := c.environment.QueryShard(ctx, int(shard), query)
		if err != nil {
			return err
		}
		return run(int(shard), result.Day)
	})
}

// listBusinessDates returns the latest day with a cut-off, or nil. For each of its ledgers, it returns the date after
// that ledger's last cut-off, or 0 if none is known.
func (c *Calendar) listBusinessDates() (latest *pb.LedgerDay, dates []uint32) {
	dates = make([]uint32, len(c.States))
	for index, state := range c.States {
		for _, day := range state.GetDays() {
			if day.Phase < pb.DayCutOff {
				break
			}
			if dates[index] = day.Date + 1; day.Date > latest.GetDate() {
				latest = day
			}
		}
	}
	if latest == nil {
		return nil, nil
	}
	ledgerCount := int(c.mergeDay(latest.Date).LedgerCount)
	return latest, append(dates, make([]uint32, ledgerCount)...)[:ledgerCount]
}

// raiseBusinessDates makes each shard date a new cycle after the last day that all of the cycle's ledgers have cut off.
func (c *Closer) raiseBusinessDates(ctx context.Context, calendar *Calendar) *pb.Error {
	latest, dates := calendar.listBusinessDates()
	if latest == nil {
		return nil
	}
	request := &pb.CoordinatorRequest{BusinessDate: latest.Date + 1, LedgerBusinessDates: dates}
	return c.forEachShard(ctx, 0, func(shard int, status *pb.ShardDayStatus) *pb.Error {
		isCurrent := status.GetBusinessDate() > latest.Date
		for index, date := range status.GetLedgerBusinessDates() {
			isCurrent = isCurrent && (date > latest.Date || index < len(dates) && date >= dates[index])
		}
		switch {
		case isCurrent:
			return nil
		case status.GetVersion() >= machine.VersionLedgerBusinessDates:
			return c.environment.ExecuteOnShard(ctx, shard, request)
		case latest.AllRefuseLaterLegs || !slices.ContainsFunc(dates, func(date uint32) bool { return date <= latest.Date }):
			// The shard has one date for all ledgers.
			return c.environment.ExecuteOnShard(ctx, shard, &pb.CoordinatorRequest{BusinessDate: request.BusinessDate})
		}
		return nil
	})
}

// hasUndecidedCycles reports whether a shard may still reserve a leg of day, or knows a ledger that day may yet cover.
func (c *Closer) hasUndecidedCycles(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) (bool, *pb.Error) {
	isUndecided := make([]bool, c.environment.GetShardCount())
	err := c.forEachShard(ctx, day.Date, func(shard int, status *pb.ShardDayStatus) *pb.Error {
		isUndecided[shard-1] = status.GetBusinessDate() <= day.Date || status.HasUndecidedCycles ||
			status.LedgerCount > day.LedgerCount && !calendar.isSkipped(day.Date)
		return nil
	})
	return slices.Contains(isUndecided, true), err
}
