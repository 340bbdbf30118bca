package cluster_test

import (
	"crypto/rand"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReapplyRestoresInheritedControls(t *testing.T) {
	type changes = []*pb.ConfigureParticipantRequest
	applyChanges := func(target *clustertest.Cluster, requests changes) {
		t.Helper()
		api := target.NewOperatorClient()
		for _, request := range requests {
			request.RequestId = rand.Text()
			requireNoError(t, dropResult(api.ConfigureParticipant(t.Context(), request)))
		}
	}
	profile, firstLedger := []string{"ledger_count=1", "replica_count=1", "finder_count=0"}, []uint32{1}
	original := clustertest.Start(t, profile...)
	backup, _ := createBackup(t, original)
	applyChanges(original, changes{
		{Participant: "no-mandate", SelfLocking: new(true), EscrowCap: new(int64(50))},
		{Participant: "changed-on-2", EscrowCap: new(int64(50))},
		{Participant: "resumed", Suspended: new(true)},
	})
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	applyChanges(original, changes{
		{Participant: "no-mandate", SelfLocking: new(false), EscrowCap: new(int64(7)), Ledgers: firstLedger},
		{Participant: "changed-on-2", EscrowCap: new(int64(90)), Ledgers: firstLedger},
		{Participant: "suspended-on-1", Suspended: new(true), Ledgers: firstLedger},
		{Participant: "suspended-again", Suspended: new(true), Ledgers: firstLedger},
	})
	post := &pb.PostObligationRequest{Ledger: 2, Debtor: "suspended-on-1", Creditor: "no-mandate", Id: "1", Amount: 5}
	requireNoError(t, dropResult(original.NewOperatorClient().PostObligation(t.Context(), post)))

	restored, lossDirectory := restoreWithLossReport(t, original, backup, profile)
	reapplyWrites(t, restored, lossDirectory, false)
	applyChanges(restored, changes{{Participant: "suspended-again", Suspended: new(true)}})
	applyChanges(restored, changes{{Participant: "resumed", Suspended: new(false), SelfLocking: new(true)}})
	addNodes(t, restored.Access, newAddition(config.RoleLedger))
	applyChanges(restored, changes{{Participant: "changed-on-2", EscrowCap: new(int64(3)), Ledgers: []uint32{2}}})
	api := restored.NewOperatorClient()
	expected := map[string]*pb.Account{
		"no-mandate": {SelfLocking: true, EscrowCap: 50}, "changed-on-2": {EscrowCap: 3},
		"suspended-on-1": {}, "suspended-again": {Suspended: true}, "resumed": {SelfLocking: true},
	}
	for _, expectedCount := range []int{3, 0} {
		result := reapplyWrites(t, restored, lossDirectory, false)
		if len(result.Rejected) > 0 || result.CountsByKind["inherited control"].Applied != expectedCount {
			t.Errorf("result = %+v, expected %d inherited controls and no rejection", result, expectedCount)
		}
		expectControls(t, api, 2, expected)
		// The next run must keep this change.
		applyChanges(restored, changes{{Participant: "suspended-on-1", Suspended: new(true), Ledgers: []uint32{2}}})
		expected["suspended-on-1"].Suspended = true
	}
	account, err := api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 2, Participant: "no-mandate"})
	if !account.GetSelfLockingOnAllLedgers() {
		t.Errorf("account = {%v}, error = %v, expected self_locking_on_all_ledgers", account, err)
	}
}
