package outcome

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// No ledger knows that a shard has logged SETTLED. So each gateway reads the ledgers' times, and then each shard's
// pb.SettlementBound. A claim before such a time belongs to a cycle that a shard had admitted before it gave its bound.
// If the cycle's first timeout precedes every shard's bound, it is therefore SETTLED. No cycle pays for this with a write.

// SettlementBounds holds the latest bound of each shard. The zero value is ready, and is safe for concurrent use.
type SettlementBounds struct {
	mutex   sync.Mutex
	byShard map[int]shardBound
}

type shardBound struct {
	*pb.SettlementBound
	// ledgerTimesMS is indexed by ledger - 1, and was read before the bound.
	ledgerTimesMS []int64
}

// UseSettlementBounds makes r share bounds with the gateway's other resolvers, and returns r. It precedes any other call.
func (r *Resolver) UseSettlementBounds(bounds *SettlementBounds) *Resolver {
	r.bounds = bounds
	return r
}

// readSettlementBound follows the queries that have set ledgerTimesMS.
func (t *Tracker) readSettlementBound(ctx context.Context) {
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{WithSettlementBound: true}}}
	bound := t.environment.QueryShard(ctx, t.config.Shard, query, probeTimeout).GetSettlementBound()
	if bound == nil {
		return
	}
	// A shard has no count before its first policy.
	bound.ShardCount = max(bound.ShardCount, uint32(len(t.shards)))
	t.bounds.mutex.Lock()
	defer t.bounds.mutex.Unlock()
	if t.bounds.byShard == nil {
		t.bounds.byShard = map[int]shardBound{}
	}
	t.bounds.byShard[t.config.Shard] = shardBound{bound, slices.Clone(t.ledgerTimesMS)}
}

// isSettled reports whether the bounds prove that cycle, a result of swap.DeriveCycle for views, is logged as SETTLED.
func (b *SettlementBounds) isSettled(cycle *pb.Cycle, views ledgerViews) bool {
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_IN_DOUBT {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasCoveredClaim := false
	for index, status := range cycle.LegStatuses {
		ledger := cycle.Legs[index].Ledger
		view, hasAnswered := views[ledger]
		if !hasAnswered {
			continue
		}
		if status.State != pb.LegClaimed {
			return false
		}
		// Without a digest, a reuse of the ID could differ on an unreachable ledger alone.
		isIdentified := view.Record.SubmissionDigest != 0 || strings.HasPrefix(cycle.SubmissionId, swap.FinderPrefix)
		hasCoveredClaim = hasCoveredClaim || isIdentified && !swap.MayPrecedeLoss(status.ReleasedAtMs, view.LossAcceptedBeforeMS) &&
			b.coversClaimLocked(ledger, status.ReleasedAtMs, cycle.FirstTimeoutMs)
	}
	return hasCoveredClaim
}

func (b *SettlementBounds) coversClaimLocked(ledger uint32, claimedAtMS, firstTimeoutMS int64) bool {
	for _, bound := range b.byShard {
		if int(bound.ShardCount) > len(b.byShard) || int(ledger) > len(bound.ledgerTimesMS) ||
			claimedAtMS >= bound.ledgerTimesMS[ledger-1] || firstTimeoutMS >= bound.FirstTimeoutMs ||
			swap.MayPrecedeLoss(claimedAtMS, bound.LossAcceptedBeforeMs) {
			return false
		}
	}
	return len(b.byShard) > 0
}

// mayHaveLoggedOutcome reports whether cycle, which is derived from views, is IN_DOUBT for the unreachable ledgers alone.
// The other ledgers hold the same whether or not a shard has reported an outcome, so only that shard can call it IN_DOUBT.
func mayHaveLoggedOutcome(cycle *pb.Cycle, views ledgerViews) bool {
	return cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_IN_DOUBT && len(listSilentLedgers(listLedgers(cycle), views)) > 0 &&
		!slices.ContainsFunc(cycle.LegStatuses, func(status *pb.LegStatus) bool { return swap.IsOpen(status.State) })
}
