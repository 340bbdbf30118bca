package cluster_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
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
