package driver

import (
	"time"

	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config holds the settings of a shard's leader.
type Config struct {
	// Ledgers is indexed by ledger - 1.
	Ledgers []LedgerConfig
	// ShardCount includes AddedShardCount.
	ShardCount, AddedShardCount int
	// FirstTimeout is the interval from admission to the timeout of the last leg.
	FirstTimeout time.Duration
	// MinStagger and MaxStagger clamp the interval between consecutive timeouts.
	MinStagger, MaxStagger time.Duration
	// ClockSkewMargin is the assumed distance of a ledger's clock from true time.
	// A greater measured distance replaces it.
	ClockSkewMargin time.Duration
	// RevealMargin is the time that must remain before the first timeout for a
	// REVEAL. At most half of FirstTimeout is used.
	RevealMargin time.Duration
	// LockTimeout is the time that self-locking payers have to lock.
	LockTimeout time.Duration
	// ReservationTimeout is the longest time that one leg waits in a ledger's queue.
	ReservationTimeout time.Duration
	RefundGuard        bool
	SetOff             bool
	// IsRevealSerial makes the other claims of a guarded cycle wait for that of the last leg, as without the guard.
	IsRevealSerial bool
	// MaxInFlight bounds the PENDING cycles. IN_DOUBT cycles do not count.
	MaxInFlight int
	// IDRetention is the time for which a used submission ID is remembered.
	IDRetention time.Duration
	// Reservation is OPTIMISTIC by default. ORDERED halves the throughput and
	// doubles the latency without contention. Select it if most submitted cycles
	// contend: it then needs half the commands. See journal/decisions/reservation-order.md.
	Reservation pb.ReservationStrategy
}

// LedgerConfig is what a shard knows in advance about one ledger.
type LedgerConfig struct {
	Currency    string
	CommitDelay time.Duration
}

// SetConfig replaces the settings of a running Driver, which may add
// ledgers. Cycles in flight keep their terms.
func (d *Driver) SetConfig(config Config) {
	d.config, d.policy, d.settingsRetryMS = config, config.buildPolicy(), d.nowMS
	d.configureLinks(&d.committed)
}

// configureLinks gives each ledger of d.config a link. A new one continues from what the shard has committed.
func (d *Driver) configureLinks(committed *coordinator.Changes) {
	ledgerCount := len(d.config.Ledgers)
	for index, ledger := range d.config.Ledgers {
		target := &d.links[index+1]
		if index == len(d.configuredLinks) {
			target.version = committed.Version
			target.health = newHealth(ledgerCount, coordinator.GetCondition(committed.Admission, target.ledger), committed.TimeMS, d.nowMS)
			d.configuredLinks = append(d.configuredLinks, target)
		}
		target.commitDelayMS = ledger.CommitDelay.Milliseconds()
		target.health.lagsMS = append(target.health.lagsMS, make([]int64, max(ledgerCount-len(target.health.lagsMS), 0))...)
	}
}

func (c *Config) buildPolicy() *pb.CoordinatorPolicy {
	policy := &pb.CoordinatorPolicy{
		FirstTimeoutMs:  c.FirstTimeout.Milliseconds(),
		MinStaggerMs:    c.MinStagger.Milliseconds(),
		MaxStaggerMs:    c.MaxStagger.Milliseconds(),
		MaxClockSkewMs:  c.ClockSkewMargin.Milliseconds(),
		RefundGuard:     c.RefundGuard,
		SetOff:          c.SetOff,
		MaxInFlight:     uint64(c.MaxInFlight),
		Reservation:     c.Reservation,
		ShardCount:      uint32(c.ShardCount),
		AddedShardCount: uint32(c.AddedShardCount),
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

// GetDrainTime returns the time within which the cycles in flight should be able to finish.
func (c *Config) GetDrainTime() time.Duration { return swap.GetDrainTime(c.FirstTimeout) }

// EncodePolicyUpdate returns the request, from machine.RoleSelf, that makes a shard admit cycles by c. It is logged in
// the entry that stores the settings: a Driver would propose it only after that entry, with old terms in between.
func (c *Config) EncodePolicyUpdate() []byte {
	return pb.Encode(&pb.CoordinatorRequest{DriverUpdate: &pb.DriverUpdate{Policy: c.buildPolicy()}})
}
