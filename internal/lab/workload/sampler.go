package workload

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// hubIndex is the busiest participant. The busy ones have the lowest indexes.
	hubIndex = 0
	// secondBusyProbability is the chance that each further participant of a busy chain is busy too.
	secondBusyProbability = 0.25
	// unequalSigma scatters the amounts of an unequal chain by a factor of about 1.6.
	unequalSigma = 0.5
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
	*Parameters
	random      *rand.Rand
	busyCount   int
	totalWeight float64
}

// Each part of a day has its own stream, so that changing the backlog or the
// churn leaves the chains as they were.
const (
	streamChains = iota
	streamChanges
	streamBacklog
)

func newSampler(parameters *Parameters, stream uint64) *sampler {
	result := &sampler{
		Parameters: parameters,
		random:     rand.New(rand.NewPCG(parameters.Seed, stream)),
		busyCount:  int(math.Ceil(parameters.BusyShare * float64(parameters.ParticipantCount))),
	}
	for _, weight := range parameters.HopWeights {
		result.totalWeight += weight
	}
	return result
}

// drawGapMS returns the time to the next arrival of a Poisson process.
func (s *sampler) drawGapMS(arrivalsPerSecond float64) float64 {
	return s.random.ExpFloat64() * 1000 / arrivalsPerSecond
}

func (s *sampler) drawChance(probability float64) bool {
	return s.random.Float64() < probability
}

func (s *sampler) drawHopCount() int {
	remainder := s.random.Float64() * s.totalWeight
	for index, weight := range s.HopWeights {
		if remainder -= weight; remainder < 0 {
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

func (s *sampler) drawLedger() uint32 {
	return uint32(1 + s.random.IntN(s.LedgerCount))
}

// drawChain overwrites chain with a closed ring of debts.
func (s *sampler) drawChain(chain []debt) []debt {
	var buffer [swap.MaxHops]int32
	members := buffer[:s.drawHopCount()]
	s.drawParticipants(members)
	amount, isUnequal := s.drawAmount(s.MedianAmount, s.AmountSigma), s.drawChance(s.UnequalShare)
	chain = chain[:0]
	for index, debtor := range members {
		hop := debt{debtor: debtor, creditor: members[(index+1)%len(members)], ledger: s.drawLedger(), amount: amount}
		if isUnequal {
			hop.amount = s.drawAmount(amount, unequalSigma)
		}
		chain = append(chain, hop)
	}
	return chain
}

func (s *sampler) drawUnmatchedDebt() debt {
	var pair [2]int32
	s.drawParticipants(pair[:])
	return debt{debtor: pair[0], creditor: pair[1], ledger: s.drawLedger(), amount: s.drawAmount(s.MedianAmount, s.AmountSigma)}
}
