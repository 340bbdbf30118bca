package cycles

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/outcome"
)

// outcomeTracker drives the outcome.Tracker of one shard.
type outcomeTracker struct {
	*outcome.Tracker
	service *Service
	shard   *groupclient.Shard
	demand  *outcomeDemand
}

func (s *Service) newResolver(ledgers []*groupclient.Ledger) *outcome.Resolver {
	return outcome.NewResolver(s.groups.NewOutcomeEnvironment(), len(ledgers), s.config.Shards).UseSettlementBounds(&s.settlementBounds)
}

func newOutcomeTracker(s *Service, shard *groupclient.Shard) *outcomeTracker {
	demand := newOutcomeDemand()
	tracker := s.newResolver(s.groups.Ledgers).NewTracker(outcome.TrackerConfig{
		Shard:       int(shard.Number),
		GetSettings: func() outcome.Settings { return s.config.GetSettings().BuildOutcomeSettings() },
		GetTracker:  func(shard int) *outcome.Tracker { return s.trackers[shard-1].Tracker },
		OnRegistered: func(waiterCount int) {
			demand.addWaiters(waiterCount)
			s.metrics.awaitedSubmissions.Add(float64(waiterCount))
		},
		OnAnswered: func(duration time.Duration) {
			demand.addWaiters(-1)
			s.metrics.awaitedSubmissions.Dec()
			s.metrics.outcomeDurations.Observe(duration.Seconds())
		},
		OnDerived: s.metrics.derivedOutcomes.Inc,
	})
	return &outcomeTracker{Tracker: tracker, service: s, shard: shard, demand: demand}
}

func (t *outcomeTracker) checkPeriodically(ctx context.Context) {
	var collector sync.WaitGroup
	defer collector.Wait()
	collector.Go(func() {
		for wait.SleepUntilMultiple(ctx, outcome.CollectInterval) {
			t.CollectRefusals(ctx)
		}
	})
	for wait.SleepUnlessDone(ctx, outcome.CheckInterval) {
		t.CheckWaiters(ctx)
	}
}
