package cluster_test

import (
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestRollingRestartFailsNoCycle(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0", "gateway_count=2")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	ids := started.Config.Settings.ListNodeIDs()
	before := started.GetNodeStatuses(t.Context(), ids)

	if err := started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}); err != nil {
		t.Fatal(err)
	}
	running.waitForProgress()
	running.requireNoFailure()
	running.requireLedgersAgree(api)
	for id, status := range started.GetNodeStatuses(t.Context(), ids) {
		if status.ProcessId == before[id].GetProcessId() {
			t.Errorf("node %s still has process_id=%d", id, status.ProcessId)
		}
	}
	if crashes := started.GetCrashes(); len(crashes) > 0 {
		t.Errorf("crashes = %v, expected only clean exits", crashes)
	}
}

func TestAuthorityRotationFailsNoCycle(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0")
	running := startLoad(t, started.NewOperatorClient())
	withOldAuthority, err := cluster.Open(started.ClusterFile)
	if err != nil {
		t.Fatal(err)
	}
	defer withOldAuthority.Close()

	requireErrorContaining(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false),
		"no new authority has been added")
	for _, step := range []cluster.AuthorityStep{
		cluster.AuthorityKeep, cluster.AuthorityAdd, cluster.AuthoritySwitch, cluster.AuthorityRemove,
	} {
		if err := started.RotateCredentials(t.Context(), step, false); err != nil {
			t.Fatalf("step %q: %v", step, err)
		}
		clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
		running.waitForProgress()
	}
	running.requireNoFailure()
	running.requireLedgersAgree(started.NewOperatorClient())
	statuses := withOldAuthority.GetNodeStatuses(t.Context(), started.Config.Settings.ListNodeIDs())
	if len(statuses) > 0 {
		t.Errorf("%d nodes answer a certificate of the removed authority, expected 0", len(statuses))
	}
}

func TestAuthoritySwitchWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: firstLedgerID.String()})
	if err := started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false); err != nil {
		t.Fatal(err)
	}
	requireErrorContaining(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false),
		"node ledger-1-1 does not answer")
}
