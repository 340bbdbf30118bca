package cluster_test

import (
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReapplyRepeatsControlsForAllLedgersOnAnUnreadLedger(t *testing.T) {
	type changes = []*pb.ConfigureParticipantRequest
	applyChanges := func(target *clustertest.Cluster, requests changes) {
		t.Helper()
		for _, request := range requests {
			requireNoError(t, dropResult(target.NewOperatorClient().ConfigureParticipant(t.Context(), request)))
		}
	}
	original := clustertest.Start(t, twoLedgerProfile...)
	backup, _ := createBackup(t, original)
	applyChanges(original, changes{{RequestId: "kept", Participant: "resumed", Suspended: new(true)}})
	rollBack := copyGroup(t, original, config.RoleLedger)
	lostChanges := changes{
		{RequestId: "lost", Participant: "suspended", Suspended: new(true)},
		{RequestId: "lost", Participant: "resumed", Suspended: new(false)},
		{RequestId: "lost", Participant: "capped-again", SelfLocking: new(true), EscrowCap: new(int64(50))},
		{RequestId: "lost", Participant: "resumed-later", Suspended: new(true)},
		{RequestId: "lost", Participant: "suspended-on-2", Suspended: new(true), Ledgers: []uint32{2}},
	}
	applyChanges(original, lostChanges)
	rollBack(false)
	applyChanges(original, changes{
		{RequestId: "later", Participant: "resumed-later", Suspended: new(false)},
		{RequestId: "later", Participant: "capped-again", EscrowCap: new(int64(7)), Ledgers: []uint32{1}},
	})
	_, lossDirectory := writeLossReport(t, original, backup)
	original.Kill()

	restored, api := restoreBackup(t, backup, twoLedgerProfile)
	expected := map[string]*pb.Account{
		"suspended": {Suspended: true}, "resumed": {}, "resumed-later": {}, "suspended-on-2": {},
		"capped-again": {SelfLocking: true, EscrowCap: 7},
	}
	for _, expectedCount := range []int{4, 0} {
		result := reapplyWrites(t, restored, lossDirectory, false)
		if len(result.Rejected) > 0 || result.CountsByKind["control for all ledgers"].Applied != expectedCount {
			t.Errorf("result = %+v, expected %d controls for all ledgers and no rejection", result, expectedCount)
		}
		expectControls(t, api, 1, expected)
		// Neither a client's retry nor the next run may undo a later change.
		applyChanges(restored, changes{{RequestId: "resume", Participant: "suspended", Suspended: new(false)}})
		applyChanges(restored, lostChanges)
		expected["suspended"].Suspended = false
	}
}
