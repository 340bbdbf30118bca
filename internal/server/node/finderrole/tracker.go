package finderrole

import (
	"context"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// getTracker returns the tracker for the cycles of next, which replaces the present view. A tracker outlives its views,
// and only an added group needs another one.
func (r *Role) getTracker(next *graphView) *outcome.FoundTracker {
	present := r.view.Load()
	if present != nil && len(present.ledgers) == len(next.ledgers) && len(present.shards) == len(next.shards) {
		return present.tracker
	}
	return r.startFoundTracker(len(next.ledgers), len(next.shards))
}

func (r *Role) startFoundTracker(ledgerCount, shardCount int) *outcome.FoundTracker {
	groups := groupclient.NewCluster(groupclient.Config{
		Ledgers: r.config.GetLedgerClients(), Shards: r.config.GetShardClients(), GetSettings: r.config.GetSettings,
		ReadLedgerCount: func() int { return ledgerCount },
	})
	resolver := outcome.NewResolver(groups.NewOutcomeEnvironment(), ledgerCount, swap.Shards{Count: shardCount})
	tracker := resolver.NewFoundTracker(func() outcome.Settings { return r.config.GetSettings().BuildOutcomeSettings() })
	r.config.StartTask("finder clocks", func(ctx context.Context) error {
		for tracker.ReadClocks(ctx); wait.SleepUntilMultiple(ctx, outcome.ClockInterval); {
			tracker.ReadClocks(ctx)
		}
		return nil
	})
	for index := range shardCount {
		r.config.StartTask("finder outcomes", func(ctx context.Context) error {
			for wait.SleepUnlessDone(ctx, outcome.CheckInterval) {
				tracker.CheckShard(ctx, index+1)
			}
			return nil
		})
	}
	return tracker
}
