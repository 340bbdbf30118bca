package ledger_test

import (
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A short ID is stored in its swap's record, as is the leg that arrives first.
func TestSwapKeepsAnyIDAndAnyOrderOfLegs(t *testing.T) {
	for _, idLength := range []int{1, 33, 34, 128} {
		for _, order := range [][]uint32{{0, 1, 2}, {1, 0, 2}, {2, 1, 0}, {1, 2, 0}} {
			f, id := newFundedFixture(t), strings.Repeat("s", idLength)
			for _, legIndex := range order {
				f.requireAccepted(withLock(buildReserve(buildTerms(id, 10, 1, 1, 1, 2), legIndex, "alice", "bob", "x")))
			}
			expectLegs := func(expected pb.LegState) {
				t.Helper()
				record := f.getSubmission(id)
				if record.SubmissionId != id || len(record.Swaps) != 1 || len(record.Swaps[0].Legs) != len(order) {
					t.Fatalf("order=%v gave record={%v}, expected one swap of submission_id=%q", order, record, id)
				}
				for position, leg := range record.Swaps[0].Legs {
					if leg.Status.LegIndex != uint32(position) || leg.Status.State != expected {
						t.Fatalf("order=%v gave legs[%d]={%v}, expected %s", order, position, leg.Status, expected)
					}
				}
			}
			expectLegs(pb.LegLocked)
			f.requireAccepted(buildClaim(id))
			expectLegs(pb.LegClaimed)
			f.expectFunds("bob", 30, 0, 0)
		}
	}
}
