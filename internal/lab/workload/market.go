package workload

import (
	"math"
	"slices"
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

func (t *tieTable) drawCounterparty(s *sampler, rowIndex int32) int32 {
	row := t.cells[int(rowIndex)*t.rowWidth:]
	return row[1+s.random.Int32N(row[0])]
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
	drawBroker := func() int32 { return int32(m.dealerCount) + m.drawBrokerRow(s) }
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

// drawBrokerRow follows a Zipf distribution with half the exponent of the dealers'.
func (m *market) drawBrokerRow(s *sampler) int32 {
	return s.brokerActivity.drawRank(s.random, m.brokerCount, s.Skew/2)
}

// drawParties returns the debtor and the creditor of one posting.
func (m *market) drawParties(s *sampler) (debtor, creditor int32) {
	shares, debtorShare := &s.Market, 0.5
	switch kind := s.random.Float64(); {
	case kind < shares.DealerDealerShare:
		debtor = m.drawDealer(s)
		for creditor = debtor; creditor == debtor; {
			creditor = m.drawDealer(s)
		}
	case kind < shares.DealerDealerShare+shares.BrokerDealerShare:
		row := m.drawBrokerRow(s)
		debtor, creditor = int32(m.dealerCount)+row, m.brokerDealers.drawCounterparty(s, row)
	case kind < shares.DealerDealerShare+shares.BrokerDealerShare+shares.BrokerBrokerShare:
		row := m.drawBrokerRow(s)
		debtor, creditor = int32(m.dealerCount)+row, m.brokerPeers.drawCounterparty(s, row)
	default:
		row := m.clientActivity.drawIndex(s.random)
		debtor, creditor = int32(m.dealerCount+m.brokerCount)+row, m.sponsors.drawCounterparty(s, row)
		debtorShare = [...]float64{
			sideEither: 0.5, sideDebtor: shares.UsualSideShare, sideCreditor: 1 - shares.UsualSideShare,
		}[m.usualSides[row]]
	}
	if !s.drawChance(debtorShare) {
		return creditor, debtor
	}
	return debtor, creditor
}
