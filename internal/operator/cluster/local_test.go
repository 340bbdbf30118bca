package cluster_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/usage"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

const supervisorDirectoryVariable = "CERVANE_TEST_SUPERVISOR_DIRECTORY"

var (
	firstLedgerID   = config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}
	minimalProfile  = []string{"ledger_count=1", "replica_count=1", "finder_count=0", "archive_count=0"}
	archivedProfile = []string{"ledger_count=1", "replica_count=1", "finder_count=0"}
)

// TestMain also serves as the supervisor process that one test kills.
func TestMain(m *testing.M) {
	if directory := os.Getenv(supervisorDirectoryVariable); directory != "" {
		runSupervisor(directory)
	}
	m.Run()
}

func runSupervisor(directory string) {
	local, err := cluster.Start(context.Background(), cluster.Options{Directory: directory, Overrides: minimalProfile})
	if err == nil {
		local.PauseProcess(firstLedgerID)
	}
	fmt.Println(err)
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

func requireErrorContaining(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected one that contains %q", err, expected)
	}
}

func getNodeStatus(t *testing.T, access *cluster.Access, id config.NodeID) *pb.NodeStatus {
	return access.GetNodeStatuses(t.Context(), []config.NodeID{id})[id]
}

func TestRestartKeepsDataSettingsAndAddress(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first := clustertest.StartInDirectory(t, directory, "finder_count=0", "lock_timeout=7s")
	running := startLoad(t, first.NewOperatorClient())
	_, err := cluster.Start(t.Context(), cluster.Options{Directory: directory})
	requireErrorContaining(t, err, "another process is running this cluster")
	running.stop()
	first.Stop()

	_, err = cluster.Start(t.Context(), cluster.Options{Directory: directory, Overrides: []string{"ledger_count=4"}})
	requireErrorContaining(t, err, "ledger_count cannot change from 3 to 4")
	second := clustertest.StartInDirectory(t, directory, "finder_count=0")
	running.requireLedgersAgree(second.NewOperatorClient())
	if actual := second.Config.Settings.LockTimeout.String(); actual != "7s" {
		t.Errorf("lock_timeout after the restart = %s, expected 7s", actual)
	}
	if actual, expected := second.GetGatewayAddresses()[0], first.GetGatewayAddresses()[0]; actual != expected {
		t.Errorf("API address after the restart = %s, expected %s", actual, expected)
	}
}

func TestCrashedNodeRestartsAndStaysAccounted(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	meter := usage.StartMeter(t.Context(), started.Access)
	defer meter.Stop()
	before := meter.GetUsage(t.Context())
	err := syscall.Kill(int(getNodeStatus(t, started.Access, firstLedgerID).GetProcessId()), syscall.SIGKILL)
	if err != nil {
		t.Fatal(err)
	}
	clustertest.WaitUntil(t, func() error {
		if crashes := started.GetCrashes(); len(crashes) != 1 || crashes[0].Node != firstLedgerID {
			return fmt.Errorf("crashes = %v, expected one of %s", crashes, firstLedgerID)
		}
		return nil
	})
	started.RequireReady()
	restartCPUSeconds := getNodeStatus(t, started.Access, firstLedgerID).GetCpuSeconds()
	after := meter.GetUsage(t.Context())
	expected := before.ByRole[config.RoleLedger].CPUSeconds + restartCPUSeconds
	if after.ByRole[config.RoleLedger].CPUSeconds < expected {
		t.Errorf("usage = %+v, expected at least %g CPU seconds of the ledger", after, expected)
	}
}

func TestNodesEndWithKilledSupervisor(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	supervisor := exec.Command(os.Args[0])
	supervisor.Env = append(os.Environ(), supervisorDirectoryVariable+"="+directory)
	_, inputErr := supervisor.StdinPipe()
	output, outputErr := supervisor.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, supervisor.Start()); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	_, _ = supervisor.Process.Kill(), supervisor.Wait()
	access, err := cluster.Open(directory)
	if line != "<nil>\n" || err != nil {
		t.Fatalf("the supervisor printed %q; Open = %v", line, err)
	}
	defer access.Close()
	// A paused node would still accept connections.
	for _, node := range access.Config.Nodes {
		clustertest.WaitUntil(t, func() error {
			connection, err := net.Dial("tcp", node.Address)
			if errors.Is(err, syscall.ECONNREFUSED) {
				return nil
			} else if err == nil {
				connection.Close()
			}
			return fmt.Errorf("node %s still listens", node.ID)
		})
	}
}

func TestDefaultsExposeNeitherFaultsNorProfiles(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	local, err := cluster.Start(t.Context(), cluster.Options{Directory: t.TempDir(), Overrides: minimalProfile})
	if err != nil {
		t.Fatal(err)
	}
	defer local.Stop()
	_, err = fault.NewInjector(local.Access).StartFault(t.Context(),
		fault.Fault{Action: fault.ActionPartition, Target: "ledger/1"})
	requireErrorContaining(t, err, "Unimplemented")
	_, err = fault.NewInjector(local.Access).StartFault(t.Context(),
		fault.Fault{Action: fault.ActionKill, Target: "ledger/1"})
	if !errors.Is(err, fault.ErrNoProcessControl) {
		t.Errorf("StartFault(kill) = %v, expected %v", err, fault.ErrNoProcessControl)
	}
	for path, expected := range map[string]int{"/healthz": 200, "/readyz": 200, "/metrics": 200, "/debug/pprof/": 404} {
		if actual, _ := getMonitoringPage(t, local.Config.Nodes[0], path); actual != expected {
			t.Errorf("status of %s = %d, expected %d", path, actual, expected)
		}
	}
}

func getMonitoringPage(t *testing.T, node config.Node, path string) (statusCode int, body string) {
	t.Helper()
	response, err := http.Get("http://" + node.MetricsAddress + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(content)
}

func TestNodeRefusesDataOfAnotherCluster(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, minimalProfile...), t.TempDir()
	target := clustertest.StartInDirectory(t, directory, minimalProfile...)
	source.Kill()
	target.Kill()
	sourceData := filepath.Dir(source.GetDataDirectory(firstLedgerID))
	targetData := filepath.Dir(target.GetDataDirectory(firstLedgerID))
	if err := errors.Join(os.RemoveAll(targetData), os.Rename(sourceData, targetData)); err != nil {
		t.Fatal(err)
	}
	_, err := cluster.Start(t.Context(), cluster.Options{Directory: directory})
	requireErrorContaining(t, err, "cluster_id="+source.Config.ID)
}

// TestEveryActionKeepsSettledCycles injects through the supervisor's service, as another process would.
func TestEveryActionKeepsSettledCycles(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0")
	remote, err := cluster.Open(started.ClusterFile)
	if err != nil {
		t.Fatal(err)
	}
	defer remote.Close()
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	for _, injected := range []fault.Fault{
		{Action: fault.ActionKill, Target: "coordinator/leader"},
		{Action: fault.ActionPause, Target: "ledger/1/leader"},
		{Action: fault.ActionWipe, Target: "ledger/2/leader"},
		{Action: fault.ActionRollback, Target: "ledger/3/leader", ValueMS: 200},
		{Action: fault.ActionTornLog, Target: "ledger/1/leader"},
		{Action: fault.ActionCorrupt, Target: "ledger/2/follower"},
		{Action: fault.ActionPartition, Target: "ledger/3/leader"},
		{Action: fault.ActionPartitionInbound, Target: "ledger/1/leader"},
		{Action: fault.ActionPartitionOutbound, Target: "coordinator/leader"},
		{Action: fault.ActionLoss, Target: "all", Percent: 5},
		{Action: fault.ActionDuplicate, Target: "all", Percent: 50},
		{Action: fault.ActionClockSkew, Target: "ledger/2/leader", ValueMS: 3_600_000},
		{Action: fault.ActionDiskFull, Target: "ledger/3/leader"},
		{Action: fault.ActionDiskSlow, Target: "ledger/1", ValueMS: 50},
	} {
		t.Log(injected)
		injection, err := fault.NewInjector(remote).StartFault(t.Context(), injected)
		if err != nil {
			t.Fatal(err)
		}
		running.waitForProgress()
		// A wrong clock is the only one of these faults that a leader outlasts.
		if strings.HasSuffix(injected.Target, "/leader") && injected.Action != fault.ActionClockSkew {
			waitForSuccessor(t, remote, injection.Nodes[0])
		}
		if err := fault.NewInjector(remote).EndFault(t.Context(), injection.ID); err != nil {
			t.Fatal(err)
		}
		started.RequireReady()
	}
	running.requireLedgersAgree(api)
}

// waitForSuccessor returns when another member leads the group of previousLeader.
func waitForSuccessor(t *testing.T, access *cluster.Access, previousLeader config.NodeID) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		for _, member := range access.Config.ListNodes(previousLeader.Role, previousLeader.Group) {
			if member.ID != previousLeader && getNodeStatus(t, access, member.ID).GetLeader() {
				return nil
			}
		}
		return fmt.Errorf("no member has succeeded %s", previousLeader)
	})
}

func TestPartitionCutsGatewayOffFromClients(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	api := started.NewOperatorClient()
	_, heal := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "gateway"})
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := api.GetNetwork(ctx, &pb.GetNetworkRequest{}); err == nil {
		t.Error("GetNetwork succeeded during the partition, expected a timeout")
	}
	heal()
	if _, err := api.GetNetwork(t.Context(), &pb.GetNetworkRequest{}); err != nil {
		t.Errorf("GetNetwork after the partition = %v, expected nil", err)
	}
}

func TestPartitionOutlastsRestart(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	_, heal := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: firstLedgerID.String()})
	started.StopProcess(firstLedgerID, false)()
	clustertest.WaitUntil(t, func() error {
		reason := getNodeStatus(t, started.Access, firstLedgerID).GetNotReadyReason()
		if reason != "fenced until members [2 3] answer" {
			return fmt.Errorf("not_ready_reason=%q, expected the node to await its peers", reason)
		}
		return nil
	})
	statusCode, body := getMonitoringPage(t, started.Config.Nodes[0], "/readyz")
	if statusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz of a fenced node = %d %q, expected 503", statusCode, body)
	}
	heal()
	started.RequireReady()
}

func TestGatewayThatStartsInAPartitionServesAfterIt(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	injection, heal := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "gateway"})
	started.StopProcess(injection.Nodes[0], false)()
	gateway := started.Config.ListNodes(config.RoleGateway, 0)[0]
	clustertest.WaitUntil(t, func() error {
		response, err := http.Get("http://" + gateway.MetricsAddress + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	heal()
	started.RequireReady()
}

func TestFaultWithoutALeaderReportsATimeout(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/1"})
	pause := fault.Fault{Action: fault.ActionPause, Target: "ledger/1/leader"}
	_, err := fault.NewInjector(started.Access).StartFault(t.Context(), pause)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("StartFault(%s) = %v, expected %v", pause, err, context.DeadlineExceeded)
	}
}

func TestNodeWithAFullDiskKeepsRunning(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	id := config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}
	_, end := started.InjectFault(fault.Fault{Action: fault.ActionDiskFull, Target: "ledger/1"})
	clustertest.WaitUntil(t, func() error { return checkSuspended(t, started.Access, id) })
	end()
	started.RequireReady()
	if crashes := started.GetCrashes(); len(crashes) > 0 {
		t.Errorf("crashes=%v, expected none", crashes)
	}
}

func checkSuspended(t *testing.T, access *cluster.Access, id config.NodeID) error {
	if reason := access.GetStatusesWithSuspended(t.Context(), []config.NodeID{id})[id].GetNotReadyReason(); !strings.Contains(reason, "disk is full") {
		return fmt.Errorf("%s has not_ready_reason=%q, expected a full disk", id, reason)
	}
	return nil
}
