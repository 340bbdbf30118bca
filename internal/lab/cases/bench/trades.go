package bench

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/tradeload"
)

func newTradesCase(peak Load) Benchmark {
	peak.Duration = time.Minute
	return Benchmark{
		Name: "trades", Summary: "As many trades a second as cycles, beside the required peak",
		Target: "2,000 trades/s, p99 <= 1 s", Load: peak, NeedsOwnClusters: true,
		execute: func(ctx context.Context, s *session) error {
			day, err := s.load.createDay(s.Settings)
			if err != nil {
				return err
			}
			return s.ReplayWithTrades(ctx, s.name, day, replay.Options{},
				tradeload.Parameters{Seed: s.load.Seed, Rate: s.load.Rate, Duration: s.load.Duration})
		},
	}
}
