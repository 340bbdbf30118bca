package config

import (
	"time"

	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxSubmitDelay covers the path from a finder's plan to the log of a shard that fails over.
	maxSubmitDelay = 5 * time.Second
	// maxSearchWorkerCount is where the serial part of a search batch starts to dominate.
	maxSearchWorkerCount = 8
	// maxFinderWorkerCount is higher, because a finder wakes only as many workers as its queue needs.
	maxFinderWorkerCount = 16
)

var reservationStrategies = map[string]pb.ReservationStrategy{
	"ordered":    pb.ReservationStrategy_RESERVATION_STRATEGY_ORDERED,
	"optimistic": pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC,
}

// BuildCoordinatorConfig returns the parameters of a shard's driver.
func (s Settings) BuildCoordinatorConfig() driver.Config {
	result := driver.Config{
		FirstTimeout:       s.FirstTimeout,
		ShardCount:         s.ShardCount,
		AddedShardCount:    s.AddedShardCount,
		MinStagger:         s.Stagger,
		MaxStagger:         s.MaxStagger,
		ClockSkewMargin:    s.GetClockSkewMargin(),
		RevealMargin:       s.RevealMargin,
		LockTimeout:        s.LockTimeout,
		ReservationTimeout: s.ReservationTimeout,
		RefundGuard:        s.RefundGuard,
		SetOff:             s.SetOff,
		IsRevealSerial:     !s.ParallelReveal,
		MaxInFlight:        s.MaxInFlightCycles,
		IDRetention:        max(s.IDRetention, s.HistoryRetention),
		Reservation:        reservationStrategies[s.Reservation],
	}
	for _, ledger := range s.GetLedgers() {
		result.Ledgers = append(result.Ledgers,
			driver.LedgerConfig{Currency: ledger.Currency, CommitDelay: ledger.CommitDelay})
	}
	return result
}

// GetSearchWorkerCount returns the number of goroutines that plan without a cluster.
func GetSearchWorkerCount() int {
	return min(threads.GetLimit(), maxSearchWorkerCount)
}

// BuildFinderConfig returns the parameters of a finder.
func (s Settings) BuildFinderConfig(incarnation string) finder.Config {
	shardConfig := s.BuildCoordinatorConfig()
	result := finder.Config{
		Incarnation:   incarnation,
		WorkerCount:   min(threads.GetLimit(), maxFinderWorkerCount),
		SetOff:        s.SetOff,
		NettingWindow: s.NettingWindow,
		// The rest of the coordinators' limit stays free for cycles that operators submit.
		MaxInFlight:  max(s.MaxInFlightCycles*3/4, 1) * s.ShardCount,
		BaseInFlight: swap.BaseInFlight,
		DrainTime:    shardConfig.GetDrainTime(),
		LockTimeout:  s.LockTimeout,
		// No lease outlasts the first timeout, on a clock that may be skewed against the coordinator's.
		CycleTimeout: s.FirstTimeout + 2*s.GetClockSkewMargin() + maxSubmitDelay,
	}
	for _, ledger := range s.GetLedgers() {
		result.Ledgers = append(result.Ledgers,
			finder.LedgerConfig{Currency: ledger.Currency, CommitDelay: ledger.CommitDelay})
	}
	return result
}
