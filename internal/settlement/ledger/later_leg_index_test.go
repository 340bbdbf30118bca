package ledger_test

import (
	"fmt"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// A gateway looks up a ClaimLeg without submission_id by its hashlock.
func TestKnownIssueLaterLegThatTheShardClaimedIsFoundByItsHashlock(t *testing.T) {
	f := newFundedFixture(t)
	terms := buildTerms("s", 60, 2, 1)
	f.requireAccepted(withLock(buildReserve(terms, 1, "alice", "bob", "x")))
	f.requireAccepted(buildClaim("s"))
	f.expectLeg("s", pb.LegClaimed)
	query := &pb.SubmissionsQuery{Hashlock: terms.Hashlock}
	records := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Submissions
	var err error
	if len(records) != 1 || records[0].SubmissionId != "s" {
		err = fmt.Errorf("records=%v, expected that of submission_id=s", records)
	}
	knownissue.ExpectFailure(t, "records=[],", err)
}
