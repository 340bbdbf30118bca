package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

// A replay ends only when every write has its result and every fundable cycle has settled.
func TestEveryLedgerSettlesWhileALinkBetweenSitesIsCut(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2")
	shardLeader, endFault := started.InjectFault(fault.Fault{
		Action: fault.ActionDuplicate, Target: "coordinator/leader", Percent: 1,
	})
	endFault()
	// The gateway and the finder are in site 1, and lose the shard's leader unless that is there too.
	site := 1
	if shardLeader.Nodes[0].Member == 3 {
		site = 3
	}
	_, healLink := started.InjectFault(fault.Fault{Action: fault.ActionCutLink, Target: fmt.Sprint("site/", site)})
	clustertest.WaitUntil(t, func() error {
		statuses := started.GetNodeStatuses(t.Context(), started.Config.Settings.ListNodeIDs())
		for id, status := range statuses {
			if id.Role == config.RoleCoordinator && strings.Contains(status.NotReadyReason, "does not hear the group's leader") {
				return nil
			}
		}
		return fmt.Errorf("statuses=%v, expected a coordinator that names the cut link", statuses)
	})
	replayWithFaults(t, started, 3*time.Second)
	healLink()
	started.RequireReady()
}

func TestSettlementContinuesWhileEachLinkFlaps(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	var faults []fault.Fault
	for index := range 2 * fault.SiteCount {
		faults = append(faults, buildFault(fault.ActionCutLink, fmt.Sprint("site/", index/2+1),
			time.Duration(1+2*index)*time.Second, time.Second))
	}
	replayWithFaults(t, clustertest.Start(t, "ledger_count=2"), 13*time.Second, faults...)
}
