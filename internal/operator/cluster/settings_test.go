package cluster_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// setOwnClusterFile restarts a node with a private copy of the cluster file, changed by overrides.
func setOwnClusterFile(t *testing.T, started *clustertest.Cluster, name string, overrides ...string) {
	t.Helper()
	directory := filepath.Join(filepath.Dir(started.ClusterFile), "nodes", name)
	nodeFile, err := config.LoadNodeFile(filepath.Join(directory, "node.toml"))
	if err != nil {
		t.Fatal(err)
	}
	own := *started.Config
	own.Settings, err = own.Settings.WithOverrides(overrides...)
	if err != nil {
		t.Fatal(err)
	}
	nodeFile.ClusterFile = filepath.Join(directory, config.ClusterFileName)
	if err := own.Save(nodeFile.ClusterFile); err != nil {
		t.Fatal(err)
	}
	if err := nodeFile.Save(filepath.Join(directory, "node.toml")); err != nil {
		t.Fatal(err)
	}
	_, restart := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: name})
	restart()
}

func waitForNotReadyReason(t *testing.T, started *clustertest.Cluster, id config.NodeID, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		reason := started.GetNodeStatuses(t.Context(), []config.NodeID{id})[id].GetNotReadyReason()
		if !strings.Contains(reason, expected) {
			return fmt.Errorf("%s has not_ready_reason=%q, expected one that contains %q", id, reason, expected)
		}
		return nil
	})
}

func submitNewCycle(t *testing.T, api *client.Client) (*pb.Cycle, error) {
	id := fmt.Sprint(time.Now().UnixNano())
	return api.SubmitCycle(t.Context(), &pb.CycleSubmission{SubmissionId: id, Amount: 1, Legs: buildRing(0)})
}

// requireFirstTimeout checks the value that the gateway reports and the one that the shard uses.
func requireFirstTimeout(t *testing.T, api *client.Client, expected time.Duration) {
	t.Helper()
	network, err := api.GetNetwork(t.Context(), &pb.GetNetworkRequest{})
	if err != nil || network.FirstTimeoutMs != expected.Milliseconds() {
		t.Fatalf("GetNetwork = %v, %v; expected first_timeout=%s", network, err, expected)
	}
	clustertest.WaitUntil(t, func() error {
		cycle, err := submitNewCycle(t, api)
		if err != nil || cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			return fmt.Errorf("cycle = %v, expected SETTLED: %w", cycle, err)
		}
		actual := time.Duration(cycle.FirstTimeoutMs-cycle.SubmittedAtMs) * time.Millisecond
		if (actual - expected).Abs() > 10*time.Second {
			t.Fatalf("the cycle has a first timeout of %s, expected %s plus the skew", actual, expected)
		}
		return nil
	})
}

func TestNodeWithDifferentFileIsUnreadyAndUsesStoredSettings(t *testing.T) {
	t.Parallel()
	// No stored setting acts on a log archive.
	started := clustertest.Start(t, "replica_count=1", "finder_count=0", "archive_count=0")
	api := started.NewOperatorClient()
	startLoad(t, api).stop()
	for _, id := range started.Config.Settings.ListNodeIDs() {
		setOwnClusterFile(t, started, id.String(), "first_timeout=5m", "ledger.1.clock_drift_ppm=10000")
		waitForNotReadyReason(t, started, id, "has first_timeout=5m0s, but the cluster has stored first_timeout=30s")
	}
	requireFirstTimeout(t, api, 30*time.Second)

	for _, id := range started.Config.Settings.ListNodeIDs() {
		ownFile := filepath.Join(filepath.Dir(started.GetLogPath(id)), config.ClusterFileName)
		if err := started.Config.Save(ownFile); err != nil {
			t.Fatal(err)
		}
	}
	started.RequireReady()
}

func TestNodeWithDifferentFixedKeyExits(t *testing.T) {
	t.Parallel()
	for name, override := range map[string]string{
		"gateway-1": "decimals=4", "finder-1": "currency=EUR", "coordinator-1-1": "ledger.2.currency=EUR",
	} {
		t.Run(name, func(t *testing.T) {
			started := clustertest.Start(t, "ledger_count=2", "replica_count=1")
			setOwnClusterFile(t, started, name, override)
			key, _, _ := strings.Cut(override, "=")
			expected := "contradicts the stored settings: " + key
			clustertest.WaitUntil(t, func() error {
				crashes := started.GetCrashes()
				if len(crashes) == 0 || !strings.Contains(crashes[0].LogOutput, expected) {
					return fmt.Errorf("crashes = %v, expected an exit with %q", crashes, expected)
				}
				return nil
			})
		})
	}
}

func TestSetAndRestartChangeStoredSettings(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "gateway_count=2", "finder_count=0")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	requireErrorContaining(t, started.ChangeSettings(t.Context(), []string{"history_retention=7s"}), "expected at least 15m4s")
	if err := started.ChangeSettings(t.Context(), []string{"first_timeout=2m", "max_commit_delay=20ms"}); err != nil {
		t.Fatal(err)
	}
	requireFirstTimeout(t, api, 30*time.Second)

	if err := started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}); err != nil {
		t.Fatal(err)
	}
	running.waitForProgress()
	running.requireNoFailure()
	requireFirstTimeout(t, api, 2*time.Minute)
}

func TestStoreSettingsRefusesUndistributedFile(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	setOwnClusterFile(t, started, "gateway-1")
	started.RequireReady()
	if err := started.ChangeSettings(t.Context(), []string{"lock_timeout=5s"}); err != nil {
		t.Fatal(err)
	}
	requireErrorContaining(t, started.StoreSettings(t.Context()), "the cluster file of gateway-1 differs")
	if stored, err := started.GetStoredSettings(t.Context()); err != nil || stored.LockTimeout != 3*time.Second {
		t.Errorf("stored lock_timeout=%s, %v; expected 3s", stored.LockTimeout, err)
	}
	started.RequireReady()
}

func TestStartStoresOverridesOfExistingCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first := clustertest.StartInDirectory(t, directory, "replica_count=1", "finder_count=0", "snapshot_bytes=4096")
	startLoad(t, first.NewOperatorClient()).stop()
	first.Kill()
	second := clustertest.StartInDirectory(t, directory, "replica_count=1", "finder_count=0", "first_timeout=2m")
	requireFirstTimeout(t, second.NewOperatorClient(), 2*time.Minute)
}

func TestOperatorToolsUseStoredSettings(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, archivedProfile...)
	if err := started.ChangeSettings(t.Context(), []string{"lock_timeout=5s"}); err != nil {
		t.Fatal(err)
	}
	backup, _ := createBackup(t, started)
	if actual := restoreState(t, backup, time.Time{}, t.TempDir(), cluster.Deployment{}).Settings.LockTimeout; actual != 3*time.Second {
		t.Errorf("the restored cluster has lock_timeout=%s, expected the stored 3s", actual)
	}

	edited := *started.Config
	edited.Settings.Decimals = 4
	if err := edited.Save(started.ClusterFile); err != nil {
		t.Fatal(err)
	}
	_, err := cluster.OpenRunning(t.Context(), started.ClusterFile)
	requireErrorContaining(t, err, "decimals cannot change from 2 to 4")
}

func TestLedgerOneDayAheadIsRefused(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "replica_count=1", "finder_count=0", "archive_count=0")
	api := started.NewOperatorClient()
	startLoad(t, api).stop()
	started.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "ledger/3", ValueMS: 24 * 3_600_000})
	// A group takes up so large a step only if it starts after a reboot, while no other node runs.
	aheadID := config.NodeID{Role: config.RoleLedger, Group: 3, Member: 1}
	releaseOthers := killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(),
		func(id config.NodeID) bool { return id == aheadID }))
	release := started.StopProcess(aheadID, false)
	removeVotingRecords(t, started, []config.NodeID{aheadID})
	release()
	clustertest.WaitUntil(t, func() error { return started.WaitUntilReady(t.Context(), aheadID) })
	releaseOthers()
	clustertest.WaitUntil(t, func() error {
		cycle, err := submitNewCycle(t, api)
		if cycle.GetReason() != pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE {
			return fmt.Errorf("cycle = %v, expected LEDGER_UNAVAILABLE: %w", cycle, err)
		}
		if ledger := cycle.Legs[cycle.GetBlockingLegIndex()].Ledger; ledger != 3 {
			t.Errorf("the blocking leg is on ledger %d, expected 3", ledger)
		}
		return nil
	})
}
