package cluster_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/machines/daemon"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/test/longtest"
)

func createDeployment(hosts ...string) cluster.Deployment {
	return cluster.Deployment{Hosts: hosts, BasePort: 7400, DataDirectory: "/var/lib/cervane"}
}

func TestInitializeSeparatesReplicas(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	created, err := cluster.Initialize(directory,
		createDeployment("a.example", "B.example", "192.0.2.1", "2001:db8::1"), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, machine := range created.ListMachines() {
		hasGroup := map[string]bool{}
		for _, node := range created.ListNodesOn(machine.Host) {
			if hasGroup[node.ID.GetGroupName()] {
				t.Errorf("host %s has a second member of the group of %s", machine.Host, node.ID)
			}
			hasGroup[node.ID.GetGroupName()] = true
		}
	}
	_, err = cluster.Initialize(directory, createDeployment("a", "b", "c"), nil)
	requireErrorContaining(t, err, "is not empty")
	_, err = cluster.Start(t.Context(), cluster.Options{Directory: directory})
	requireErrorContaining(t, err, "separate machines")
}

func TestInitializeRefusesInvalidDeployment(t *testing.T) {
	t.Parallel()
	for expected, deployment := range map[string]cluster.Deployment{
		"2 hosts are listed":       createDeployment("a", "b"),
		`host "a" is listed twice`: createDeployment("a", "b", "A"),
		`host "../c"`:              createDeployment("a", "b", "../c"),
		`host "c:22"`:              createDeployment("a", "b", "c:22"),
		"too few ports":            {Hosts: []string{"a", "b", "c"}, BasePort: 65530, DataDirectory: "/data"},
		`data directory "data"`:    {Hosts: []string{"a", "b", "c"}, BasePort: 7400, DataDirectory: "data"},
	} {
		parent := t.TempDir()
		_, err := cluster.Initialize(filepath.Join(parent, "cluster"), deployment, nil)
		requireErrorContaining(t, err, expected)
		if entries, _ := os.ReadDir(parent); len(entries) > 0 {
			t.Errorf("the failed initialization left %v behind", entries)
		}
	}
}

func getHostDirectory(directory, host string) string {
	return filepath.Join(directory, "machines", host)
}

// joinHost runs the daemon of host in this process until the test ends, unless host has joined. The daemon keeps the
// nodes' files current but starts no node, so that a test decides which nodes run, and no machine is ever dead.
func joinHost(t *testing.T, directory, host string) {
	t.Helper()
	hostDirectory := getHostDirectory(directory, host)
	if _, err := os.Stat(hostDirectory); err == nil {
		return
	}
	access, err := cluster.Open(directory)
	requireNoError(t, err)
	defer access.Close()
	tokens, err := access.AddMachines(t.Context(), []string{host}, time.Hour)
	requireNoError(t, err)
	requireNoError(t, dropResult(daemon.Join(daemon.JoinOptions{Token: tokens[0], Directory: hostDirectory})))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		skipStart := func(string) func(bool) { return func(bool) {} }
		if err := daemon.Run(t.Context(), daemon.Options{Directory: hostDirectory, StartNode: skipStart, Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Errorf("the daemon of %s has failed: %v", host, err)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	requireNoError(t, access.SynchronizeMachines(ctx, host))
}

// copyNodeFiles returns a directory from which startHost runs the nodes of hosts with their present files.
func copyNodeFiles(t *testing.T, directory string, hosts ...string) string {
	t.Helper()
	target := t.TempDir()
	for _, host := range hosts {
		joinHost(t, directory, host)
		source, copied := getHostDirectory(directory, host), getHostDirectory(target, host)
		requireNoError(t, os.CopyFS(filepath.Join(copied, "nodes"), os.DirFS(filepath.Join(source, "nodes"))))
		content, err := os.ReadFile(filepath.Join(source, config.ClusterFileName))
		requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(copied, config.ClusterFileName), content, 0o600)))
	}
	return target
}

// startHost joins host, and runs each of its nodes once.
func startHost(t *testing.T, directory, host string) (kill func()) {
	t.Helper()
	joinHost(t, directory, host)
	nodeFiles, _ := filepath.Glob(filepath.Join(getHostDirectory(directory, host), "nodes", "*", "node.toml"))
	var commands []*exec.Cmd
	kill = sync.OnceFunc(func() {
		for _, command := range commands {
			_, _ = command.Process.Kill(), command.Wait()
		}
	})
	t.Cleanup(kill)
	for _, nodeFile := range nodeFiles {
		command := exec.Command(os.Args[0], "node", "--config", nodeFile, "--supervised")
		_, err := command.StdinPipe()
		err = errors.Join(err, command.Start())
		if err != nil {
			t.Fatal(err)
		}
		commands = append(commands, command)
	}
	return kill
}

// reserveLoopbackNetwork returns the prefix of addresses that stand for separate hosts.
func reserveLoopbackNetwork(t *testing.T) string {
	if runtime.GOOS != "linux" {
		t.Skip("each host is an address in 127.0.0.0/8, which only Linux routes to loopback")
	}
	var reservations supervisor.PortReservations
	t.Cleanup(reservations.ReleaseAll)
	prefix, err := reservations.ReserveNetwork()
	requireNoError(t, err)
	return prefix
}

func connectWhenReady(ctx context.Context, t *testing.T, directory string) (*cluster.Access, *client.Client) {
	t.Helper()
	access, err := cluster.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(access.Close)
	clientConfig, configErr := access.NewClientConfig()
	api, clientErr := client.New(clientConfig)
	if err := errors.Join(configErr, clientErr, access.Bootstrap(ctx)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(api.Close)
	return access, api
}

func TestRestoreOntoSeparateHosts(t *testing.T) {
	t.Parallel()
	restored := clustertest.NewDeployment(t)
	original := clustertest.Start(t, "finder_count=0")
	running := startLoad(t, original.NewOperatorClient())
	running.stop()
	backup, _ := createBackup(t, original)
	original.Kill()

	restoreState(t, backup, time.Time{}, restored.GetOperatorDirectory(), createDeployment(restored.ListHosts("1 2 3")...))
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	requireNoError(t, restored.JoinAndBootstrap(ctx))
	_, api := connectWhenReady(ctx, t, restored.GetOperatorDirectory())
	running.requireLedgersAgree(api)
	requirePausedUntilResumed(t, api)
}

func TestReplaceLostHostUnderLoad(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	t.Run("survivors keep running", func(t *testing.T) { replaceLostHost(t, false) })
	t.Run("survivors restart", func(t *testing.T) { replaceLostHost(t, true) })
}

func replaceLostHost(t *testing.T, restartSurvivors bool) {
	network := reserveLoopbackNetwork(t)
	directory, deployment := t.TempDir(), createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory = t.TempDir()
	created, err := cluster.Initialize(directory, deployment,
		[]string{"finder_count=0", "ledger_count=3", "max_commit_delay=20ms"})
	if err != nil {
		t.Fatal(err)
	}
	killFirstHost := startHost(t, directory, network+"1")
	killSecondHost := startHost(t, directory, network+"2")
	killThirdHost := startHost(t, directory, network+"3")
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	access, api := connectWhenReady(ctx, t, directory)
	running := startLoad(t, api)

	lostIDs := listHostNodeIDs(created, network+"3")
	requireErrorContaining(t, access.ReplaceNodes(ctx, lostIDs, network+"4"), "still answers")
	killThirdHost()
	for _, id := range lostIDs {
		if err := os.RemoveAll(filepath.Join(deployment.DataDirectory, id.String())); err != nil {
			t.Fatal(err)
		}
	}
	requireErrorContaining(t, access.ReplaceNodes(ctx, lostIDs, network+"1"), "a replica of the same group")
	if err := access.ReplaceNodes(ctx, lostIDs, network+"4"); err != nil {
		t.Fatal(err)
	}
	if restartSurvivors {
		killFirstHost()
		killSecondHost()
		startHost(t, directory, network+"1")
		killSecondHost = startHost(t, directory, network+"2")
	}
	startHost(t, directory, network+"4")
	if err := access.WaitUntilReady(ctx); err != nil {
		t.Fatal(err)
	}

	// From here on, every quorum includes a successor.
	killSecondHost()
	running.waitForProgress()
	running.requireLedgersAgree(api)
}

func TestInitializePlacesNamedNodesAndRefusesInvalidHosts(t *testing.T) {
	t.Parallel()
	deployment := createDeployment("a", "b", "c", "d")
	deployment.NodeHosts = map[string]string{"ledger-1-3": "A", "finder-1": "d", "finder-2": "d"}
	created, err := cluster.Initialize(filepath.Join(t.TempDir(), "cluster"), deployment, nil)
	require.NoError(t, err)
	for _, node := range created.Nodes {
		if expected, isNamed := deployment.NodeHosts[node.ID.String()]; isNamed && !strings.EqualFold(node.GetHost(), expected) {
			t.Errorf("%s is on host %s, expected %s", node.ID, node.GetHost(), expected)
		}
	}
	for expected, nodeHosts := range map[string]map[string]string{
		`names "ledger-15-1"`: {"ledger-15-1": "a"},
		"finder-1=e":          {"finder-1": "e"},
		"ledger-1-2=a":        {"ledger-1-1": "a", "ledger-1-2": "a"},
	} {
		deployment.NodeHosts = nodeHosts
		_, err := cluster.Initialize(filepath.Join(t.TempDir(), "cluster"), deployment, nil)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("NodeHosts=%v: error %v, expected one with %q", nodeHosts, err, expected)
		}
	}
}
