package cluster_test

import (
	"maps"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestDryRunRejectsTheSameLookalikesAsTheRun(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	changeMembers(t, original, "Acme", "")
	changeMembers(t, original, "North", "")
	backup, _ := createBackup(t, original)
	changeMembers(t, original, "South", "Acme")
	changeMembers(t, original, "ACME", "North")
	changeMembers(t, original, "NORTH", "")
	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	api := restored.NewOperatorClient()
	resumeLedger(t, api, "resume")
	// The balance prevents the removal of Acme, and so the addition of ACME.
	depositFunds(t, api, "Acme", "deposit")
	changeMembers(t, restored, "south", "")
	predicted, actual := reapplyWrites(t, restored, lossDirectory, true), reapplyWrites(t, restored, lossDirectory, false)
	expected := cluster.WriteCounts{Applied: 1, Rejected: 2}
	if !maps.Equal(predicted.CountsByKind, actual.CountsByKind) || actual.CountsByKind["add_member"] != expected {
		t.Errorf("the dry run has counts_by_kind=%+v and the run %+v, expected add_member=%+v in both",
			predicted.CountsByKind, actual.CountsByKind, expected)
	}
}
