package cluster_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

// An upgraded sender's commands are refused until the last member of the receiving group is upgraded.
func TestRollingRestartFinishesEachRoleBeforeItsSenders(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=1")
	var roles []config.Role
	recordRole := func(id config.NodeID) { roles = append(roles, id.Role) }
	if err := started.RestartNodes(t.Context(), clustertest.WaitTimeout, recordRole); err != nil {
		t.Fatal(err)
	}
	expected := []config.Role{config.RoleLedger, config.RoleCoordinator, config.RoleFinder, config.RoleGateway, config.RoleArchive}
	if actual := slices.Compact(roles); !slices.Equal(actual, expected) {
		t.Errorf("restarted roles=%v, expected %v", actual, expected)
	}
}
