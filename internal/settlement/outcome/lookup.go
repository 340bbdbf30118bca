package outcome

import (
	"context"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// FindBySubmissionID returns nil for an unknown cycle. isConclusive is then true only
// if the shard and every ledger said so: a ledger alone may hold a refusal. A cycle has no status if no shard has
// given it, and only its unread_ledgers can tell whether it has an outcome.
func (r *Resolver) FindBySubmissionID(ctx context.Context, submissionID string) (cycle *pb.Cycle, isConclusive bool) {
	// The finder submits to any shard.
	shards := r.shards
	if !strings.HasPrefix(submissionID, swap.FinderPrefix) {
		shards = r.layout.ListVisited(submissionID, nil)
	}
	query := &pb.CyclesQuery{SubmissionIds: []string{submissionID}, WithActors: true}
	cycle, shard, hasShardAnswered := r.findInShards(ctx, shards, query)
	if cycle != nil {
		if cycle = r.completeCycle(ctx, shard, cycle); cycle != nil {
			return cycle, true
		}
	}
	return r.findInLedgers(ctx, submissionID, hasShardAnswered)
}

// FindByHashlock is FindBySubmissionID for the ID of an attempt, which only a shard issues.
func (r *Resolver) FindByHashlock(ctx context.Context, hashlock []byte) (cycle *pb.Cycle, isConclusive bool) {
	query := &pb.CyclesQuery{CycleId: swap.FormatCycleID(hashlock), WithActors: true}
	cycle, shard, isConclusive := r.findInShards(ctx, r.shards, query)
	if cycle != nil {
		return r.completeCycle(ctx, shard, cycle), isConclusive
	}
	if isConclusive {
		return nil, true
	}
	if submissionID, _ := r.findIDInLedgers(ctx, hashlock); submissionID != "" {
		return r.findInLedgers(ctx, submissionID, false)
	}
	return nil, false
}

// FindSubmissionID returns the ID of the cycle with hashlock. Otherwise, isConclusive tells whether no leg with it is
// claimed. Both the shard and the ledger of leg 0 know the hashlock of a claimed cycle.
func (r *Resolver) FindSubmissionID(ctx context.Context, hashlock []byte) (submissionID string, isConclusive bool) {
	cycle, _, haveShardsAnswered := r.findInShards(ctx, r.shards, &pb.CyclesQuery{CycleId: swap.FormatCycleID(hashlock)})
	if cycle != nil {
		return cycle.SubmissionId, true
	}
	submissionID, isConclusive = r.findIDInLedgers(ctx, hashlock)
	return submissionID, isConclusive || haveShardsAnswered
}

func (r *Resolver) findIDInLedgers(ctx context.Context, hashlock []byte) (submissionID string, isConclusive bool) {
	views := r.readSubmissions(ctx, newLedgerRound(r.ledgers), &pb.SubmissionsQuery{Hashlock: hashlock})[0]
	for _, ledger := range r.ledgers {
		if submissionID := views[ledger].Record.GetSubmissionId(); submissionID != "" {
			return submissionID, true
		}
	}
	return "", len(views) == len(r.ledgers)
}

func (r *Resolver) findInLedgers(ctx context.Context, submissionID string, isUnknownToShard bool) (*pb.Cycle, bool) {
	found, round := &derivation{submissionID: submissionID}, newLedgerRound(r.ledgers)
	r.deriveCycles(ctx, round, []*derivation{found})
	r.adoptRecordedOutcomes(ctx, round, []*pb.Cycle{found.cycle}, found)
	if isUnknownToShard {
		swap.ResolveLostLegs(found.cycle, found.views)
	}
	haveAllAnswered := len(found.views) == len(r.ledgers)
	// An earlier cycle with the ID of a marker may have settled on the unreachable ledgers.
	mayBeReuse := !isUnknownToShard && !haveAllAnswered && !strings.HasPrefix(submissionID, swap.FinderPrefix)
	if !isKnown(found.cycle) || isKnownByMarkerOnly(found.cycle) && mayBeReuse {
		return nil, isUnknownToShard && haveAllAnswered
	}
	found.cycle.UnreadLedgers = listSilentLedgers(listLedgers(found.cycle), found.views)
	if mayHaveLoggedOutcome(found.cycle, found.views) {
		found.cycle.Status = pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED
		return found.cycle, false
	}
	setUnconfirmedLedgers(found.cycle, found.views)
	found.cycle.AnsweredAtMs = findAnswerTime(found.views)
	r.recordOutcomes(ctx, round, found)
	r.recordLookUp(ctx, found)
	MarkDerived(found.cycle)
	return found.cycle, isUnknownToShard && haveAllAnswered
}

// setUnconfirmedLedgers names the ledgers without a view on which a cycle that did not settle may hold an escrow.
func setUnconfirmedLedgers(cycle *pb.Cycle, views ledgerViews) {
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUSED || cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUNDED {
		cycle.UnconfirmedLedgers = listSilentLedgers(listLedgers(cycle), views)
	}
}

// findInShards returns the one cycle that query names and its shard, or nil.
func (r *Resolver) findInShards(
	ctx context.Context, shards []int, query *pb.CyclesQuery,
) (cycle *pb.Cycle, shard int, haveAllAnswered bool) {
	results := make([][]*pb.Cycle, len(shards))
	r.environment.RunConcurrently(len(shards), len(shards), func(index int) {
		results[index] = r.queryCycles(ctx, shards[index], query, probeTimeout)
	})
	haveAllAnswered = true
	for index, cycles := range results {
		if len(cycles) == 0 {
			haveAllAnswered = false
		} else if isKnown(cycles[0]) {
			cycle, shard = cycles[0], shards[index]
		}
	}
	return cycle, shard, haveAllAnswered
}

// completeCycle is addLegStatuses, but gives the shard time to log an outcome that the ledgers prove already.
// It returns nil if the shard withdraws the cycle instead, and for one of isTracelessFoundCycle.
func (r *Resolver) completeCycle(ctx context.Context, shard int, cycle *pb.Cycle) *pb.Cycle {
	isLogged := cycle.Status.IsFinal()
	found := r.addLegStatuses(ctx, cycle)
	switch {
	case !isLogged && found.hasOtherCycle(cycle), found.isTracelessFoundCycle(cycle):
		return nil
	case !isLogged && cycle.Status.IsFinal():
		if len(r.waitUntilLogged(ctx, shard, []*pb.Cycle{cycle}, found)) > 0 {
			return nil
		}
	case len(cycle.UnconfirmedLedgers) > 0 && r.isRetired(ctx, shard, cycle.CycleId):
		cycle.UnconfirmedLedgers = nil
	}
	return cycle
}

// hasOtherCycle reports whether the ledgers have an earlier cycle than a shard's with the same ID, which that has lost.
func (d *derivation) hasOtherCycle(cycle *pb.Cycle) bool {
	return len(d.cycle.GetLegs()) > 0 && d.cycle.FirstTimeoutMs != cycle.FirstTimeoutMs
}

// isTracelessFoundCycle reports whether a shard's cycle is a found one in flight, and each of its ledgers has answered
// without a trace of it. No client learns of such a cycle, because it has no outcome while its shard and its finder are down.
func (d *derivation) isTracelessFoundCycle(cycle *pb.Cycle) bool {
	return d.cycle == nil && isInFlight(cycle) && strings.HasPrefix(d.submissionID, swap.FinderPrefix) &&
		len(listSilentLedgers(listLedgers(cycle), d.views)) == 0
}

// isRetired reports whether shard says that no ledger holds an escrow of a cycle whose outcome it has logged.
func (r *Resolver) isRetired(ctx context.Context, shard int, cycleID string) bool {
	query := &pb.CoordinatorQuery_Cycles{Cycles: &pb.CyclesQuery{CycleId: cycleID, CancellingOnly: true}}
	result := r.environment.QueryShard(ctx, shard, &pb.CoordinatorQuery{Kind: query}, probeTimeout)
	return result != nil && result.IsCancelling != nil && !*result.IsCancelling
}

// adoptOutcome gives a shard's cycle in flight the final status of derived.
func adoptOutcome(cycle, derived *pb.Cycle) {
	if derived.CycleId != "" && derived.CycleId != cycle.CycleId && derived.Status != statusRefused {
		// A later attempt has ended since the shard answered.
		cycle.CycleId, cycle.SupersededCycleIds = derived.CycleId, derived.SupersededCycleIds
		cycle.LegStatuses = derived.LegStatuses
	}
	cycle.Status, cycle.FinishedAtMs, cycle.AwaitedLedgers = derived.Status, derived.FinishedAtMs, nil
	MarkDerived(cycle)
}

// addLegStatuses completes a shard's view of a cycle with that of its ledgers.
// They may already prove the outcome, which some gateway may have reported.
func (r *Resolver) addLegStatuses(ctx context.Context, cycle *pb.Cycle) *derivation {
	found := &derivation{submissionID: cycle.SubmissionId, ledgers: listLedgers(cycle)}
	if cycle.CycleId == "" || len(cycle.Legs) == 0 {
		return found
	}
	if cycle.Status.IsFinal() {
		query := &pb.SubmissionsQuery{SubmissionIds: []string{cycle.SubmissionId}, WithAnswerTimes: true}
		found.observeViews(r.readSubmissions(ctx, newLedgerRound(found.ledgers), query)[0])
	} else {
		r.deriveCycles(ctx, newLedgerRound(found.ledgers), []*derivation{found})
	}
	derived := found.cycle
	if derived.GetCycleId() == cycle.CycleId {
		cycle.LegStatuses = derived.LegStatuses
	}
	copyAllocations(cycle, derived)
	switch {
	case cycle.Status.IsFinal():
	case derived.GetStatus().IsFinal():
		adoptOutcome(cycle, derived)
	default:
		silent := listSilentLedgers(listLedgers(cycle), found.views)
		awaited := slices.Concat(cycle.AwaitedLedgers, derived.GetAwaitedLedgers(), silent)
		slices.Sort(awaited)
		if len(awaited) > 0 {
			cycle.Status, cycle.AwaitedLedgers = pb.CycleStatus_CYCLE_STATUS_IN_DOUBT, slices.Compact(awaited)
			r.adoptRecordedOutcomes(ctx, r.newRoundWithout(found), []*pb.Cycle{cycle}, found)
		}
	}
	completeLegStatuses(cycle)
	cycle.UnreadLedgers = listSilentLedgers(listLedgers(cycle), found.views)
	setUnconfirmedLedgers(cycle, found.views)
	cycle.AnsweredAtMs = findAnswerTime(found.views)
	return found
}

// copyAllocations gives the legs of a found cycle the debts that their ledgers chose, if derived is the same attempt.
// The shard logs them only with a reveal.
func copyAllocations(cycle, derived *pb.Cycle) {
	if derived.GetCycleId() != cycle.CycleId || len(derived.GetLegs()) != len(cycle.Legs) {
		return
	}
	for index, leg := range cycle.Legs {
		if len(leg.Allocations) == 0 {
			leg.Allocations = derived.Legs[index].GetAllocations()
		}
	}
}
