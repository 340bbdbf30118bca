// Package workload generates days of traffic from a seed, as streams.
//
// A day is two Poisson processes: planted chains, which are closed rings of
// debts posted piece by piece, and debts that belong to no chain. Its Shape
// selects the participants and the amounts of both.
package workload

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Shape is the structure of a day's debt graph.
type Shape string

const (
	// ShapeChains plants chains whose debts mostly have one amount.
	ShapeChains Shape = "chains"
	// ShapeTiered is a market of dealers, brokers and clients, without planted chains.
	ShapeTiered Shape = "tiered"
	// ShapeSparse plants chains of unequal amounts between random participants.
	ShapeSparse Shape = "sparse"
)

// Parameters describes a day. Shares are fractions from 0 to 1.
type Parameters struct {
	Shape            Shape
	Seed             uint64
	ParticipantCount int
	LedgerCount      int
	// LedgerSkew is the Zipf exponent of the ledgers' shares of the debts.
	LedgerSkew float64
	// Duration is the period in which debts are posted. With ShapeChains it is the
	// period in which chains start, and the last posting is up to Spread later.
	Duration time.Duration
	// Rate counts chains a second with ShapeChains, and postings a second otherwise.
	Rate float64
	// HopWeights holds the relative frequency of chains of 2, 3, ... 8 hops.
	HopWeights []float64
	// BusyShare of the participants appear in BusyCycleShare of the chains. With
	// BusyShare = 0, every participant is equally likely.
	BusyShare      float64
	BusyCycleShare float64
	// HubCycleShare of the chains pass through one and the same participant.
	HubCycleShare float64
	// Skew is the Zipf exponent of the activity of the dealers of ShapeTiered and of the
	// busy participants of ShapeSparse. Their ranking rotates by Drift ranks a second.
	Skew, Drift float64
	// Amounts are log-normal: MedianAmount minor units, and AmountSigma in natural-log units.
	MedianAmount int64
	AmountSigma  float64
	// AmountVariation is the share by which the amounts of one chain of ShapeSparse differ at most.
	AmountVariation float64
	// Spread is the period over which one chain's debts are posted, in random order.
	Spread time.Duration
	// UnequalShare of the chains of ShapeChains have a different amount on each hop.
	UnequalShare float64
	// UnmatchedShare of the obligations belong to no chain.
	UnmatchedShare float64
	Market         MarketParameters
	// Each account's opening balance is a multiple of its gross debts, uniform
	// from Liquidity to Liquidity + LiquidityRange.
	Liquidity, LiquidityRange float64
	// ChangesPerSecond is the rate of amendments, cancellations and payments around busy
	// participants. WithdrawalShare of the payments are withdrawals, and the rest are transfers.
	ChangesPerSecond, WithdrawalShare float64
	// BacklogCount obligations, among which there is no cycle, are open before the day starts.
	BacklogCount int
	// MixBacklog puts the backlog between the day's own participants, so that the
	// day's debts close cycles through it. Otherwise it stays open all day.
	MixBacklog bool
	// Variations change parameters during the day.
	Variations []Variation
}

// MarketParameters describes the market of ShapeTiered.
type MarketParameters struct {
	DealerCount int
	// BrokerShare of the participants are brokers. Those that are neither dealers nor brokers are clients.
	BrokerShare float64
	// These are shares of the postings. The rest are between a client and one of its sponsors.
	DealerDealerShare, BrokerDealerShare, BrokerBrokerShare float64
	// MaxTieCount bounds the sponsors of a client, and the dealers and the peers of a broker.
	MaxTieCount int
	// DealerSponsorShare of the sponsors are dealers, and the rest are brokers.
	DealerSponsorShare float64
	// OneSidedShare of the clients take the same side in UsualSideShare of their postings.
	OneSidedShare, UsualSideShare float64
	// ClientSigma is the standard deviation of the natural logarithm of a client's activity.
	ClientSigma float64
}

// The limits keep a generator's memory within a few GiB.
const (
	minParticipantCount = 4 * swap.MaxHops
	maxParticipantCount = 5_000_000
	maxLedgerCount      = 64
	maxRate             = 2_000_000
	maxSpread           = 10 * time.Minute
	maxBacklogCount     = 100_000_000
	maxAmount           = 1_000_000_000_000
	maxTieCount         = 16
)

// NewDefaultParameters returns one minute of ShapeChains at the required peak.
func NewDefaultParameters() Parameters {
	return NewShapeParameters(ShapeChains)
}

// NewShapeParameters returns one minute of shape. Validate reports an unknown shape.
func NewShapeParameters(shape Shape) Parameters {
	p := Parameters{
		Shape: shape, Seed: 1, LedgerCount: 14, Duration: time.Minute,
		HopWeights: []float64{22, 24, 20, 14, 10, 6, 4}, // The mean is 4 hops.
		BusyShare:  0.05, BusyCycleShare: 0.40, Skew: 0.8,
		AmountSigma: 2, AmountVariation: 0.3, UnequalShare: 0.10, Liquidity: 1,
		Market: MarketParameters{
			DealerCount: 150, BrokerShare: 0.05, MaxTieCount: 3, DealerSponsorShare: 0.1,
			DealerDealerShare: 0.30, BrokerDealerShare: 0.25, BrokerBrokerShare: 0.05,
			OneSidedShare: 0.8, UsualSideShare: 0.9, ClientSigma: 1.5,
		},
	}
	if shape == ShapeChains {
		p.ParticipantCount, p.Rate, p.MedianAmount, p.ChangesPerSecond = 40_000, 2000, 1000_00, 30
		p.Spread, p.UnmatchedShare = 200*time.Millisecond, 0.05
	} else {
		p.ParticipantCount, p.Rate, p.MedianAmount, p.LedgerSkew = 400_000, 100_000, 1_000_000_00, 1
		p.Spread, p.UnmatchedShare = 2*time.Second, 0.1
	}
	return p
}

// Validate reports each parameter that is out of range, by the name of its command-line flag.
func (p Parameters) Validate() error {
	if err := p.validateValues(); err != nil {
		return err
	}
	return p.validateVariations()
}

func (p Parameters) validateValues() error {
	problems := []error{
		checkRange("participants", p.ParticipantCount, minParticipantCount, maxParticipantCount),
		checkRange("ledgers", p.LedgerCount, 1, maxLedgerCount),
		checkRange("duration", p.Duration, time.Millisecond, dayfile.MaxAtMS*time.Millisecond-maxSpread),
		checkRange("liquidity", p.Liquidity, 0, 1000),
		checkRange("liquidity-range", p.LiquidityRange, 0, 1000),
		checkRange("backlog", p.BacklogCount, 0, maxBacklogCount),
	}
	switch p.Shape {
	case ShapeChains, ShapeSparse:
	case ShapeTiered:
		problems = append(problems, p.Market.validate(p.ParticipantCount))
	default:
		problems = append(problems, fmt.Errorf("shape=%q, expected chains, tiered or sparse", p.Shape))
	}
	for _, field := range p.listVariableFields() {
		problems = append(problems, field.checkValue())
	}
	totalWeight := 0.0
	for _, weight := range p.HopWeights {
		totalWeight += weight
	}
	if weightCount := swap.MaxHops - swap.MinHops + 1; len(p.HopWeights) != weightCount || totalWeight == 0 {
		problems = append(problems, fmt.Errorf(
			"hop-weights=%v, expected %d weights, for %d to %d hops, with a positive sum",
			p.HopWeights, weightCount, swap.MinHops, swap.MaxHops))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	return p.validateTotalValue()
}

func (m MarketParameters) validate(participantCount int) error {
	// A broker needs MaxTieCount distinct dealers, and as many other brokers.
	minBrokerShare := float64(m.MaxTieCount+2) / float64(participantCount)
	return errors.Join(
		checkRange("ties", m.MaxTieCount, 1, maxTieCount),
		checkRange("dealers", m.DealerCount, max(m.MaxTieCount, 2), participantCount/3),
		checkRange("broker-share", m.BrokerShare, minBrokerShare, 0.5),
		checkRange("dealer-sponsor-share", m.DealerSponsorShare, 0, 1),
		checkRange("client-sigma", m.ClientSigma, 0, 5),
		checkRange("one-sided-share", m.OneSidedShare, 0, 1),
		checkRange("dealer-dealer-share + broker-dealer-share + broker-broker-share",
			m.DealerDealerShare+m.BrokerDealerShare+m.BrokerBrokerShare, 0, 1),
	)
}

// validateTotalValue keeps a ledger's expected debts and balances well within its supply.
func (p Parameters) validateTotalValue() error {
	meanAmount := min(float64(p.MedianAmount)*math.Exp(p.AmountSigma*p.AmountSigma/2), maxAmount)
	obligationCount := p.GetObligationRate()*p.Duration.Seconds() + float64(p.BacklogCount)
	totalLedgerWeight := 0.0
	for rank := range p.LedgerCount {
		totalLedgerWeight += getZipfWeight(rank, p.LedgerSkew)
	}
	total := meanAmount * obligationCount * max(p.Liquidity+p.LiquidityRange, 1) / totalLedgerWeight
	if total > float64(swap.Supply)/4 {
		return fmt.Errorf("median-amount=%d with %.0f obligations and liquidity=%g puts about %.1g minor units "+
			"on ledger 1, expected at most a quarter of its supply of %d",
			p.MedianAmount, obligationCount, p.Liquidity, total, swap.Supply)
	}
	return nil
}

type number interface{ ~int | ~int64 | ~float64 }

func checkRange[T number](name string, value, minimum, maximum T) error {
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

// GetObligationRate returns the expected number of postings a second, without the variations.
func (p Parameters) GetObligationRate() float64 {
	if p.Shape == ShapeChains {
		return p.Rate * p.GetMeanHopCount() / (1 - p.UnmatchedShare)
	}
	return p.Rate
}

// getArrivalRates returns the numbers of chains, and of debts outside any chain, that start in a second.
func (p Parameters) getArrivalRates() (chainRate, unmatchedRate float64) {
	switch p.Shape {
	case ShapeTiered:
		return 0, p.Rate
	case ShapeSparse:
		return p.Rate * (1 - p.UnmatchedShare) / p.GetMeanHopCount(), p.Rate * p.UnmatchedShare
	}
	return p.Rate, p.GetObligationRate() * p.UnmatchedShare
}

func (p Parameters) getBusyCount() int {
	return int(math.Ceil(p.BusyShare * float64(p.ParticipantCount)))
}
