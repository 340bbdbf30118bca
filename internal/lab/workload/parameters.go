// Package workload generates days of traffic from a seed, as streams.
//
// A day is a Poisson process of planted chains: closed rings of debts, each
// posted piece by piece. Unequal amounts, unmatched debts and churn leave a
// residual graph, so the cycles that a finder settles are not only the planted ones.
package workload

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Parameters describes a day. Shares are fractions from 0 to 1.
type Parameters struct {
	Seed             uint64
	ParticipantCount int
	LedgerCount      int
	// Duration is the period in which chains start. The last posting is up to Spread later.
	Duration        time.Duration
	CyclesPerSecond float64
	// HopWeights holds the relative frequency of chains of 2, 3, ... 8 hops.
	HopWeights []float64
	// BusyShare of the participants appear in BusyCycleShare of the chains. With
	// BusyShare = 0, every participant is equally likely.
	BusyShare      float64
	BusyCycleShare float64
	// HubCycleShare of the chains pass through one and the same participant.
	HubCycleShare float64
	// Amounts are log-normal: MedianAmount minor units, and AmountSigma in natural-log units.
	MedianAmount int64
	AmountSigma  float64
	// Spread is the period over which one chain's debts are posted, in random order.
	Spread time.Duration
	// UnequalShare of the chains have a different amount on each hop.
	UnequalShare float64
	// UnmatchedShare of the obligations belong to no chain.
	UnmatchedShare float64
	// Liquidity is each account's opening balance as a multiple of its gross debts.
	Liquidity float64
	// ChangesPerSecond is the rate of amendments, cancellations and transfers around busy participants.
	ChangesPerSecond float64
	// BacklogCount obligations, among which there is no cycle, are open before the day starts.
	BacklogCount int
	// MixBacklog puts the backlog between the day's own participants, so that the
	// day's debts close cycles through it. Otherwise it stays open all day.
	MixBacklog bool
}

// The limits keep a generator's memory within a few GiB.
const (
	minParticipantCount = 4 * swap.MaxHops
	maxParticipantCount = 5_000_000
	maxLedgerCount      = 64
	maxRate             = 1_000_000
	maxSpread           = 10 * time.Minute
	maxBacklogCount     = 100_000_000
	maxAmount           = 1_000_000_000_000
)

// NewDefaultParameters returns one minute at the required peak.
func NewDefaultParameters() Parameters {
	return Parameters{
		Seed:             1,
		ParticipantCount: 40_000,
		LedgerCount:      14,
		Duration:         time.Minute,
		CyclesPerSecond:  2000,
		HopWeights:       []float64{22, 24, 20, 14, 10, 6, 4}, // The mean is 4 hops.
		BusyShare:        0.05,
		BusyCycleShare:   0.40,
		MedianAmount:     1000_00,
		AmountSigma:      2,
		Spread:           200 * time.Millisecond,
		UnequalShare:     0.10,
		UnmatchedShare:   0.05,
		Liquidity:        1,
		ChangesPerSecond: 30,
	}
}

// Validate reports each parameter that is out of range, by the name of its command-line flag.
func (p Parameters) Validate() error {
	problems := []error{
		checkRange("participants", p.ParticipantCount, minParticipantCount, maxParticipantCount),
		checkRange("ledgers", p.LedgerCount, 1, maxLedgerCount),
		checkRange("duration", p.Duration, time.Millisecond, dayfile.MaxAtMS*time.Millisecond-maxSpread),
		checkRange("rate", p.CyclesPerSecond, 0, maxRate),
		checkRange("busy-share", p.BusyShare, 0, 0.5),
		checkRange("busy-cycle-share", p.BusyCycleShare, 0, 1),
		checkRange("hub-cycle-share", p.HubCycleShare, 0, 1),
		checkRange("median-amount", p.MedianAmount, 1, maxAmount),
		checkRange("amount-sigma", p.AmountSigma, 0, 5),
		checkRange("spread", p.Spread, 0, maxSpread),
		checkRange("unequal-share", p.UnequalShare, 0, 1),
		checkRange("unmatched-share", p.UnmatchedShare, 0, 0.99),
		checkRange("liquidity", p.Liquidity, 0, 1000),
		checkRange("changes", p.ChangesPerSecond, 0, maxRate),
		checkRange("backlog", p.BacklogCount, 0, maxBacklogCount),
	}
	totalWeight := 0.0
	for _, weight := range p.HopWeights {
		problems = append(problems, checkRange("hop-weights", weight, 0, 1e9))
		totalWeight += weight
	}
	if weightCount := swap.MaxHops - swap.MinHops + 1; len(p.HopWeights) != weightCount || totalWeight == 0 {
		problems = append(problems, fmt.Errorf("hop-weights=%v, expected %d weights, for %d to %d hops, with a positive sum",
			p.HopWeights, weightCount, swap.MinHops, swap.MaxHops))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	return p.validateTotalValue()
}

// validateTotalValue keeps a ledger's expected debts and balances well within its supply.
func (p Parameters) validateTotalValue() error {
	meanAmount := min(float64(p.MedianAmount)*math.Exp(p.AmountSigma*p.AmountSigma/2), maxAmount)
	obligationCount := p.GetObligationRate()*p.Duration.Seconds() + float64(p.BacklogCount)
	if total := meanAmount * obligationCount * max(p.Liquidity, 1) / float64(p.LedgerCount); total > float64(swap.Supply)/4 {
		return fmt.Errorf("median-amount=%d with %.0f obligations and liquidity=%g puts about %.1g minor units on each ledger, expected at most a quarter of its supply of %d",
			p.MedianAmount, obligationCount, p.Liquidity, total, swap.Supply)
	}
	return nil
}

func checkRange[T ~int | ~int64 | ~float64](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum { // False for NaN.
		return nil
	}
	return fmt.Errorf("%s=%v, expected %v to %v", name, value, minimum, maximum)
}

// GetMeanHopCount returns the expected length of a planted chain.
func (p Parameters) GetMeanHopCount() float64 {
	var totalWeight, weightedHops float64
	for index, weight := range p.HopWeights {
		totalWeight += weight
		weightedHops += weight * float64(swap.MinHops+index)
	}
	return weightedHops / totalWeight
}

// GetObligationRate returns the expected number of postings a second.
func (p Parameters) GetObligationRate() float64 {
	return p.CyclesPerSecond * p.GetMeanHopCount() / (1 - p.UnmatchedShare)
}
