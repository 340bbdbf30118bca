package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/test/longtest"
)

func createDeployment(hosts ...string) cluster.Deployment {
	return cluster.Deployment{Hosts: hosts, BasePort: 7400, DataDirectory: "/var/lib/cervane"}
}

func TestInitializeSeparatesReplicasAndSecrets(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	directory := t.TempDir()
	created, err := cluster.Initialize(directory,
		createDeployment("a.example", "B.example", "192.0.2.1", "2001:db8::1"), nil)
	if err != nil {
		t.Fatal(err)
	}
	hosts, nodesByHost := cluster.GroupByHost(created)
	for _, host := range hosts {
		hostDirectory := filepath.Join(directory, "hosts", host)
		target, err := os.ReadFile(filepath.Join(hostDirectory, "systemd", "cervane.target"))
		if err != nil {
			t.Fatal(err)
		}
		hasGroup := map[string]bool{}
		for _, node := range nodesByHost[host] {
			if hasGroup[node.ID.GetGroupName()] ||
				!strings.Contains(string(target), "Wants=cervane@"+node.ID.String()+".service\n") {
				t.Errorf("host %s has a second member of the group of %s, or does not start it:\n%s",
					host, node.ID, target)
			}
			hasGroup[node.ID.GetGroupName()] = true
		}
		identities, _ := filepath.Glob(filepath.Join(hostDirectory, "nodes", "*", "credentials", "identity.pem"))
		authorityKeys, _ := filepath.Glob(filepath.Join(hostDirectory, "nodes", "*", "credentials", "ca.key"))
		if len(identities) != len(nodesByHost[host]) || len(authorityKeys) > 0 {
			t.Errorf("host %s has the keys %v and %v, expected only those of its %d nodes",
				host, identities, authorityKeys, len(nodesByHost[host]))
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

// startHost runs the nodes of one host from its directory, as systemd would.
func startHost(t *testing.T, directory, host string) (kill func()) {
	t.Helper()
	nodeFiles, _ := filepath.Glob(filepath.Join(directory, "hosts", host, "nodes", "*", "node.toml"))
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

// drawLoopbackNetwork returns the prefix of addresses that stand for separate hosts.
func drawLoopbackNetwork(t *testing.T) string {
	if runtime.GOOS != "linux" {
		t.Skip("each host is an address in 127.0.0.0/8, which only Linux routes to loopback")
	}
	return fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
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
	network := drawLoopbackNetwork(t)
	original := clustertest.Start(t, "finder_count=0")
	running := startLoad(t, original.NewOperatorClient())
	running.stop()
	backup, _ := createBackup(t, original)
	original.Kill()

	directory, deployment := t.TempDir(), createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory = t.TempDir()
	restoreState(t, backup, time.Time{}, directory, deployment)
	for _, host := range deployment.Hosts {
		if err := os.CopyFS(deployment.DataDirectory, os.DirFS(filepath.Join(directory, "data", host))); err != nil {
			t.Fatal(err)
		}
		startHost(t, directory, host)
	}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	_, api := connectWhenReady(ctx, t, directory)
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
	network := drawLoopbackNetwork(t)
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

	var lostIDs []config.NodeID
	_, nodesByHost := cluster.GroupByHost(created)
	for _, node := range nodesByHost[network+"3"] {
		lostIDs = append(lostIDs, node.ID)
	}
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
