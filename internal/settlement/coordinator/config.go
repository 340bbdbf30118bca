package coordinator

import (
	"fmt"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config holds the settings of a shard's leader.
type Config struct {
	// Ledgers is indexed by ledger - 1.
	Ledgers []LedgerConfig
	// FirstTimeout is the interval from admission to the timeout of the last leg.
	FirstTimeout time.Duration
	// MinStagger and MaxStagger clamp the interval between consecutive timeouts.
	MinStagger, MaxStagger time.Duration
	// MaxClockSkew is the assumed distance of a ledger's clock from true time.
	// A greater measured distance replaces it.
	MaxClockSkew time.Duration
	// RevealMargin is the time that must remain before the first timeout for a
	// REVEAL. At most half of FirstTimeout is used.
	RevealMargin time.Duration
	// LockTimeout is the time that self-locking payers have to lock.
	LockTimeout time.Duration
	// ReservationTimeout is the longest time that one leg waits in a ledger's queue.
	ReservationTimeout time.Duration
	RefundGuard        bool
	SetOff             bool
	// MaxInFlight bounds the PENDING cycles. IN_DOUBT cycles do not count.
	MaxInFlight int
	// Reservation is OPTIMISTIC by default. ORDERED halves the throughput and
	// doubles the latency without contention. Select it if most submitted cycles
	// contend: it then needs half the commands. See journal/reservation-order.md.
	Reservation pb.ReservationStrategy
}

// LedgerConfig is what a shard knows in advance about one ledger.
type LedgerConfig struct {
	Currency    string
	CommitDelay time.Duration
}

// NewConfig returns the Config that a cluster's settings describe.
func NewConfig(settings config.Settings) (Config, error) {
	strategy := pb.ReservationStrategy_value["RESERVATION_STRATEGY_"+strings.ToUpper(settings.Reservation)]
	if strategy == 0 {
		return Config{}, fmt.Errorf("reservation=%q is not a known strategy", settings.Reservation)
	}
	result := Config{
		FirstTimeout:       settings.FirstTimeout,
		MinStagger:         settings.Stagger,
		MaxStagger:         settings.MaxStagger,
		MaxClockSkew:       settings.MaxClockSkew,
		RevealMargin:       settings.RevealMargin,
		LockTimeout:        settings.LockTimeout,
		ReservationTimeout: settings.ReservationTimeout,
		RefundGuard:        settings.RefundGuard,
		SetOff:             settings.SetOff,
		MaxInFlight:        settings.MaxInFlightCycles,
		Reservation:        pb.ReservationStrategy(strategy),
	}
	for _, ledger := range settings.GetLedgers() {
		result.Ledgers = append(result.Ledgers, LedgerConfig{Currency: ledger.Currency, CommitDelay: ledger.CommitDelay})
	}
	return result, nil
}

func (c *Config) buildPolicy() *pb.CoordinatorPolicy {
	policy := &pb.CoordinatorPolicy{
		FirstTimeoutMs: c.FirstTimeout.Milliseconds(),
		MinStaggerMs:   c.MinStagger.Milliseconds(),
		MaxStaggerMs:   c.MaxStagger.Milliseconds(),
		MaxClockSkewMs: c.MaxClockSkew.Milliseconds(),
		RefundGuard:    c.RefundGuard,
		SetOff:         c.SetOff,
		MaxInFlight:    uint64(c.MaxInFlight),
		Reservation:    c.Reservation,
	}
	for _, ledger := range c.Ledgers {
		policy.Currencies = append(policy.Currencies, ledger.Currency)
		policy.CommitDelaysMs = append(policy.CommitDelaysMs, ledger.CommitDelay.Milliseconds())
	}
	return policy
}

// getRevealMarginMS caps the margin so that a short first timeout leaves time to lock.
func (c *Config) getRevealMarginMS() int64 {
	return min(c.RevealMargin, c.FirstTimeout/2).Milliseconds()
}
