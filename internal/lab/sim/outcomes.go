package sim

import (
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// submitCycle submits as a gateway does: it retries until the deadline, and then
// abandons the submission on its ledgers so that an outcome can be derived.
func (l *workload) submitCycle(submission *pb.CycleSubmission) {
	w := l.world
	submission.DeadlineMs = (w.getWallTime() + w.drawDuration(time.Second, 2*w.settings.FirstTimeout) + w.settings.MaxClockSkew).Milliseconds()
	w.auditor.ObserveSubmission(submission, w.getWallTime().Milliseconds())
	var attempt func()
	attempt = func() {
		w.submitCycle(l.caller, submission, func(result *pb.SubmissionResult) {
			switch rejection := result.GetError(); {
			case rejection != nil && !rejection.GetRetryable():
				w.failRun("S7", "shard rejects submission_id=%s: %v", submission.GetSubmissionId(), rejection)
			case result.GetCycle() != nil:
				w.observeOutcome(result.GetCycle())
			case result != nil && rejection == nil:
				// A client may ask again at any time, and must get the same outcome.
				if w.drawPercent(20) {
					l.runAfter(w.drawDuration(0, 5*time.Second), attempt)
				}
			case w.getWallTime().Milliseconds() < submission.GetDeadlineMs():
				l.runAfter(retryInterval, attempt)
			}
		})
	}
	attempt()
	l.runAfter(time.Duration(submission.GetDeadlineMs())*time.Millisecond-w.getWallTime(), func() {
		if _, hasOutcome := w.rules.outcomes[submission.GetSubmissionId()]; !hasOutcome {
			l.abandonSubmission(submission)
		}
	})
}

func (l *workload) abandonSubmission(submission *pb.CycleSubmission) {
	l.world.statistics["abandoned submissions"]++
	abandon := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: &pb.AbandonCommand{SubmissionId: submission.GetSubmissionId()}}}
	for _, leg := range submission.GetLegs() {
		l.writeCommand(leg.GetLedger(), abandon, func(*pb.Error) {})
	}
}

// deriveOutcome asks every ledger, and derives the outcome from those that answer (S6).
func (l *workload) deriveOutcome(id string) {
	w := l.world
	query := pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{SubmissionIds: []string{id}}}})
	views, unansweredCount := map[uint32]swap.LedgerView{}, len(w.ledgers)
	for index, ledger := range w.ledgers {
		ledger.queryLinearizable(l.caller, query, func(answer []byte) {
			if result := decodeMessage[pb.LedgerQueryResult](w, answer); answer != nil {
				views[uint32(index+1)] = swap.LedgerView{TimeMS: result.GetTimeMs(), Record: result.GetSubmissions()[0]}
			}
			if unansweredCount--; unansweredCount > 0 {
				return
			}
			if cycle := swap.DeriveCycle(id, views); cycle.GetStatus().IsFinal() {
				w.statistics["derived outcomes"]++
				w.observeOutcome(cycle)
			}
		})
	}
}

// observeOutcome takes a final outcome that a client can see.
func (w *world) observeOutcome(cycle *pb.Cycle) {
	w.rules.observeOutcome(cycle)
	w.auditor.ObserveOutcome(cycle, w.getWallTime().Milliseconds())
}
