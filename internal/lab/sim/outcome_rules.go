package sim

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// outcomeRules is the state of the checks of S6.
type outcomeRules struct {
	// outcomes holds the first reported outcome of each ID of reportedIDs.
	outcomes    map[string]*pb.Cycle
	reportedIDs []string
	startedAt   map[string]time.Duration
}

func newOutcomeRules() outcomeRules {
	return outcomeRules{outcomes: map[string]*pb.Cycle{}, startedAt: map[string]time.Duration{}}
}

func (r *rules) observeStart(submissionID string) {
	if _, hasStarted := r.startedAt[submissionID]; !hasStarted {
		r.startedAt[submissionID] = r.world.now
	}
}

// observeAdmission takes a cycle of a shard's event stream.
func (r *rules) observeAdmission(cycle *pb.Cycle) {
	id := cycle.GetSubmissionId()
	if _, hasStarted := r.startedAt[id]; !hasStarted {
		// An entry that commits after an outage reaches the stream long after the time from which it is retained.
		r.startedAt[id] = min(r.world.now, time.Duration(cycle.GetSubmittedAtMs())*time.Millisecond-epoch)
	}
}

// observeOutcome takes a final status, from a shard or derived from the ledgers.
func (r *rules) observeOutcome(cycle *pb.Cycle) {
	id, status := cycle.GetSubmissionId(), cycle.GetStatus()
	switch previous := r.outcomes[id]; {
	case previous == nil:
		r.outcomes[id] = &pb.Cycle{Status: status}
		r.reportedIDs = append(r.reportedIDs, id)
	case previous.GetStatus() != status:
		r.world.failRun("S6", "submission_id=%s is %s after it was %s", id, status, previous.GetStatus())
	}
	if status == pb.CycleStatus_CYCLE_STATUS_REFUSED {
		r.checkRefusal(cycle, r.outcomes[id])
	}
	isClaimed := slices.ContainsFunc(r.bySubmission[id], func(a *attempt) bool {
		return a.countLegs(pb.LegState_LEG_STATE_CLAIMED) == len(a.legStates)
	})
	if status == pb.CycleStatus_CYCLE_STATUS_SETTLED && !isClaimed {
		r.world.failRun("S6", "submission_id=%s is SETTLED before every leg's claim has committed", id)
	}
}

// checkRefusal requires that only a shard's refusal has a reason and a cycle ID, and that those never change.
// known collects them.
func (r *rules) checkRefusal(cycle, known *pb.Cycle) {
	hasReason := cycle.Reason != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	if cycle.IsDerived == hasReason || cycle.IsDerived && (cycle.CycleId != "" || len(cycle.SupersededCycleIds) > 0) {
		r.world.failRun("S6", "cycle={%v}, expected either a reason, or is_derived without a cycle ID", cycle)
	}
	known.Reason, known.CycleId = cmp.Or(known.Reason, cycle.Reason), cmp.Or(known.CycleId, cycle.CycleId)
	// A refusal that has expired from the shard's history has no cycle ID either.
	if hasReason && cycle.Reason != known.Reason || cycle.CycleId != "" && cycle.CycleId != known.CycleId {
		r.world.failRun("S6", "cycle={%v} after it had reason=%s and cycle_id=%s", cycle, known.Reason, known.CycleId)
	}
}

// observeVanishedOutcome takes a NOT_FOUND for a reported outcome.
func (r *rules) observeVanishedOutcome(id string) {
	w := r.world
	// A ledger gives up a cycle when its earliest possible write expires, which the clocks' distance advances.
	if age := w.now - r.startedAt[id]; age < w.settings.HistoryRetention-w.settings.FirstTimeout {
		w.failRun("S6", "submission_id=%s is not found %s after its start, although it was %s",
			id, age, r.outcomes[id].GetStatus())
	}
}
