package outcome

import (
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CompleteList gives each cycle that shard has listed as in flight the outcome that its ledgers prove, because a
// look-up may have reported that already. It omits a cycle that the shard withdraws instead, and modifies cycles.
func (r *Resolver) CompleteList(ctx context.Context, shard int, cycles []*pb.Cycle) []*pb.Cycle {
	var inFlight []*pb.Cycle
	var derivations []*derivation
	var ledgers []uint32
	for _, cycle := range cycles {
		if isInFlight(cycle) {
			next := &derivation{submissionID: cycle.SubmissionId, ledgers: listLedgers(cycle)}
			inFlight, derivations = append(inFlight, cycle), append(derivations, next)
			ledgers = append(ledgers, next.ledgers...)
		}
	}
	slices.Sort(ledgers)
	round := newLedgerRound(slices.Compact(ledgers))
	for chunk := range slices.Chunk(derivations, maxIDsPerQuery) {
		r.readAbortReasons(ctx, shard, chunk)
		r.deriveCycles(ctx, round, chunk)
	}
	var ended []*pb.Cycle
	var endedIDs []string
	for index, cycle := range inFlight {
		if derived := derivations[index].cycle; derived.GetStatus().IsFinal() {
			adoptOutcome(cycle, derived)
			cycle.LegStatuses = nil
			ended, endedIDs = append(ended, cycle), append(endedIDs, cycle.SubmissionId)
		}
	}
	if len(ended) == 0 {
		return cycles
	}
	// A list of finished cycles that follows should have these.
	for index, logged := range r.waitUntilLogged(ctx, shard, endedIDs) {
		switch position := slices.Index(cycles, ended[index]); {
		case isReplaced(ended[index], logged):
			cycles = slices.Delete(cycles, position, position+1)
		case logged.Status.IsFinal():
			cycles[position] = logged
		}
	}
	return cycles
}
