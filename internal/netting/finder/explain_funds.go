package finder

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxUnthrottledCycleCount cycles in sequence take a few seconds. An escrow cap that requires more is a blocker.
const maxUnthrottledCycleCount = 8

// chooseFundedLedgers returns the route along path with the fewest payers that need cash and have none.
// The first hop has one choice.
func (f *Finder) chooseFundedLedgers(path *pairgraph.Path, choices *ledgerChoices) Route {
	type candidate struct {
		route         Route
		unfundedCount int
	}
	// selectBest returns the best of candidates to precede the hop at hopIndex on ledger, extended by that hop.
	selectBest := func(candidates []candidate, hopIndex int, ledger graph.Ledger) candidate {
		extended, previousIndex := slices.Clone(candidates), cmp.Or(hopIndex, int(path.HopCount))-1
		isUnfunded := f.getUnrestrictedCash(graph.Account{Participant: path.Payers[hopIndex], Ledger: ledger}) == 0
		for index := range extended {
			next := &extended[index]
			next.route.Ledgers[hopIndex] = ledger
			if isUnfunded && (!f.config.SetOff || next.route.Ledgers[previousIndex] != ledger) {
				next.unfundedCount++
			}
		}
		return slices.MinFunc(extended, func(left, right candidate) int {
			return cmp.Compare(left.unfundedCount, right.unfundedCount)
		})
	}
	candidates := []candidate{{route: f.chooseFirstLedgers(path, choices)}}
	for hopIndex := 1; hopIndex < int(path.HopCount); hopIndex++ {
		var extended []candidate
		for ledger := range choices[hopIndex].ListLedgers() {
			extended = append(extended, selectBest(candidates, hopIndex, ledger))
		}
		candidates = extended
	}
	return selectBest(candidates, 0, choices[0].GetFirst()).route
}

// getLeastDebt returns the smallest debt of route that is payable, which its first one is.
func (f *Finder) getLeastDebt(route *Route) int64 {
	least := f.getDebtAmount(route.getDebt(0))
	for hopIndex := range int(route.HopCount) {
		least = min(least, cmp.Or(f.getDebtAmount(route.getDebt(hopIndex)), least))
	}
	return least
}

// listCashBlockers returns what keeps the payers of route from paying cash, followed by the caps that only slow them.
func (f *Finder) listCashBlockers(route *Route) []blocker {
	var closedCaps, missingFunds, limitingCaps []blocker
	leastDebt := f.getLeastDebt(route)
	for hopIndex := range f.getCashHops(route).listHops() {
		account := route.getDebt(hopIndex).getPayer()
		addBlocker := func(blockers *[]blocker, cause pb.OpenCause, format string) {
			*blockers = append(*blockers, f.newAccountBlocker(cause, account, format))
		}
		const capCause, fundsCause = pb.OpenCause_OPEN_CAUSE_ESCROW_CAP, pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS
		record := f.getAccount(account)
		switch escrowCap := f.getLimits(account).escrowCap; {
		case escrowCap == 0:
		case escrowCap == swap.LeastEscrowCap:
			addBlocker(&closedCaps, capCause, "the escrow cap of %s on ledger %d allows no cash")
		// With exact amounts, another party could find the cap by amending its own debt.
		case escrowCap < roundFundsDown(leastDebt, 0, exposedBitCount)/maxUnthrottledCycleCount:
			addBlocker(&limitingCaps, capCause, "the escrow cap of %s on ledger %d divides it into many small cycles")
		case record.committed >= escrowCap:
			addBlocker(&limitingCaps, capCause, "%s is at its escrow cap on ledger %d")
		}
		if record.free <= 0 {
			addBlocker(&missingFunds, fundsCause, "%s has no free funds on ledger %d")
		} else if f.lacksFunds(account, leastDebt) {
			addBlocker(&missingFunds, fundsCause,
				fmt.Sprintf("the free funds of %%s on ledger %%d cover less than 1/%d of it", graph.DustRatio))
		}
	}
	return slices.Concat(closedCaps, missingFunds, limitingCaps)
}

// lacksFunds reports whether account needs a deposit to pay cash into a cycle whose smallest debt is leastDebt.
func (f *Finder) lacksFunds(account graph.Account, leastDebt int64) bool {
	record, limits := f.getAccount(account), f.getLimits(account)
	switch {
	case record.free <= 0:
		return true
	case f.getCash(account) > 0 || record.getFunds(limits.escrowCap) == 0:
		return false
	case limits.dust.LimitCash(record.free) > 0 && record.committed > 0:
		// The funds that rounding withholds follow when the account's cycles end.
		return false
	}
	return graph.IsDust(f.getDustFunds(account), leastDebt) || f.getUnrestrictedCash(account) <= 0
}

// addShortfalls adds what each payer lacks to the hops of result, which are those of route.
func (f *Finder) addShortfalls(result *pb.ObligationExplanation, route *Route) {
	leastDebt := f.getLeastDebt(route)
	for hopIndex := range f.getCashHops(route).listHops() {
		hop, explained := route.getDebt(hopIndex), result.Cycle[hopIndex]
		record := f.getAccount(hop.getPayer())
		funds := record.getFunds(0)
		explained.MayLackFunds = !record.coversDebts(funds) && roundFundsDown(funds, 0, exposedBitCount) < leastDebt
		if f.lacksFunds(hop.getPayer(), leastDebt) || funds < f.getVisibleAmount(route, hop, advice.RoundDown) {
			explained.Shortfall = max(f.getVisibleAmount(route, hop, advice.RoundUp)-funds, 0) + f.getUnfilledReserve(hop.getPayer())
		}
		if explained.Payer == result.BlockingParticipant {
			result.Shortfall = explained.Shortfall
		}
	}
}

// getVisibleAmount returns the smallest debt of route as the payer of hop may see it: a debt between third parties
// counts as rounded by roundAmount.
func (f *Finder) getVisibleAmount(route *Route, hop debt, roundAmount func(int64) int64) int64 {
	amount := f.getDebtAmount(hop)
	for hopIndex := range int(route.HopCount) {
		if other := route.getDebt(hopIndex); other.Creditor == hop.Debtor || other == hop {
			amount = min(amount, f.getDebtAmount(other))
		} else {
			amount = min(amount, roundAmount(f.getDebtAmount(other)))
		}
	}
	return amount
}
