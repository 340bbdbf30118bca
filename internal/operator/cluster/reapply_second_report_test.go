package cluster_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestFirstLossReportUndoesNoLaterChangeOfMembers(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	changeMembers(t, original, "returns", "")
	backup, _ := createBackup(t, original)
	changeMembers(t, original, "leaves", "returns")
	first, firstDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	reapplyWrites(t, first, firstDirectory, false)
	changeMembers(t, first, "returns", "leaves")
	_, secondDirectory := writeLossReport(t, first, backup)
	first.Kill()

	for _, directories := range [][]string{{firstDirectory, secondDirectory}, {secondDirectory, firstDirectory}} {
		second, _ := restoreBackup(t, backup, minimalProfile)
		for _, directory := range slices.Repeat(directories, 2) {
			reapplyWrites(t, second, directory, false)
		}
		if names := listMemberNames(t, second); !slices.Equal(names, []string{"returns"}) {
			t.Errorf("members = %q after the reports %q, expected only returns", names, directories)
		}
		second.Kill()
	}
}

func TestSecondLossReportLiftsNoSuspensionOfAnAddedLedger(t *testing.T) {
	profile := []string{"ledger_count=1", "replica_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	backup, _ := createBackup(t, original)
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	api := original.NewOperatorClient()
	post := &pb.PostObligationRequest{Ledger: 2, Debtor: "alice", Creditor: "bob", Id: "1", Amount: 5}
	requireNoError(t, dropResult(api.PostObligation(t.Context(), post)))
	suspension := &pb.ConfigureParticipantRequest{RequestId: "suspend", Participant: "alice", Suspended: new(true)}
	requireNoError(t, dropResult(api.ConfigureParticipant(t.Context(), suspension)))
	reapplyWithAddedLedger := func(restored *clustertest.Cluster, directory string) {
		reapplyWrites(t, restored, directory, false)
		addNodes(t, restored.Access, newAddition(config.RoleLedger))
		reapplyWrites(t, restored, directory, false)
	}
	first, firstDirectory := restoreWithLossReport(t, original, backup, profile)
	reapplyWithAddedLedger(first, firstDirectory)
	_, secondDirectory := writeLossReport(t, first, backup)
	first.Kill()

	for _, directories := range [][]string{{firstDirectory, secondDirectory}, {secondDirectory, firstDirectory}} {
		second, _ := restoreBackup(t, backup, profile)
		reapplyWithAddedLedger(second, directories[0])
		if result := reapplyWrites(t, second, directories[1], false); len(result.Rejected) > 0 {
			t.Errorf("rejected = %+v after the reports %q, expected none", result.Rejected, directories)
		}
		expectControls(t, second.NewOperatorClient(), 2, map[string]*pb.Account{"alice": {Suspended: true}})
		second.Kill()
	}
}
