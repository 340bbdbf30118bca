package outcome

import (
	"context"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lateCycleMargin, before a cycle's first timeout, covers the distance between a gateway's clock and a ledger's.
const lateCycleMargin = 10 * time.Second

// CompleteList gives each cycle that shard has listed as in flight the outcome that its ledgers prove, because a
// look-up may have reported that already. It omits a cycle that the shard withdraws instead, and modifies cycles.
func (r *Resolver) CompleteList(ctx context.Context, shard int, cycles []*pb.Cycle) []*pb.Cycle {
	var inFlight, ended []*pb.Cycle
	for _, cycle := range cycles {
		if isInFlight(cycle) {
			inFlight = append(inFlight, cycle)
		}
	}
	derivations := r.deriveListed(ctx, shard, inFlight)
	for index, derived := range derivations {
		if cycle := inFlight[index]; derived.cycle.GetStatus().IsFinal() {
			adoptOutcome(cycle, derived.cycle)
			cycle.LegStatuses, ended = nil, append(ended, cycle)
		}
	}
	r.adoptRecordedRefunds(ctx, r.newRoundWithout(derivations...), inFlight...)
	for index, derived := range derivations {
		setUnconfirmedLedgers(inFlight[index], derived.views)
	}
	// A list of finished cycles that follows should have these.
	withdrawn := r.waitUntilLogged(ctx, shard, ended, derivations...)
	return slices.DeleteFunc(cycles, func(cycle *pb.Cycle) bool { return slices.Contains(withdrawn, cycle) })
}

// deriveListed returns a derivation for each of cycles.
func (r *Resolver) deriveListed(ctx context.Context, shard int, cycles []*pb.Cycle) (derivations []*derivation) {
	var late []*derivation
	var ledgers []uint32
	lateUntilMS := r.environment.GetTime().Add(lateCycleMargin).UnixMilli()
	for _, cycle := range cycles {
		next := &derivation{submissionID: cycle.SubmissionId, ledgers: listLedgers(cycle)}
		derivations, ledgers = append(derivations, next), append(ledgers, next.ledgers...)
		if cycle.FirstTimeoutMs <= lateUntilMS {
			// An earlier refusal has a marker, and so its reason.
			late = append(late, next)
		}
	}
	for chunk := range slices.Chunk(late, maxIDsPerQuery) {
		r.readAbortReasons(ctx, shard, chunk)
	}
	slices.Sort(ledgers)
	round := newLedgerRound(slices.Compact(ledgers))
	for chunk := range slices.Chunk(derivations, maxIDsPerQuery) {
		r.deriveCycles(ctx, round, chunk)
	}
	return derivations
}

// waitUntilLogged gives shard probeTimeout to end cycles, which it had in flight and whose outcomes the
// ledgers prove, and otherwise records the settlements of derivations. It returns the cycles that the shard has withdrawn.
func (r *Resolver) waitUntilLogged(
	ctx context.Context, shard int, cycles []*pb.Cycle, derivations ...*derivation,
) (withdrawn []*pb.Cycle) {
	if len(cycles) == 0 {
		return nil
	}
	// This query reads no history, unlike one for the outcomes.
	status, isAwaited := &pb.CoordinatorStatusQuery{}, map[string]bool{}
	for _, cycle := range cycles {
		status.SubmittedUntilMs, isAwaited[cycle.SubmissionId] = max(status.SubmittedUntilMs, cycle.SubmittedAtMs), true
	}
	if len(cycles) == 1 {
		status.UnfinishedPrefix = cycles[0].SubmissionId
	}
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: status}}
	deadline := r.environment.GetTime().Add(probeTimeout)
	for interval := logPollInterval; ; interval *= 2 {
		result := r.environment.QueryShard(ctx, shard, query, probeTimeout)
		remaining := deadline.Sub(r.environment.GetTime())
		isUnlogged := slices.ContainsFunc(result.GetUnfinishedIds(), func(id string) bool { return isAwaited[id] })
		if remaining <= 0 || !isUnlogged {
			if isUnlogged || result == nil {
				r.recordOutcomes(ctx, r.newRoundWithout(derivations...), derivations...)
			}
			return r.selectWithdrawn(ctx, shard, cycles)
		}
		r.environment.Sleep(ctx, min(interval, remaining))
	}
}

func (r *Resolver) selectWithdrawn(ctx context.Context, shard int, cycles []*pb.Cycle) (withdrawn []*pb.Cycle) {
	var abandoned []*pb.Cycle
	query := &pb.CyclesQuery{}
	for _, cycle := range cycles {
		if cycle.Reason == swap.ReasonAbandoned {
			abandoned, query.SubmissionIds = append(abandoned, cycle), append(query.SubmissionIds, cycle.SubmissionId)
		}
	}
	if len(abandoned) == 0 {
		return nil
	}
	for index, logged := range r.queryCycles(ctx, shard, query, probeTimeout) {
		cycleID := abandoned[index].CycleId
		if logged.CycleId != cycleID && !slices.Contains(logged.SupersededCycleIds, cycleID) {
			withdrawn = append(withdrawn, abandoned[index])
		}
	}
	return withdrawn
}

func isInFlight(cycle *pb.Cycle) bool { return isKnown(cycle) && !cycle.Status.IsFinal() }
