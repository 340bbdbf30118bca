// Package cycles serves the submission of cycles and waits for their outcomes, and serves the reads of cycles and the
// locks and claims of their legs.
package cycles

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/gateway/presence"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Config connects a Service to its cluster.
type Config struct {
	// Shards assigns submission IDs to shards.
	Shards         swap.Shards
	GetSettings    func() *config.Settings
	HasRefundGuard func() bool
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Service implements those methods of ClearingService.
type Service struct {
	config     Config
	groups     *groupclient.Cluster
	pageTokens *paging.TokenCodec
	// currencies and trackers are indexed like the ledgers and the shards of groups.
	currencies []string
	trackers   []*outcomeTracker
	presence   presence.Reporter
	metrics    cycleMetrics

	settlementBounds outcome.SettlementBounds
}

type cycleMetrics struct {
	awaitedSubmissions prometheus.Gauge
	outcomeDurations   prometheus.Histogram
	derivedOutcomes    prometheus.Counter
}

// NewService returns a service that answers no submission until TrackOutcomes is called.
func NewService(config Config, groups *groupclient.Cluster, pageTokens *paging.TokenCodec) *Service {
	factory := promauto.With(config.Registerer)
	s := &Service{config: config, groups: groups, pageTokens: pageTokens, metrics: cycleMetrics{
		awaitedSubmissions: factory.NewGauge(prometheus.GaugeOpts{
			Name: "awaited_submissions", Help: "Submitted cycles whose client waits for an answer.",
		}),
		outcomeDurations: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "outcome_duration_seconds", Help: "The time from a cycle's submission to its answer.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 19),
		}),
		derivedOutcomes: factory.NewCounter(prometheus.CounterOpts{
			Name: "derived_outcomes_total", Help: "Outcomes derived from the ledgers because a shard was unreachable.",
		}),
	}}
	for _, ledger := range groups.Ledgers {
		s.currencies = append(s.currencies, ledger.Currency)
	}
	for _, shard := range groups.Shards {
		s.trackers = append(s.trackers, newOutcomeTracker(s, shard))
	}
	return s
}

// TrackOutcomes follows the outcomes of the awaited submissions until ctx ends.
func (s *Service) TrackOutcomes(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, tracker := range s.trackers {
		tasks.Go(func() { tracker.followOutcomes(ctx) })
		tasks.Go(func() { tracker.checkPeriodically(ctx) })
	}
	tasks.Wait()
}
