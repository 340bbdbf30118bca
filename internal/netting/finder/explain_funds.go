package finder

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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

// explainFunds returns the first payer of route that cannot pay cash, or nil. If that lacks funds, it also adds to hops
// what each payer lacks.
func (f *Finder) explainFunds(route *Route, hops []*pb.ExplainedHop) (first *blocker, firstHop *pb.ExplainedHop) {
	debtLimit := slices.MinFunc(hops, func(left, right *pb.ExplainedHop) int {
		return cmp.Compare(left.Remainder, right.Remainder)
	}).Remainder
	var blockers [len(route.Ledgers)]*blocker
	cashHops := f.getCashHops(route)
	for hopIndex := range cashHops.listHops() {
		blockers[hopIndex] = f.findCashBlocker(route.getDebt(hopIndex).getPayer(), debtLimit)
		if first == nil {
			first, firstHop = blockers[hopIndex], hops[hopIndex]
		}
	}
	if !first.isLackOfFunds() {
		return first, firstHop
	}
	for hopIndex := range cashHops.listHops() {
		hop, found := route.getDebt(hopIndex), blockers[hopIndex]
		record := f.getAccount(hop.getPayer())
		funds := record.getFunds(0)
		hops[hopIndex].MayLackFunds = !record.coversDebts(funds) &&
			roundFundsDown(funds, 0, exposedBitCount) < debtLimit
		if found.isLackOfFunds() || found == nil && funds < f.getVisibleAmount(route, hop, advice.RoundDown) {
			hops[hopIndex].Shortfall = max(f.getVisibleAmount(route, hop, advice.RoundUp)-funds, 0)
		}
	}
	return first, firstHop
}

func (b *blocker) isLackOfFunds() bool {
	return b != nil && b.cause == pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS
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

// findCashBlocker returns what keeps account from paying cash into a cycle whose smallest debt is debtLimit, or nil.
func (f *Finder) findCashBlocker(account graph.Account, debtLimit int64) *blocker {
	record, limits := f.getAccount(account), f.getLimits(account)
	payer, ledgerID := f.getName(account.Participant), getLedgerID(account.Ledger)
	found := &blocker{cause: pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS, participant: payer}
	switch funds := record.getFunds(limits.escrowCap); {
	case f.getCash(account) > 0:
		return nil
	case record.free <= 0:
		found.description = fmt.Sprintf("%s has no free funds on ledger %d", payer, ledgerID)
	case funds == 0:
		found.cause = pb.OpenCause_OPEN_CAUSE_ESCROW_CAP
		found.description = fmt.Sprintf("%s is at its escrow cap on ledger %d", payer, ledgerID)
	case limits.dust.LimitCash(record.free) > 0 && record.committed > 0:
		// The funds that rounding withholds follow when the account's cycles end.
		return nil
	case !graph.IsDust(f.getDustFunds(account), debtLimit) && f.getUnrestrictedCash(account) > 0:
		return nil
	default:
		found.description = fmt.Sprintf("the free funds of %s on ledger %d cover less than 1/%d of it",
			payer, ledgerID, graph.DustRatio)
	}
	return found
}
