package workload

import (
	"math"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
)

// market is the fixed structure of ShapeTiered. The dealers have the lowest
// indexes, the brokers the next, and the clients the rest.
type market struct {
	dealerCount, brokerCount int
	// brokerDealers and brokerPeers have one row for each broker, and sponsors one for each client.
	brokerDealers, brokerPeers, sponsors tieTable
	clientActivity                       aliasTable
	usualSides                           []side
}

type side uint8

const (
	sideEither side = iota
	sideDebtor
	sideCreditor
)

// tieTable has rows of equal width: a count, then that many counterparties.
type tieTable struct {
	rowWidth int
	cells    []int32
}

// appendRow adds from 1 to MaxTieCount distinct counterparties of owner.
func (t *tieTable) appendRow(s *sampler, owner int, drawCounterparty func() int32) {
	t.rowWidth = 1 + s.Market.MaxTieCount
	row := make([]int32, 1, t.rowWidth)
	row[0] = int32(owner)
	row = appendDistinct(row, 2+s.random.IntN(s.Market.MaxTieCount), drawCounterparty)
	row[0] = int32(len(row) - 1)
	t.cells = append(t.cells, row[:t.rowWidth]...)
}

func (t *tieTable) getRow(rowIndex int32) []int32 { return t.cells[int(rowIndex)*t.rowWidth:] }

// selectCounterparty reduces the random bits to an index as rand.Rand.Int32N does, without its rejections of 1 in 2^62.
func (t *tieTable) selectCounterparty(rowIndex int32, randomBits uint64) int32 {
	row := t.getRow(rowIndex)
	count := uint64(row[0])
	index, _ := bits.Mul64(randomBits, count)
	masked := randomBits & (count - 1)
	if count&(count-1) == 0 {
		index = masked
	}
	return row[1+index]
}

// appendDistinct extends members to count distinct participants.
func appendDistinct(members []int32, count int, drawMember func() int32) []int32 {
	for len(members) < count {
		if candidate := drawMember(); !slices.Contains(members, candidate) {
			members = append(members, candidate)
		}
	}
	return members
}

func newMarket(s *sampler) *market {
	m := &market{
		dealerCount: s.Market.DealerCount, brokerCount: int(s.Market.BrokerShare * float64(s.ParticipantCount)),
	}
	drawDealer := func() int32 { return m.drawDealer(s) }
	drawBroker := func() int32 { return int32(m.dealerCount) + m.getBrokerActivity(s).drawIndex(s.random) }
	drawSponsor := func() int32 {
		if s.drawChance(s.Market.DealerSponsorShare) {
			return drawDealer()
		}
		return drawBroker()
	}
	firstClient := m.dealerCount + m.brokerCount
	for broker := m.dealerCount; broker < firstClient; broker++ {
		m.brokerDealers.appendRow(s, broker, drawDealer)
		m.brokerPeers.appendRow(s, broker, drawBroker)
	}
	for client := firstClient; client < s.ParticipantCount; client++ {
		m.sponsors.appendRow(s, client, drawSponsor)
		usualSide := sideEither
		if s.drawChance(s.Market.OneSidedShare) {
			usualSide = sideDebtor + side(s.random.IntN(2))
		}
		m.usualSides = append(m.usualSides, usualSide)
	}
	m.clientActivity = newAliasTable(len(m.usualSides), func(int) float64 {
		return math.Exp(s.Market.ClientSigma * s.random.NormFloat64())
	})
	return m
}

func (m *market) drawDealer(s *sampler) int32 {
	return s.drawRankedParticipant(m.dealerCount)
}

// getBrokerActivity returns a Zipf distribution with half the exponent of the dealers'.
func (m *market) getBrokerActivity(s *sampler) aliasTable {
	return s.brokerActivity.getTable(m.brokerCount, s.Skew/2)
}

// tieDraw holds the random numbers that select a broker or a client, and one of its ties. Those of many
// postings are resolved together, so that the cache misses of the tables overlap.
type tieDraw struct {
	// position is in the activity table.
	position, sideDraw float64
	tieBits            uint64
	ties               *tieTable
	// debtIndex is in the argument of resolveTies.
	debtIndex, row int32
}

// drawParties returns the debtor and the creditor of one posting between dealers. For any other it adds to s.tieDraws.
func (m *market) drawParties(s *sampler, debtIndex int) (debtor, creditor int32) {
	shares, activity, ties := &s.Market, m.clientActivity, &m.sponsors
	switch kind := s.random.Float64(); {
	case kind < shares.DealerDealerShare:
		debtor = m.drawDealer(s)
		for creditor = debtor; creditor == debtor; {
			creditor = m.drawDealer(s)
		}
		return orderParties(debtor, creditor, s.drawChance(0.5))
	case kind < shares.DealerDealerShare+shares.BrokerDealerShare:
		activity, ties = m.getBrokerActivity(s), &m.brokerDealers
	case kind < shares.DealerDealerShare+shares.BrokerDealerShare+shares.BrokerBrokerShare:
		activity, ties = m.getBrokerActivity(s), &m.brokerPeers
	}
	position, tieBits, sideDraw := activity.drawPosition(s.random), s.random.Uint64(), s.random.Float64()
	compact.Prefetch(&s.prefetcher, &activity[int32(position)])
	s.tieDraws = append(s.tieDraws,
		tieDraw{position: position, tieBits: tieBits, sideDraw: sideDraw, ties: ties, debtIndex: int32(debtIndex)})
	return 0, 0
}

func orderParties(first, second int32, isFirstDebtor bool) (debtor, creditor int32) {
	debtor, creditor = second, first
	if isFirstDebtor {
		debtor, creditor = first, second
	}
	return debtor, creditor
}

// resolveTies sets the parties of those of debts that s.tieDraws names, and empties it.
func (m *market) resolveTies(s *sampler, debts []debt) {
	s.prefetcher.Flush()
	for index := range s.tieDraws {
		draw, activity := &s.tieDraws[index], s.brokerActivity.table
		if draw.ties == &m.sponsors {
			activity = m.clientActivity
		}
		draw.row = activity.findIndex(draw.position)
		compact.Prefetch(&s.prefetcher, &draw.ties.getRow(draw.row)[0])
	}
	s.prefetcher.Flush()
	debtorShares := [...]float64{sideEither: 0.5, sideDebtor: s.Market.UsualSideShare, sideCreditor: 1 - s.Market.UsualSideShare}
	for index := range s.tieDraws {
		draw := &s.tieDraws[index]
		owner, usualSide := int32(m.dealerCount)+draw.row, sideEither
		if draw.ties == &m.sponsors {
			owner, usualSide = owner+int32(m.brokerCount), m.usualSides[draw.row]
		}
		posted := &debts[draw.debtIndex]
		posted.debtor, posted.creditor = orderParties(
			owner, draw.ties.selectCounterparty(draw.row, draw.tieBits), draw.sideDraw < debtorShares[usualSide])
	}
	s.tieDraws = s.tieDraws[:0]
}
