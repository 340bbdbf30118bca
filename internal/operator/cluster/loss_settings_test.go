package cluster_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestReapplyListsLocalSettingThatRestoreHasUndone(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, original)
	expected := []string{"participant_rate_limit=7"}
	requireNoError(t, original.ChangeSettings(expected))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	if actual := reapplyWrites(t, restored, lossDirectory, true).DifferingSettings; !slices.Equal(actual, expected) {
		t.Errorf("differing_settings=%q, expected %q", actual, expected)
	}
}
