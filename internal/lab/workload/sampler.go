package workload

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// hubIndex is the busiest participant. The busy ones have the lowest indexes.
	hubIndex = 0
	// secondBusyProbability is the chance that each further participant of a busy chain is busy too.
	secondBusyProbability = 0.25
	// unequalSigma scatters the amounts of an unequal chain by a factor of about 1.6.
	unequalSigma = 0.5
	// prefetchCount debts have their memory loaded at once.
	prefetchCount = 128
)

// debt is an obligation whose participants are indexes, before it has an ID.
type debt struct {
	debtor   int32
	creditor int32
	ledger   uint32
	amount   int64
}

// sampler draws the parts of a day from one random stream.
type sampler struct {
	// Parameters holds the values at the time that advanceTime last received.
	Parameters
	generator   *Generator
	random      *rand.Rand
	busyCount   int
	totalWeight float64
	// nextStepMS is when the variations are next applied.
	nextStepMS int64
	// rotation is the number of ranks by which the ranking of the busiest participants has drifted.
	rotation                              float64
	activity, brokerActivity, ledgerShare zipf
	// usedAmounts is nil with ShapeChains, and until the first debt.
	usedAmounts *amountSet
	// tieDraws await resolveParties.
	tieDraws   []tieDraw
	prefetcher compact.Prefetcher
}

// Each part of a day has its own stream, so that changing the backlog or the
// churn leaves the chains as they were.
const (
	streamChains = iota
	streamChanges
	streamBacklog
	streamMarket
	streamLiquidity
)

func (g *Generator) newSampler(stream uint64) *sampler {
	s := &sampler{generator: g, random: rand.New(rand.NewPCG(g.parameters.Seed, stream)), nextStepMS: math.MinInt64}
	s.setParameters(g.parameters)
	return s
}

func (s *sampler) setParameters(parameters Parameters) {
	s.Parameters, s.busyCount, s.totalWeight = parameters, parameters.getBusyCount(), 0
	for _, weight := range parameters.HopWeights {
		s.totalWeight += weight
	}
}

// advanceTime applies the variations and the drift, and reports whether a new step began at nowMS.
func (s *sampler) advanceTime(nowMS int64) bool {
	if nowMS < s.nextStepMS {
		return false
	}
	s.nextStepMS = nowMS + variationStepMS
	if len(s.Variations) > 0 {
		s.setParameters(s.generator.parameters.getValuesAt(nowMS))
	}
	s.rotation += s.Drift * variationStepMS / 1000
	return true
}

func (s *sampler) drawChance(probability float64) bool {
	return s.random.Float64() < probability
}

func (s *sampler) drawHopCount() int {
	remainder := s.random.Float64() * s.totalWeight
	for index, weight := range s.HopWeights {
		remainder -= weight
		if remainder < 0 {
			return swap.MinHops + index
		}
	}
	return swap.MaxHops
}

// drawParticipant follows a power law among the busy: of 2,000, the first takes 2% of the draws.
func (s *sampler) drawParticipant(isBusy bool) int32 {
	if isBusy {
		position := s.random.Float64()
		return int32(position * position * float64(s.busyCount))
	}
	return int32(s.busyCount + s.random.IntN(s.ParticipantCount-s.busyCount))
}

// drawRankedParticipant draws one of the first count participants, by a Zipf distribution.
func (s *sampler) drawRankedParticipant(count int) int32 {
	rank := s.activity.drawRank(s.random, count, s.Skew)
	if s.rotation == 0 {
		return rank
	}
	return int32((int64(rank) + int64(s.rotation)) % int64(count))
}

// drawParticipants fills members with distinct participants in random order.
func (s *sampler) drawParticipants(members []int32) {
	isBusyChain := s.busyCount > 0 && s.drawChance(s.BusyCycleShare)
	if s.drawChance(s.HubCycleShare) {
		members[0] = hubIndex
	} else {
		members[0] = s.drawParticipant(isBusyChain)
	}
	for count := 1; count < len(members); {
		candidate := s.drawParticipant(isBusyChain && s.drawChance(secondBusyProbability))
		if !slices.Contains(members[:count], candidate) {
			members[count] = candidate
			count++
		}
	}
	other := s.random.IntN(len(members))
	members[0], members[other] = members[other], members[0]
}

func (s *sampler) drawAmount(median int64, sigma float64) int64 {
	return int64(min(max(float64(median)*math.Exp(sigma*s.random.NormFloat64()), 1), maxAmount))
}

// makeAmountsDistinct raises each amount that an earlier debt has, except with ShapeChains.
func (s *sampler) makeAmountsDistinct(debts []debt) {
	if s.Shape == ShapeChains {
		return
	}
	if s.usedAmounts == nil {
		peak := s.generator.parameters.getExtremeValues(selectLarger)
		s.usedAmounts = newAmountSet(peak.Rate * (peak.Duration + peak.Spread).Seconds())
	}
	for chunk := range slices.Chunk(debts, prefetchCount) {
		for index := range chunk {
			compact.Prefetch(&s.prefetcher, s.usedAmounts.getWord(chunk[index].amount))
		}
		s.prefetcher.Flush()
		for index := range chunk {
			chunk[index].amount = s.usedAmounts.claimAmount(chunk[index].amount, s.random)
		}
	}
}

func (s *sampler) drawLedger() uint32 {
	if s.LedgerSkew == 0 {
		return uint32(1 + s.random.IntN(s.LedgerCount))
	}
	return uint32(1 + s.ledgerShare.drawRank(s.random, s.LedgerCount, s.LedgerSkew))
}

// drawChain overwrites chain with a closed ring of debts.
func (s *sampler) drawChain(chain []debt) []debt {
	var buffer [swap.MaxHops]int32
	members := buffer[:s.drawHopCount()]
	if s.Shape == ShapeChains {
		s.drawParticipants(members)
	} else {
		s.drawSparseMembers(members)
	}
	amount, isUnequal := s.drawAmount(s.MedianAmount, s.AmountSigma), s.drawChance(s.UnequalShare)
	chain = chain[:0]
	for index, debtor := range members {
		hop := debt{debtor: debtor, creditor: members[(index+1)%len(members)], ledger: s.drawLedger(), amount: amount}
		if s.Shape != ShapeChains {
			hop.amount = min(int64(float64(amount)*(1+s.AmountVariation*s.random.Float64())), maxAmount)
		} else if isUnequal {
			hop.amount = s.drawAmount(amount, unequalSigma)
		}
		chain = append(chain, hop)
	}
	return chain
}

// drawSparseMembers fills members with uniformly drawn participants, after at most one busy one.
func (s *sampler) drawSparseMembers(members []int32) {
	drawn := members[:0]
	if s.drawChance(s.HubCycleShare) {
		drawn = append(drawn, hubIndex)
	} else if s.busyCount > 0 && s.drawChance(s.BusyCycleShare) {
		drawn = append(drawn, s.drawRankedParticipant(s.busyCount))
	}
	appendDistinct(drawn, len(members), s.drawAnyParticipant)
}

func (s *sampler) drawAnyParticipant() int32 {
	return s.random.Int32N(int32(s.ParticipantCount))
}

// resolveParties follows calls of appendUnmatchedDebt, and precedes the next advanceTime.
func (s *sampler) resolveParties(debts []debt) {
	if len(s.tieDraws) > 0 {
		s.generator.market.resolveTies(s, debts)
	}
}

// appendUnmatchedDebt adds a debt whose parties may be unknown until resolveParties.
func (s *sampler) appendUnmatchedDebt(debts []debt) []debt {
	if len(s.tieDraws) == prefetchCount {
		s.resolveParties(debts)
	}
	var pair [2]int32
	switch s.Shape {
	case ShapeChains:
		s.drawParticipants(pair[:])
	case ShapeTiered:
		pair[0], pair[1] = s.generator.market.drawParties(s, len(debts))
	case ShapeSparse:
		appendDistinct(pair[:0], len(pair), s.drawAnyParticipant)
	}
	return append(debts, debt{
		debtor: pair[0], creditor: pair[1], ledger: s.drawLedger(), amount: s.drawAmount(s.MedianAmount, s.AmountSigma),
	})
}
