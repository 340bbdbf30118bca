package gateway_test

import (
	"fmt"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// startWithRemovedMember funds "payer", and removes "acme", which keeps its empty accounts.
func startWithRemovedMember(t *testing.T) *fixture {
	f := startFixture(t, singleProcessGroups...)
	ctx := newTestContext(t)
	f.applyWrites(t, newDeposit(1, "payer", "funds", 100))
	requireNoError(t, getError(f.operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "open"})))
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "acme"})))
	return f
}

func TestKnownIssueRejectedDepositAdmitsNoTransferToARemovedMember(t *testing.T) {
	f, ctx := startWithRemovedMember(t), newTestContext(t)
	f.applyWrites(t, newDeposit(1, "Acme", "look-alike", 1))
	response, err := f.operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{
		newDeposit(1, "acme", "rejected", 1),
		{Kind: &pb.Write_Transfer{
			Transfer: &pb.TransferRequest{Ledger: 1, Payer: "payer", Payee: "acme", Amount: 70, RequestId: "transfer"},
		}},
	}})
	requireNoError(t, err)
	if response.Results[0].Error == nil {
		t.Fatalf("results=%v, expected the rejection of the deposit", response.Results)
	}
	if response.Results[1].Error == nil {
		err = fmt.Errorf("results=%v, expected the rejection of the transfer", response.Results)
	}
	knownissue.ExpectFailure(t, "expected the rejection of the transfer", err)
}

func TestKnownIssueBatchAddsARemovedNameBeforeALaterLookalike(t *testing.T) {
	f, ctx := startWithRemovedMember(t), newTestContext(t)
	response, err := f.operator.WriteBatch(ctx, &pb.WriteBatchRequest{
		Writes: []*pb.Write{newDeposit(1, "acme", "first", 1), newDeposit(1, "Acme", "second", 1)},
	})
	requireNoError(t, err)
	if response.Results[0].Error != nil || response.Results[1].Error == nil {
		err = fmt.Errorf("results=%v, expected only the first deposit", response.Results)
	}
	knownissue.ExpectFailure(t, "expected only the first deposit", err)
}
