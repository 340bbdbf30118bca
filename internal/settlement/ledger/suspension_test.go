package ledger_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRefusedLegKeepsThePartyThatWasSuspended(t *testing.T) {
	for suspended, other := range map[string]string{"alice": "bob", "bob": "alice"} {
		f := newFundedFixture(t)
		f.setSuspended(suspended, true)
		reserve := buildLastLeg("cycle", "x", 100)
		f.requireAccepted(reserve)
		f.setSuspended(suspended, false)
		f.setSuspended(other, true)
		f.restartLedger()
		// The cancellation loads the submission from history, and stores it again.
		f.requireAccepted(buildCancel(reserve))
		status := f.expectLeg("cycle", pb.LegRefused)
		if status.Reason != pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED ||
			status.PayerSuspended != (suspended == "alice") || status.PayeeSuspended != (suspended == "bob") {
			t.Errorf("the leg from alice to bob has status={%v}, expected only %s to be suspended", status, suspended)
		}
	}
}
