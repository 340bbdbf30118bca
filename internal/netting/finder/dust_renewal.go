package finder

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
)

// Cash that circulates clears its debts in the end, so the dust rule limits its pace instead of stopping it. At each
// dustRenewalIntervalMS, up to maxDustRenewalCount accounts may limit dust cycles again. That adds about 20 cycles a
// second at most. See journal/bugs/netting/dust-waits.md.
const (
	dustRenewalIntervalMS = 60_000
	maxDustRenewalCount   = 64
	// maxDustRoundCount rounds take about a day at that pace. Smaller funds would only fill the statements.
	maxDustRoundCount = 16_384
)

// dustRenewal holds the times of the last renewal, and of the last step with a cycle in flight.
type dustRenewal struct{ renewedAtMS, busyAtMS int64 }

// renewDustAccounts prefers the accounts that need the fewest rounds. Unless postings arrive, it waits for a whole
// interval without cycles, so that a finder that has become idle stays idle for that long.
func (f *Finder) renewDustAccounts() {
	state := &f.dustRenewal
	if f.cycles.inFlightCount > 0 {
		state.busyAtMS = f.nowMS
	}
	isBusy := f.nowMS < state.busyAtMS+dustRenewalIntervalMS
	if !f.isActive || f.nowMS < state.renewedAtMS+dustRenewalIntervalMS || isBusy && !f.hasWaitingDebts() {
		return
	}
	state.renewedAtMS = f.nowMS
	type candidate struct {
		graph.Account
		roundCount int64
	}
	var candidates []candidate
	for account := range f.dustPass.accounts {
		if f.getCash(account) > 0 || f.getUnrestrictedCash(account) == 0 {
			continue
		}
		if roundCount := f.getLimits(account).dust.CountRounds(f.getDustFunds(account)); roundCount <= maxDustRoundCount {
			candidates = append(candidates, candidate{account, roundCount})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(left.roundCount, right.roundCount), compareAccounts(left.Account, right.Account))
	})
	for _, renewed := range candidates[:min(len(candidates), maxDustRenewalCount)] {
		f.resetDust(renewed.Account)
		f.publishAccount(renewed.Account)
	}
}

func compareAccounts(left, right graph.Account) int {
	return cmp.Or(cmp.Compare(left.Participant, right.Participant), cmp.Compare(left.Ledger, right.Ledger))
}
