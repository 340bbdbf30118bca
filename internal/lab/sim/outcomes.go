package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// outcomePollInterval is the pause between the look-ups of a cycle without an outcome.
	outcomePollInterval = 2 * time.Second
	// rereadCount is the number of reported outcomes that each poll reads again.
	rereadCount = 4
)

// submitCycle submits through any gateway, and may repeat the submission later.
func (l *workload) submitCycle(submission *pb.CycleSubmission) {
	w := l.world
	if submission.DeadlineMs == 0 {
		lease := w.drawDuration(time.Second, 2*w.settings.FirstTimeout) + w.settings.MaxClockSkew
		submission.DeadlineMs = (w.getWallTime() + lease).Milliseconds()
		w.auditor.ObserveSubmission(submission, w.getWallTime().Milliseconds())
	}
	drawElement(w, w.gateways).submitCycle(submission, func(result *pb.SubmitResult) {
		switch rejection := result.GetError(); {
		case rejection.GetRetryable():
			l.runAfter(retryInterval, func() { l.submitCycle(submission) })
		case rejection != nil:
			w.failRun("S7", "a gateway rejects submission_id=%s: %v", submission.GetSubmissionId(), rejection)
		case !result.GetCycle().GetStatus().IsFinal():
			l.submitCycle(submission)
		case !w.isDraining && w.drawPercent(20):
			// A client may ask again at any time, and must get the same outcome.
			l.runAfter(w.drawDuration(0, 5*time.Second), func() { l.submitCycle(submission) })
		}
	})
}

// pollOutcomes looks up each cycle that has no outcome, and some that have one.
func (w *world) pollOutcomes() bool {
	ids := w.auditor.ListUnresolvedSubmissions((w.getWallTime() - outcomePollInterval).Milliseconds())
	for range min(rereadCount, len(w.rules.reportedIDs)) {
		ids = append(ids, drawElement(w, w.rules.reportedIDs))
	}
	for _, id := range ids {
		drawElement(w, w.gateways).lookUpCycle(id, func(*pb.Cycle) {})
	}
	return true
}

// rereadAtHorizon waits until the horizon of retention divides the run's cycles, and then
// reads every outcome from the ledgers alone. Some legs of a cycle have expired by then.
func (w *world) rereadAtHorizon(retention time.Duration, statisticName string) {
	w.runFor(max(retention+w.drawDuration(2*time.Second, loadDuration)-w.now, 0))
	w.loseCoordinators()
	w.runFor(2 * time.Second)
	for _, id := range slices.Sorted(maps.Keys(w.rules.outcomes)) {
		w.gateways[0].lookUpCycle(id, func(cycle *pb.Cycle) {
			if cycle == nil {
				w.statistics[statisticName]++
			}
		})
	}
	w.runFor(4 * time.Second)
}

// observeOutcome takes a final outcome that a client can see.
func (w *world) observeOutcome(cycle *pb.Cycle) {
	w.rules.observeOutcome(cycle)
	if !w.hasLongShardOutage || !w.isTracelessFoundCycle(cycle.GetSubmissionId()) {
		w.auditor.ObserveOutcome(cycle, w.getWallTime().Milliseconds())
	}
}

// isTracelessFoundCycle reports whether id is of a finder's cycle that has reserved nothing.
// It has no client and holds no funds, and only the return of its shard can end it.
func (w *world) isTracelessFoundCycle(id string) bool {
	attempts := w.rules.bySubmission[id]
	return strings.HasPrefix(id, swap.FinderPrefix) && !slices.ContainsFunc(attempts, func(a *attempt) bool {
		return a.countLegs(pb.LegState_LEG_STATE_UNSPECIFIED) < len(a.legStates)
	})
}
