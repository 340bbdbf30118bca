package audit

import (
	"encoding/hex"
	"errors"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// Both histories have the same late outcome, but only a client knows when it arrived.
func TestKnownIssueAuditFailsALateOutcomeWithoutARecordedTime(t *testing.T) {
	t.Parallel()
	createHistory := func(hasReceiptTime bool) *testHistory {
		history := newTestHistory()
		cycle := history.prepareCycle("c", 1, 2)
		history.moveAllLegs(cycle, reserved, locked, claimed)
		outcome := &pb.Cycle{
			SubmissionId: "c", CycleId: hex.EncodeToString(cycle.terms.Hashlock), Status: statusSettled, Amount: testAmount, Legs: cycle.legs,
			FirstTimeoutMs: cycle.terms.FirstTimeoutMs, StaggerMs: cycle.terms.StaggerMs, FinishedAtMs: history.nowMS, IsDerived: true,
		}
		var receivedAtMS int64
		if hasReceiptTime {
			receivedAtMS = history.nowMS + 500_000
		}
		history.addRecord(func(a *Auditor) { a.ObserveOutcome(outcome, receivedAtMS) })
		return history
	}
	createHistory(true).assertVerdict(t, "outcome_bound")
	var err error
	if createHistory(false).runAudit(false).Passed {
		err = errors.New("the audit has passed a late outcome")
	}
	knownissue.ExpectFailure(t, "has passed", err)
}
