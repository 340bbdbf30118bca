package cluster_test

import (
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRemovedLookalikeStaysRemovedInNextRestore(t *testing.T) {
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
	api = restored.NewOperatorClient()
	// A name is registered only once the import of the accounts' names has ended.
	requireNoError(t, dropResult(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "north"})))
	for name, expectedCount := range map[string]int{"Acme": 0, "acme": 1} {
		response, err := api.ListMembers(ctx, &pb.ListMembersRequest{Participant: name})
		requireNoError(t, err)
		if len(response.Members) != expectedCount {
			t.Errorf("participant=%s has members=%v, expected %d", name, response.Members, expectedCount)
		}
	}
}
