package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reuseExpiredID applies marker, of a submission at startMS, after outageMS. It then expires the IDs of the
// first expiredMS, and returns an error unless a new cycle with that submission ID gets its reservation.
func reuseExpiredID(t *testing.T, marker any, outageMS, expiredMS int64) error {
	f := newFundedFixture(t)
	retain := &pb.RetainCommand{Shard: 1, ShardCount: 1, LeadMs: firstTimeoutMS - startMS}
	request := &pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_Retain{Retain: retain}}}}
	f.applyEntry(machine.Request{Caller: machine.RoleCoordinator, Payload: pb.Encode(request)})
	f.advanceTo(startMS + outageMS)
	f.requireAccepted(marker)
	f.expireAllHistory()
	f.idHorizonMS = startMS + expiredMS
	f.history.ExpireIDs(f.idHorizonMS)
	f.applyEntry()
	if record := f.getSubmission("s"); record.SizeVT() > 0 {
		return fmt.Errorf("record={%v}, expected an empty one", record)
	}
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

func TestExpiredIDIsNewAfterALateMarker(t *testing.T) {
	for name, marker := range map[string]any{
		"cancellation": buildCancel(buildLastLeg("s", "x", 10)),
		"deferred marker": &pb.AbandonCommand{
			SubmissionId: "s", Reason: pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE,
			FirstTimeoutMs: firstTimeoutMS, Digest: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, outageMS := range []int64{0, 22_000, 100_000} {
				if err := reuseExpiredID(t, marker, outageMS, 10_000); err != nil {
					t.Errorf("outageMS=%d: %v", outageMS, err)
				}
				if reuseExpiredID(t, marker, outageMS, 0) == nil {
					t.Errorf("outageMS=%d: the ID is new within its retention", outageMS)
				}
			}
		})
	}
}
