package finder

import (
	"math/bits"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/netting/graph"
)

// No cycle's amount may reveal another payer's free funds to a participant that does not pay.
//
// A participant with a mandate can see an amount by cancelling its debt within the commit delay. So all
// legs in flight from one account together use its funds only as rounded down to mandatedBitCount bits,
// unless the funds cover all of its debts and so limit no cycle.
//
// A participant without a mandate sees every amount before it commits to anything. The legs of one account
// in such cycles are its exposure. Together they use its funds only as rounded down to exposedBitCount bits.
//
// No choice of debts, and no sum over concurrent cycles, tells more. The rest follows as remainders.go describes.
const (
	mandatedBitCount = 6
	exposedBitCount  = advice.VisibleBitCount
)

// roundFundsDown returns what is left of funds if their sum with inFlight is rounded down to bitCount bits.
func roundFundsDown(funds, inFlight int64, bitCount int) int64 {
	hiddenBitCount := max(bits.Len64(uint64(funds+inFlight))-bitCount, 0)
	return max((funds+inFlight)>>hiddenBitCount<<hiddenBitCount-inFlight, 0)
}

func (r *accountRecord) coversDebts(funds int64) bool { return funds >= r.owed && r.owedCarry == 0 }

// concealFunds returns the part of the account's funds that any new cycle may take.
func (r *accountRecord) concealFunds(funds int64) int64 {
	if r.coversDebts(funds) {
		return funds
	}
	return roundFundsDown(funds, r.committed, mandatedBitCount)
}

func (l *accountLimits) limitByExposure(cash int64) int64 {
	if l.exposure > 0 {
		return roundFundsDown(cash, l.exposure, exposedBitCount)
	}
	return cash
}

// getExposedCash is the cash of account for a leg that adds to its exposure.
func (f *Finder) getExposedCash(account graph.Account) int64 {
	if f.getLimits(account).exposure > 0 {
		return f.getUnrestrictedCash(account)
	}
	return roundFundsDown(f.getUnrestrictedCash(account), 0, exposedBitCount)
}

func (f *Finder) addExposure(account graph.Account, amount int64) {
	limits := f.getLimits(account)
	limits.exposure += amount
	f.setLimits(account, limits)
}

// assessRisk returns the hops of route whose payers' funds another payer could
// see without locking, and whether route may only be a probe.
func (f *Finder) assessRisk(route *Route) (exposedHops hopSet, isProbe bool) {
	if len(f.participants.selfLocking) == 0 {
		return 0, false
	}
	for hopIndex, payer := range route.GetPayers() {
		if _, mayDecline := f.participants.selfLocking[payer]; mayDecline {
			exposedHops |= ^getHop(hopIndex)
			isProbe = isProbe || f.findProbed(route.getDebt(hopIndex).getPayer()) != nil
		}
	}
	return exposedHops, isProbe
}
