package completion

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// If a shard has lost a cycle too, the other ledgers still have its terms and their own legs. In a ring, a leg's payer is
// the payee of the previous leg, and its payee the payer of the next. A found cycle's leg then pays that pair's
// oldest debts, as it did before. A client's cycle needs a digestSearch.

// claimLeadMS is how long before a loss the search for claims starts, apart from the clocks' distance. A ledger had
// locked its legs of any cycle with an earlier claim, and its watcher claims those.
const claimLeadMS = 10_000

// inferLostCycles returns, in the order of completion, the cycles that are not in listed, and of which only other ledgers have a claim.
func (c *completer) inferLostCycles(ctx context.Context, listed []*lostCycle) ([]*lostCycle, error) {
	seenCycleIDs := map[string]bool{}
	for _, cycle := range listed {
		seenCycleIDs[cycle.CycleId] = true
	}
	var inferred []*lostCycle
	for _, source := range c.ledgers {
		query := &pb.ClaimedSwapsQuery{
			OtherLedger: c.target.Number, FromMs: c.lossStartMS - c.clockDistanceMS - claimLeadMS, UntilMs: c.lossEndMS + clockMarginMS,
		}
		for hasMore := source != c.target; hasMore; hasMore = len(query.PageToken) > 0 {
			result, err := queryLedger(ctx, source, &pb.LedgerQuery{Kind: &pb.LedgerQuery_ClaimedSwaps{ClaimedSwaps: query}})
			if err != nil {
				return nil, err
			}
			var cycles []*pb.Cycle
			for _, terms := range result.ClaimedSwaps {
				// Without the refund guard, a leg may have timed out by itself.
				if cycle := describeTerms(terms); terms.RefundGuard && !seenCycleIDs[cycle.CycleId] {
					cycles = append(cycles, cycle)
				}
			}
			for page := range slices.Chunk(cycles, pageSize) {
				unclaimed, err := c.selectUnclaimedCycles(ctx, nil, page)
				if err != nil {
					return nil, err
				}
				for _, cycle := range unclaimed {
					if !seenCycleIDs[cycle.CycleId] {
						seenCycleIDs[cycle.CycleId], inferred = true, append(inferred, cycle)
					}
				}
			}
			query.PageToken = result.NextPageToken
		}
	}
	slices.SortStableFunc(inferred, func(left, right *lostCycle) int { return cmp.Compare(left.FirstTimeoutMs, right.FirstTimeoutMs) })
	inferred, err := c.selectUnclaimedAtTimeout(ctx, inferred)
	if err != nil {
		return nil, err
	}
	for _, source := range c.ledgers {
		if err := cmp.Or(readLegs(ctx, source, inferred), c.readClaims(ctx, source, inferred)); err != nil {
			return nil, err
		}
	}
	search := &digestSearch{debtReader: newDebtReader(c.ledgers)}
	for _, cycle := range inferred {
		if !cycle.inferParties(c.target.Number) {
			cycle.obstacle = CauseUnknownParty
		}
		if swap.IsFinderID(cycle.SubmissionId) || cycle.claim == nil {
			continue
		}
		cycle.adoptSubmittedLegs(c.submissions[cycle.SubmissionId])
		isRecovered, err := search.recoverLegs(ctx, cycle, c.target.Number)
		if err != nil {
			return nil, err
		}
		if cycle.obstacle = ""; !isRecovered {
			cycle.obstacle = CauseLostDebt
		}
	}
	return inferred, nil
}

// describeTerms returns a cycle whose legs have only their ledgers.
func describeTerms(terms *pb.SwapTerms) *pb.Cycle {
	cycle := &pb.Cycle{
		SubmissionId: terms.SubmissionId, CycleId: swap.FormatCycleID(terms.Hashlock), Amount: terms.Amount, FirstTimeoutMs: terms.FirstTimeoutMs,
	}
	for _, ledger := range terms.Ledgers {
		cycle.Legs = append(cycle.Legs, &pb.Leg{Ledger: ledger})
	}
	return cycle
}

// selectUnclaimedAtTimeout waits until the ledger has passed the first timeout of the last of cycles, which may be in flight.
func (c *completer) selectUnclaimedAtTimeout(ctx context.Context, cycles []*lostCycle) (unclaimed []*lostCycle, err error) {
	for len(cycles) > 0 {
		result, err := readSubmissions(ctx, c.target, nil)
		if err != nil {
			return nil, err
		}
		if result.TimeMs >= cycles[len(cycles)-1].FirstTimeoutMs {
			break
		}
		if err := wait.SleepFor(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	for page := range slices.Chunk(cycles, pageSize) {
		selected, err := c.selectUnclaimedCycles(ctx, nil, listCycles(page))
		if err != nil {
			return nil, err
		}
		unclaimed = append(unclaimed, selected...)
	}
	return unclaimed, nil
}

// readLegs copies into cycles the legs that source has, in any state.
func readLegs(ctx context.Context, source *groupclient.Ledger, cycles []*lostCycle) error {
	onSource := slices.DeleteFunc(slices.Clone(cycles), func(cycle *lostCycle) bool { return !hasLedger(cycle.Cycle, source.Number) })
	for page := range slices.Chunk(onSource, pageSize) {
		result, err := readSubmissions(ctx, source, listCycles(page))
		if err != nil {
			return err
		}
		for index, cycle := range page {
			hashlock, err := swap.ParseCycleID(cycle.CycleId)
			if err != nil {
				return err
			}
			for _, attempt := range result.Submissions[index].Swaps {
				for _, record := range attempt.Legs {
					if bytes.Equal(attempt.Terms.Hashlock, hashlock) {
						cycle.Legs[record.Status.LegIndex] = record.Leg
					}
				}
			}
		}
	}
	return nil
}

// inferParties fills each unknown leg on ledger from its neighbours. The party between two unknown legs stays empty.
func (c *lostCycle) inferParties(ledger uint32) (hasEveryParty bool) {
	hasEveryParty = true
	for index, leg := range c.iterateLegs(ledger) {
		if leg.Payer == "" {
			previous, next := c.Legs[(index+len(c.Legs)-1)%len(c.Legs)], c.Legs[(index+1)%len(c.Legs)]
			leg.Payer, leg.Payee, leg.SetOff = previous.Payee, next.Payer, index > 0 && previous.Ledger == ledger
			// A move or a trade has one leg on each of its ledgers.
			if previous.GetPurpose() != nil && next.GetPurpose() != nil {
				leg.Allocations = swap.InferCashLeg(ledger, previous, next).Allocations
			}
		}
		hasEveryParty = hasEveryParty && leg.Payer != "" && leg.Payee != ""
	}
	return hasEveryParty
}
