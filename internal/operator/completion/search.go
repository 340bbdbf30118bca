package completion

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// clockMarginMS covers the distance between the clocks of a shard and a ledger.
	clockMarginMS = 10 * 60 * 1000
	// pageSize cycles are read by one query.
	pageSize = 1000
	// pollInterval separates the searches while a cycle is before its first timeout.
	pollInterval = time.Second
)

// lostCycle is a cycle of which the ledger has no claim.
type lostCycle struct {
	*pb.Cycle
	// shard is nil if the cycle is inferred from the other ledgers. obstacle is empty unless that has failed.
	shard    *groupclient.Shard
	obstacle Cause
	// claim is nil unless another ledger has claimed a leg.
	claim *pb.LostLegs
	// result is that of the last command with claim.
	result *pb.LedgerResult
}

func (c *lostCycle) isCompleted() bool {
	return c.result != nil && c.result.Error == nil && c.result.Refusal == pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
}

// isWaiting is true while another ledger has paid its legs and the ledger has not.
func (c *lostCycle) isWaiting() bool { return c.claim != nil && !c.isCompleted() }

type partyPair struct{ payer, payee string }

// iterateLegs yields the legs on ledger, with their indexes.
func (c *lostCycle) iterateLegs(ledger uint32) iter.Seq2[int, *pb.Leg] {
	return func(yield func(int, *pb.Leg) bool) {
		for index, leg := range c.Legs {
			if leg.Ledger == ledger && !yield(index, leg) {
				return
			}
		}
	}
}

func listCycles(lost []*lostCycle) (cycles []*pb.Cycle) {
	for _, cycle := range lost {
		cycles = append(cycles, cycle.Cycle)
	}
	return cycles
}

func hasLedger(cycle *pb.Cycle, ledger uint32) bool {
	return slices.ContainsFunc(cycle.Legs, func(leg *pb.Leg) bool { return leg.Ledger == ledger })
}

// findLostCycles returns, oldest first, the shards' cycles that are SETTLED or have a claim, and lack the ledger's legs.
func (c *completer) findLostCycles(ctx context.Context) ([]*lostCycle, error) {
	lost, err := c.listDecidedCycles(ctx, c.lossStartMS, c.lossEndMS)
	if err != nil {
		return nil, err
	}
	for _, other := range c.ledgers {
		if err := c.readClaims(ctx, other, lost); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(lost, compareOutcomes)
	return slices.DeleteFunc(lost, func(cycle *lostCycle) bool {
		if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			return false
		}
		// Without the refund guard, a leg may have timed out by itself.
		return !cycle.claim.GetTerms().GetRefundGuard()
	}), nil
}

// listDecidedCycles is listUnclaimedCycles, but waits until each has ended or passed its first timeout. Until then, a
// cycle in flight can get its first claim. It omits the cycles that start meanwhile, which follow the loss.
func (c *completer) listDecidedCycles(ctx context.Context, startMS, endMS int64) ([]*lostCycle, error) {
	cycles, err := c.listUnclaimedCycles(ctx, startMS, endMS)
	var lastTimeoutMS int64
	for _, cycle := range cycles {
		lastTimeoutMS = max(lastTimeoutMS, cycle.FirstTimeoutMs)
	}
	// timesMS precedes each list. With later times, a cycle that has settled since the list would count as lost.
	timesMS := map[uint32]int64{}
	for err == nil {
		cycles = slices.DeleteFunc(cycles, func(cycle *lostCycle) bool { return cycle.FirstTimeoutMs > lastTimeoutMS })
		pending := c.findPendingLedgers(cycles, timesMS)
		if len(pending) == 0 {
			return cycles, nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return nil, ctx.Err()
		}
		for ledger := range pending {
			result, err := readSubmissions(ctx, c.ledgers[ledger-1], nil)
			if err != nil {
				return nil, err
			}
			timesMS[ledger] = result.TimeMs
		}
		cycles, err = c.rereadCycles(ctx, cycles)
	}
	return nil, err
}

// rereadCycles returns the present state of those of cycles that are still unclaimed. Those of a shard are adjacent.
func (c *completer) rereadCycles(ctx context.Context, cycles []*lostCycle) (unclaimed []*lostCycle, err error) {
	for len(cycles) > 0 {
		shard, query := cycles[0].shard, &pb.CyclesQuery{}
		for ; len(cycles) > 0 && cycles[0].shard == shard && len(query.SubmissionIds) < pageSize; cycles = cycles[1:] {
			query.SubmissionIds = append(query.SubmissionIds, cycles[0].SubmissionId)
		}
		result, err := queryShard(ctx, shard, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}})
		if err != nil {
			return nil, err
		}
		page, err := c.selectUnclaimedCycles(ctx, shard, result.Cycles)
		if err != nil {
			return nil, err
		}
		unclaimed = append(unclaimed, page...)
	}
	return unclaimed, nil
}

// selectUnclaimedCycles returns those of cycles that may have a claim, but have none on the ledger. It modifies cycles.
func (c *completer) selectUnclaimedCycles(ctx context.Context, shard *groupclient.Shard, cycles []*pb.Cycle) (unclaimed []*lostCycle, err error) {
	cycles = slices.DeleteFunc(cycles, func(cycle *pb.Cycle) bool {
		return cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUSED || cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUNDED || !hasLedger(cycle, c.target.Number)
	})
	if len(cycles) == 0 {
		return nil, nil
	}
	result, err := readSubmissions(ctx, c.target, cycles)
	for index, record := range result.GetSubmissions() {
		// An expired record may have had a claim.
		if !swap.HasLegInState(record, pb.LegClaimed) && !record.Expired && cycles[index].FirstTimeoutMs >= result.CompleteFromMs {
			unclaimed = append(unclaimed, &lostCycle{Cycle: cycles[index], shard: shard})
		}
	}
	return unclaimed, err
}

// listUnclaimedCycles applies selectUnclaimedCycles to every cycle of the interval.
func (c *completer) listUnclaimedCycles(ctx context.Context, startMS, endMS int64) (unclaimed []*lostCycle, err error) {
	indexes := map[string]int{}
	for _, shard := range c.shards {
		err := visitCycles(ctx, shard, startMS-clockMarginMS, func(cycles []*pb.Cycle) error {
			cycles = slices.DeleteFunc(cycles, func(cycle *pb.Cycle) bool { return cycle.SubmittedAtMs > endMS+clockMarginMS })
			page, err := c.selectUnclaimedCycles(ctx, shard, cycles)
			for _, cycle := range page {
				if earlier, isListed := indexes[cycle.SubmissionId]; isListed {
					unclaimed[earlier] = cycle
				} else {
					indexes[cycle.SubmissionId], unclaimed = len(unclaimed), append(unclaimed, cycle)
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return unclaimed, nil
}

// visitCycles passes to visit the cycles in flight, and then the outcomes back to fromMS. One that ends meanwhile may be in both.
func visitCycles(ctx context.Context, shard *groupclient.Shard, fromMS int64, visit func(page []*pb.Cycle) error) error {
	inFlight, recent := &pb.InFlightCyclesQuery{Limit: pageSize}, &pb.RecentCyclesQuery{Limit: pageSize}
	for _, list := range []struct {
		query     *pb.CoordinatorQuery
		pageToken *[]byte
	}{
		{&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_InFlight{InFlight: inFlight}}, &inFlight.PageToken},
		{&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Recent{Recent: recent}}, &recent.PageToken},
	} {
		for hasMore := true; hasMore; {
			result, err := queryShard(ctx, shard, list.query)
			if err != nil {
				return err
			}
			*list.pageToken = result.NextPageToken
			hasMore = len(result.NextPageToken) > 0 && !slices.ContainsFunc(result.Cycles,
				func(cycle *pb.Cycle) bool { return cycle.Status.IsFinal() && cycle.FinishedAtMs < fromMS })
			if err := visit(result.Cycles); err != nil {
				return err
			}
		}
	}
	return nil
}

func readSubmissions(ctx context.Context, ledger *groupclient.Ledger, cycles []*pb.Cycle) (*pb.LedgerQueryResult, error) {
	query := &pb.SubmissionsQuery{}
	for _, cycle := range cycles {
		query.SubmissionIds = append(query.SubmissionIds, cycle.SubmissionId)
	}
	return queryLedger(ctx, ledger, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
}

// findPendingLedgers returns those whose time in timesMS precedes a first timeout of cycles.
// The other ledgers of a cycle count only while it is in flight.
func (c *completer) findPendingLedgers(cycles []*lostCycle, timesMS map[uint32]int64) map[uint32]bool {
	pending := map[uint32]bool{}
	for _, cycle := range cycles {
		for _, leg := range cycle.Legs {
			if (leg.Ledger == c.target.Number || !cycle.Status.IsFinal()) && timesMS[leg.Ledger] < cycle.FirstTimeoutMs {
				pending[leg.Ledger] = true
			}
		}
	}
	return pending
}

// readClaims sets the claim of each of lost that has none yet, and of which source has claimed a leg.
func (c *completer) readClaims(ctx context.Context, source *groupclient.Ledger, lost []*lostCycle) error {
	unknown := slices.DeleteFunc(slices.Clone(lost), func(cycle *lostCycle) bool {
		return source == c.target || cycle.claim != nil || !hasLedger(cycle.Cycle, source.Number)
	})
	for page := range slices.Chunk(unknown, pageSize) {
		held := &pb.HeldSwapsQuery{}
		for _, cycle := range page {
			hashlock, err := swap.ParseCycleID(cycle.CycleId)
			if err != nil {
				return err
			}
			held.Swaps = append(held.Swaps,
				&pb.HeldSwap{Hashlock: hashlock, SubmissionId: cycle.SubmissionId, FirstTimeoutMs: cycle.FirstTimeoutMs})
		}
		evidence, err := queryLedger(ctx, source, &pb.LedgerQuery{Kind: &pb.LedgerQuery_HeldSwaps{HeldSwaps: held}})
		if err != nil {
			return err
		}
		records, err := readSubmissions(ctx, source, listCycles(page))
		if err != nil {
			return err
		}
		for index, cycle := range page {
			record, secret := records.Submissions[index], evidence.HeldSwaps.Evidence[index].Secret
			for _, attempt := range record.Swaps {
				if len(secret) > 0 && bytes.Equal(attempt.Terms.Hashlock, held.Swaps[index].Hashlock) {
					cycle.claim = &pb.LostLegs{Terms: attempt.Terms, Digest: record.SubmissionDigest, Secret: secret, Legs: cycle.Legs}
					// The terms of each of a trade's ledgers have the amount of its own leg.
					if len(attempt.Legs) > 0 {
						attempt.Terms.Amount = cmp.Or(attempt.Legs[0].Leg.GetPurpose().GetCounterAmount(), attempt.Terms.Amount)
					}
				}
			}
		}
	}
	return nil
}
