package sim

import (
	"slices"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// outcomeRules is the state of the checks of S6.
type outcomeRules struct {
	// outcomes holds the first reported outcome of each ID of reportedIDs.
	outcomes    map[string]*pb.Cycle
	reportedIDs []string
	startedAt   map[string]time.Duration
	// unadmittedIDs holds the submissions that a shard has refused without asking a ledger.
	unadmittedIDs map[string]bool
	// lastSilenceAt is the last time at which a gateway or a shard could not reach a ledger.
	lastSilenceAt time.Duration
}

func newOutcomeRules() outcomeRules {
	return outcomeRules{
		outcomes: map[string]*pb.Cycle{}, startedAt: map[string]time.Duration{}, unadmittedIDs: map[string]bool{},
	}
}

func (r *rules) observeStart(submissionID string) {
	if _, hasStarted := r.startedAt[submissionID]; !hasStarted {
		r.startedAt[submissionID] = r.world.now
	}
}

func (r *rules) observeSilentLedger() { r.lastSilenceAt = r.world.now }

// observeAdmission takes a cycle of a shard's event stream.
func (r *rules) observeAdmission(cycle *pb.Cycle) {
	id := cycle.GetSubmissionId()
	if _, hasStarted := r.startedAt[id]; !hasStarted {
		// An entry that commits after an outage reaches the stream long after the time from which it is retained.
		r.startedAt[id] = min(r.world.now, time.Duration(cycle.GetSubmittedAtMs())*time.Millisecond-epoch)
	}
	if len(r.bySubmission[id]) == 0 && cycle.GetReason() != swap.ReasonAbandoned {
		r.unadmittedIDs[id] = true
	}
}

// observeOutcome takes a final status, from a shard or derived from the ledgers.
func (r *rules) observeOutcome(cycle *pb.Cycle) {
	id, status := cycle.GetSubmissionId(), cycle.GetStatus()
	switch previous := r.outcomes[id]; {
	case previous == nil:
		r.outcomes[id] = &pb.Cycle{Status: status, Reason: cycle.GetReason()}
		r.reportedIDs = append(r.reportedIDs, id)
	case previous.GetStatus() != status:
		r.world.failRun("S6", "submission_id=%s is %s after it was %s", id, status, previous.GetStatus())
	case previous.GetReason() != cycle.GetReason():
		r.checkReasons(id, previous.GetReason(), cycle.GetReason())
	}
	isClaimed := slices.ContainsFunc(r.bySubmission[id], func(a *attempt) bool {
		return a.countLegs(pb.LegState_LEG_STATE_CLAIMED) == len(a.legStates)
	})
	if status == pb.CycleStatus_CYCLE_STATUS_SETTLED && !isClaimed {
		r.world.failRun("S6", "submission_id=%s is SETTLED before every leg's claim has committed", id)
	}
}

// checkReasons permits two reasons only where no protocol can avoid them: a shard and a
// gateway have each refused the cycle, and one of them without all of its ledgers.
func (r *rules) checkReasons(id string, previous, current pb.RefusalReason) {
	wasPartitioned := r.unadmittedIDs[id] || r.lastSilenceAt >= r.startedAt[id]
	if !wasPartitioned || previous != swap.ReasonAbandoned && current != swap.ReasonAbandoned {
		r.world.failRun("S6", "submission_id=%s has reason=%s after it had reason=%s", id, current, previous)
	}
	r.world.statistics["reads of a second reason"]++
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
