package outcome

import (
	"context"
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lateCycleMargin, before a cycle's first timeout, covers the distance between a gateway's clock and a ledger's.
const lateCycleMargin = 10 * time.Second

// CompleteList gives each cycle that shard has listed as in flight the outcome that its ledgers prove, because a
// look-up may have reported that already. It omits a cycle that the shard withdraws instead, and one of
// isTracelessFoundCycle. It modifies cycles.
func (r *Resolver) CompleteList(ctx context.Context, shard int, cycles []*pb.Cycle) []*pb.Cycle {
	var inFlight, ended []*pb.Cycle
	for _, cycle := range cycles {
		if isInFlight(cycle) {
			inFlight = append(inFlight, cycle)
		}
	}
	derivations := r.deriveListed(ctx, inFlight)
	for index, derived := range derivations {
		if cycle := inFlight[index]; derived.cycle.GetStatus().IsFinal() && !derived.hasOtherCycle(cycle) {
			adoptOutcome(cycle, derived.cycle)
			cycle.LegStatuses, ended = nil, append(ended, cycle)
		}
	}
	r.adoptRecordedOutcomes(ctx, r.newRoundWithout(derivations...), inFlight, derivations...)
	isOmitted := map[*pb.Cycle]bool{}
	for index, derived := range derivations {
		setUnconfirmedLedgers(inFlight[index], derived.views)
		isOmitted[inFlight[index]] = derived.isTracelessFoundCycle(inFlight[index])
	}
	// A list of finished cycles that follows should have these.
	for _, withdrawn := range r.waitUntilLogged(ctx, shard, ended, derivations...) {
		isOmitted[withdrawn] = true
	}
	return slices.DeleteFunc(cycles, func(cycle *pb.Cycle) bool { return isOmitted[cycle] })
}

// deriveListed returns a derivation for each of cycles.
func (r *Resolver) deriveListed(ctx context.Context, cycles []*pb.Cycle) (derivations []*derivation) {
	var ledgers []uint32
	for _, cycle := range cycles {
		next := &derivation{submissionID: cycle.SubmissionId, ledgers: listLedgers(cycle)}
		derivations, ledgers = append(derivations, next), append(ledgers, next.ledgers...)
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
			if result == nil {
				return nil
			}
			return r.adoptLoggedRefusals(ctx, shard, cycles)
		}
		r.environment.Sleep(ctx, min(interval, remaining))
	}
}

// adoptLoggedRefusals gives each derived refusal of cycles the reason and the cycle IDs that shard has logged since.
// It returns those that the shard has withdrawn instead.
func (r *Resolver) adoptLoggedRefusals(ctx context.Context, shard int, cycles []*pb.Cycle) (withdrawn []*pb.Cycle) {
	var refusals []*pb.Cycle
	query := &pb.CyclesQuery{}
	for _, cycle := range cycles {
		if cycle.Status == statusRefused {
			refusals, query.SubmissionIds = append(refusals, cycle), append(query.SubmissionIds, cycle.SubmissionId)
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	for index, logged := range r.queryCycles(ctx, shard, query, probeTimeout) {
		switch cycle := refusals[index]; {
		case logged.FirstTimeoutMs != cycle.FirstTimeoutMs:
			withdrawn = append(withdrawn, cycle)
		case logged.Status == statusRefused:
			cycle.CycleId, cycle.SupersededCycleIds = logged.CycleId, logged.SupersededCycleIds
			cycle.Reason, cycle.BlockingLegIndex = logged.Reason, logged.BlockingLegIndex
			cycle.FinishedAtMs, cycle.IsDerived = logged.FinishedAtMs, false
		}
	}
	return withdrawn
}

func isInFlight(cycle *pb.Cycle) bool { return isKnown(cycle) && !cycle.Status.IsFinal() }
