package closing

import (
	"context"
	"math"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getOpenDayStartMS returns pb.CoordinatorRequest.open_day_start_ms.
func (c *Calendar) getOpenDayStartMS() int64 {
	startMS := int64(math.MaxInt64)
	for _, state := range c.States {
		startMS = min(startMS, findLastSeal(state).GetNextFromMs())
	}
	return max(startMS, 1)
}

// retainOutcomes makes each shard keep the finished cycles of the days that are not closed, as the ledgers do.
func (c *Closer) retainOutcomes(ctx context.Context, calendar *Calendar) *pb.Error {
	startMS, shardCount := calendar.getOpenDayStartMS(), c.environment.GetShardCount()
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_UndecidedUntilDate{}}
	return forEachGroup(c.environment, shardCount, shardCount, func(shard uint32) *pb.Error {
		result, err := c.environment.QueryShard(ctx, int(shard), query)
		if err != nil || result.OpenDayStartMs >= startMS {
			return err
		}
		return c.environment.ExecuteOnShard(ctx, int(shard), &pb.CoordinatorRequest{OpenDayStartMs: startMS})
	})
}
