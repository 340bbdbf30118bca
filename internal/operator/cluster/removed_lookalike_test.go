package cluster_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueRemovedLookalikeStaysRemovedInNextRestore(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	backup, _ := createBackup(t, original)
	api, ctx := original.NewOperatorClient(), t.Context()
	depositFunds(t, api, "Acme", "deposit")
	requireNoError(t, dropResult(api.Withdraw(ctx, newFundsRequest("Acme", "withdrawal", 1000))))
	requireNoError(t, dropResult(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "Acme"})))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	api = restored.NewOperatorClient()
	requireNoError(t, dropResult(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "acme"})))
	reapplyWrites(t, restored, lossDirectory, false)
	backup, _ = createBackup(t, restored)
	restored.Kill()
	restored, _ = restoreBackup(t, backup, singleLedgerProfile)
	response, err := restored.NewOperatorClient().ListMembers(ctx, &pb.ListMembersRequest{Participant: "Acme"})
	requireNoError(t, err)
	if len(response.Members) > 0 {
		err = fmt.Errorf("members=%v, expected no Acme", response.Members)
	}
	knownissue.ExpectFailure(t, "expected no Acme", err)
}
