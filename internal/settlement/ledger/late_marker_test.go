package ledger_test

import (
	"fmt"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// reuseExpiredID applies marker, of a submission at startMS, after outageMS. It then expires the IDs of the
// first 10 s, and returns an error unless a new cycle with that submission ID gets its reservation.
func reuseExpiredID(t *testing.T, marker any, outageMS int64) error {
	f := newFundedFixture(t)
	f.advanceTo(startMS + outageMS)
	f.requireAccepted(marker)
	f.expireAllHistory()
	f.history.ExpireIDs(startMS + 10_000)
	reserve := buildLastLeg("second", "x", 10)
	reserve.Terms.SubmissionId = "s"
	reserve.Terms.LeaseUntilMs, reserve.Terms.FirstTimeoutMs = f.timeMS+20_000, f.timeMS+30_000
	if err := f.executeCommand(reserve).Error; err != nil {
		return fmt.Errorf("code=%s, expected a reservation", err.Code)
	}
	if status := f.getSubmission("s").Swaps[0].Legs[0].Status; status.State != pb.LegReserved {
		return fmt.Errorf("status={%v}, expected a reservation", status)
	}
	return nil
}

func TestKnownIssueExpiredIDIsNewAfterALateMarker(t *testing.T) {
	for name, marker := range map[string]any{
		"cancellation": buildCancel(buildLastLeg("s", "x", 10)),
		"deferred marker": &pb.AbandonCommand{
			SubmissionId: "s", Reason: pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE,
			FirstTimeoutMs: firstTimeoutMS, Digest: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := reuseExpiredID(t, marker, 0); err != nil {
				t.Fatalf("outageMS=0: %v", err)
			}
			knownissue.ExpectFailure(t, "expected a reservation", reuseExpiredID(t, marker, 22_000))
		})
	}
}
