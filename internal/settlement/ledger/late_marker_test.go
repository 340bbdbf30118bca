package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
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
	return reserveExpiredID(f)
}

// reserveExpiredID is the part of reuseExpiredID that follows the expiry of history.
func reserveExpiredID(f *fixture) error {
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

func TestKnownIssueExpiredIDIsNewAfterALateRecordOrDigest(t *testing.T) {
	// history_retention equals id_retention.
	t.Run("record", func(t *testing.T) {
		checkReuse := func(outageMS int64) error {
			f := newFundedFixture(t)
			f.advanceTo(startMS + outageMS)
			f.requireAccepted(buildCancel(buildLastLeg("s", "x", 10)))
			f.advanceTo(startMS + 86_400_000)
			f.history.BeginEntry(f.index, f.timeMS, startMS+10_000)
			// This leaves only the record.
			f.history.ExpireIDs(f.timeMS)
			return reserveExpiredID(f)
		}
		require.NoError(t, checkReuse(0))
		knownissue.ExpectFailure(t, "ID_CONFLICT", checkReuse(22_000))
	})
	// A gateway without the shard answers ID_CONFLICT if the new cycle's own digest has not arrived.
	t.Run("digest", func(t *testing.T) {
		checkReuse := func(outageMS int64) error {
			f := newFundedFixture(t)
			f.advanceTo(startMS + outageMS)
			digests := &pb.RecordDigestsCommand{SubmissionIds: []string{"s"}, Digests: []uint64{1}}
			commands := []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_RecordDigests{RecordDigests: digests}}}
			f.applyEntry(machine.Request{Caller: machine.RoleCoordinator, Payload: pb.Encode(&pb.LedgerRequest{Commands: commands})})
			f.expireAllHistory()
			require.NoError(t, reserveExpiredID(f))
			if digest := f.getSubmission("s").SubmissionDigest; digest != 0 {
				return fmt.Errorf("submission_digest=%d, expected 0", digest)
			}
			return nil
		}
		require.NoError(t, checkReuse(0))
		knownissue.ExpectFailure(t, "submission_digest=1", checkReuse(22_000))
	})
}
