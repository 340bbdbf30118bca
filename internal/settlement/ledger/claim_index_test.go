package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A gateway answers the repetition of such a claim from this query. The journal itself indexes only a claim of leg 0.
func TestClaimWithoutSubmissionIDIsFoundByItsHashlock(t *testing.T) {
	f := newFundedFixture(t)
	terms := buildTerms("s", 60, 2, 1)
	f.requireAccepted(withLock(buildReserve(terms, 1, "alice", "bob", "x")))
	claim := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Claim{Claim: &pb.ClaimCommand{Secret: buildClaim("s").Secret}}}
	f.applyEntry(machine.Request{
		Caller: machine.RoleGateway, Payload: pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{claim}}),
	})
	f.expectLeg("s", pb.LegClaimed)
	query := &pb.SubmissionsQuery{Hashlock: terms.Hashlock}
	records := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Submissions
	if len(records) != 1 || records[0].SubmissionId != "s" {
		t.Errorf("records=%v, expected that of submission_id=s", records)
	}
}
