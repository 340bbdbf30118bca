package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestRollingRestartSparesGroupWithHungDisk(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	ids := started.Config.Settings.ListNodeIDs()
	before := started.GetNodeStatuses(t.Context(), ids)
	// The last follower of the first group: the other follower would be restarted before it.
	var hung config.NodeID
	for _, member := range started.Config.ListNodes(ids[0].Role, ids[0].Group) {
		if !before[member.ID].GetLeader() {
			hung = member.ID
		}
	}
	started.InjectFault(fault.Fault{Action: fault.ActionDiskSlow, Target: hung.String(), ValueMS: 600_000})

	// The restart begins before the hung member reports anything.
	err := started.RestartNodes(t.Context(), 5*time.Second, func(id config.NodeID) { t.Errorf("%s was restarted", id) })
	requireErrorContaining(t, err, hung.String())
	clustertest.WaitUntil(t, func() error {
		for id, status := range started.GetNodeStatuses(t.Context(), ids) {
			if status.ProcessId != before[id].GetProcessId() {
				t.Fatalf("%s has process_id=%d, expected %d", id, status.ProcessId, before[id].GetProcessId())
			}
			if strings.HasPrefix(status.NotReadyReason, "stalled") != (id == hung) {
				return fmt.Errorf("%s has not_ready_reason=%q, expected only %s to be stalled",
					id, status.NotReadyReason, hung)
			}
		}
		return nil
	})
}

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
