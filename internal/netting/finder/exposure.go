package finder

import (
	"math"
	"math/bits"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// A participant without a mandate sees a cycle's amount before it commits to
// anything, so that amount must not reveal another payer's free funds. The legs
// of one account in such cycles are its exposure. Together they use its funds
// only as rounded down to disclosedBitCount bits, so that no choice of debts, and
// no sum over concurrent cycles, tells more. The rest follows once they have settled.
//
// A participant with a mandate can also see an amount without paying, by cancelling
// its debt within the commit delay. So all legs in flight from one account together
// use its funds only as rounded down to mandatedBitCount bits, unless the funds
// cover all of its debts and so limit no cycle.
const (
	disclosedBitCount = 3
	mandatedBitCount  = 6
)

func roundFundsDown(funds int64, bitCount int) int64 {
	hiddenBitCount := max(bits.Len64(uint64(funds))-bitCount, 0)
	return funds >> hiddenBitCount << hiddenBitCount
}

// limitByExposure returns the part of cash that new cycles may take from account.
func (f *Finder) limitByExposure(account graph.Account, cash int64) int64 {
	record := f.getAccountRecord(account)
	if funds := cash + record.inFlight; !f.usesExactFunds && funds < record.owed.GetCapped(math.MaxInt64) {
		cash = max(roundFundsDown(funds, mandatedBitCount)-record.inFlight, 0)
	}
	if exposure := f.accounts.exposures[account]; exposure > 0 {
		return max(roundFundsDown(cash+exposure, disclosedBitCount)-exposure, 0)
	}
	return cash
}

// getExposedCash is the cash of account for a leg that adds to its exposure.
func (f *Finder) getExposedCash(account graph.Account) int64 {
	if f.accounts.exposures[account] > 0 {
		return f.network.GetCash(account)
	}
	return roundFundsDown(f.network.GetCash(account), disclosedBitCount)
}

func (f *Finder) addExposure(account graph.Account, amount int64) {
	if f.accounts.exposures[account] += amount; f.accounts.exposures[account] == 0 {
		delete(f.accounts.exposures, account)
	}
}

// cycleRisk is what the payers that may decline to lock imply for one cycle.
type cycleRisk struct {
	// maxAmount is swap.ProbeAmount for a probe.
	maxAmount int64
	// exposedHops has a bit for each hop that adds to its payer's exposure, and
	// cashLimit is the least cash of those.
	exposedHops uint8
	cashLimit   int64
}

func (f *Finder) assessRisk(cycle *graph.Cycle) cycleRisk {
	risk, edges := cycleRisk{maxAmount: math.MaxInt64, cashLimit: math.MaxInt64}, cycle.GetEdges()
	if len(f.participants.selfLocking) == 0 {
		return risk
	}
	var uncommittedHops uint8
	for hopIndex, index := range edges {
		payer := f.network.GetEdge(index).GetPayerAccount()
		if _, mayDecline := f.participants.selfLocking[payer.Participant]; mayDecline {
			uncommittedHops |= 1 << hopIndex
			if f.findProbed(payer) != nil {
				risk.maxAmount = swap.ProbeAmount
			}
		}
	}
	for hopIndex, index := range edges {
		if uncommittedHops&^(1<<hopIndex) != 0 && f.network.NeedsCash(cycle, hopIndex) {
			risk.exposedHops |= 1 << hopIndex
			risk.cashLimit = min(risk.cashLimit, f.getExposedCash(f.network.GetEdge(index).GetPayerAccount()))
		}
	}
	return risk
}
