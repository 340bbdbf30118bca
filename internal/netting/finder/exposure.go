package finder

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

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

// inheritedExposure counts as exposure the legs that are open at a takeover, because their cycles may await a
// participant's lock. Their routes are unknown, and so it also counts every other submitter's leg until expiresAtMS.
type inheritedExposure struct {
	// amounts is nil outside that period.
	amounts     map[graph.Account]int64
	expiresAtMS int64
	// scannedLedgers is empty in a standby.
	scannedLedgers graph.LedgerSet
}

// updateInheritedExposure starts a period of CycleTimeout at a takeover, and when an active finder has loaded a ledger.
func (f *Finder) updateInheritedExposure() {
	state, activeLedgers := &f.takeover.exposure, f.loadedLedgers
	if !f.isActive {
		activeLedgers = 0
	}
	isChanged := state.scannedLedgers != activeLedgers
	if !isChanged && (state.amounts == nil || f.nowMS < state.expiresAtMS) {
		return
	}
	previous := state.amounts
	*state = inheritedExposure{expiresAtMS: f.nowMS + f.config.CycleTimeout.Milliseconds(), scannedLedgers: activeLedgers}
	if isChanged && f.isActive && len(f.participants.selfLocking) > 0 {
		state.amounts = f.sumForeignLegs()
	}
	// The order of the searches must not depend on that of a map.
	accounts := slices.AppendSeq(slices.Collect(maps.Keys(previous)), maps.Keys(state.amounts))
	slices.SortFunc(accounts, func(left, right graph.Account) int {
		return cmp.Or(cmp.Compare(left.Participant, right.Participant), cmp.Compare(left.Ledger, right.Ledger))
	})
	for _, account := range slices.Compact(accounts) {
		f.addExposure(account, state.amounts[account]-previous[account])
		f.publishAccount(account)
	}
}

// sumForeignLegs returns the accounts' committed funds, less those of this finder's open cycles.
func (f *Finder) sumForeignLegs() map[graph.Account]int64 {
	ownAmounts, amounts := map[graph.Account]int64{}, map[graph.Account]int64{}
	for index := range f.cycles.records.GetLength() {
		record := f.cycles.records.Get(index)
		committedHops := record.cashHops & record.openHops
		if record.isLocked {
			committedHops &^= record.roundedHops
		}
		for hopIndex := range committedHops.listHops() {
			ownAmounts[record.getDebt(hopIndex).getPayer()] += record.amount
		}
	}
	for ledger := range graph.Ledger(len(f.ledgers)) {
		for participant := range int32(f.graph.GetParticipantCount()) {
			account := graph.Account{Participant: participant, Ledger: ledger}
			if committed := f.getAccount(account).committed; committed > 0 && committed > ownAmounts[account] {
				amounts[account] = committed - ownAmounts[account]
			}
		}
	}
	return amounts
}

// followForeignLeg adds the change of committed funds by a leg that is not in one of this finder's open cycles.
func (f *Finder) followForeignLeg(account graph.Account, change int64) {
	if amounts := f.takeover.exposure.amounts; amounts != nil && change != 0 {
		change = max(change, -amounts[account])
		amounts[account] += change
		f.addExposure(account, change)
	}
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
