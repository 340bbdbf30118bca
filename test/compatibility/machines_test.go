package compatibility_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/deployment"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
)

// copiedFilesBinaryVariable names a build of release 0.4.0, the last one whose machines run nodes from copied files.
const copiedFilesBinaryVariable = "CERVANE_0_4_0_BINARY"

func TestRollingUpgradeOfSeparateMachines(t *testing.T) {
	previousBinary := requireBinary(t, previousBinaryVariable)
	t.Parallel()
	started := clustertest.NewDeployment(t)
	f := &upgradeFixture{t: t, executable: filepath.Join(t.TempDir(), "cervane")}
	// A symbolic link would not do, because a daemon resolves its own path.
	require.NoError(t, exec.Command("cp", previousBinary, f.executable).Run())
	started.Executable = f.executable
	arguments := []string{
		"cluster", "init", started.GetOperatorDirectory(), "--hosts", strings.Join(started.ListHosts("1 2 3"), ","),
		"--archive-hosts", started.GetHost("4"), "--spare-hosts", started.GetHost("5"),
	}
	for _, setting := range append(slices.Clone(releaseSettings), "operator_posts_add_members=true") {
		arguments = append(arguments, "--set", setting)
	}
	require.NoError(t, exec.Command(previousBinary, arguments...).Run())
	ctx, cancel := context.WithTimeout(t.Context(), 6*clustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, started.JoinAndBootstrap(ctx))
	f.Access = started.Access
	f.connectAndStartLoad()
	f.requireService("previous-")

	f.installBinary(requireValue(os.Executable())(t))
	f.restartNodes()
	f.requireService("restarted-")
	if err := f.FinishUpgrade(ctx); err == nil || !strings.Contains(err.Error(), started.GetHost("5")) {
		t.Fatalf("FinishUpgrade = %v, expected an error that names the spare's daemon", err)
	}
	f.restartDaemons(ctx, started)
	f.requireEqualDigests(machine.PreviousVersion)

	// The previous release must read the cluster state and the files that the new daemons have written.
	require.NoError(t, f.ChangeSettings(ctx, []string{"repair_delay=1h"}))
	require.NoError(t, f.MoveNode(ctx, config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}, started.GetHost("1"), func(error) {}))
	f.installBinary(previousBinary)
	f.restartDaemons(ctx, started)
	if output, err := exec.CommandContext(ctx, previousBinary, "cluster", "restart", "--cluster", started.GetOperatorDirectory()).CombinedOutput(); err != nil {
		t.Fatalf("the previous release's cluster restart = %v: %s", err, output)
	}
	f.requireService("returned-")

	f.installBinary(requireValue(os.Executable())(t))
	f.restartDaemons(ctx, started)
	f.requireEqualDigests(machine.PreviousVersion)
	require.NoError(t, f.FinishUpgrade(ctx))
	f.requireService("finished-")
	f.requireEqualDigests(machine.NewestVersion)
	f.requireRepair(ctx, started, started.GetHost("1"))
	f.requireCompleteHistory()
}

func TestMachinesWithCopiedFilesJoinAfterAStoppedUpgrade(t *testing.T) {
	previousBinary := requireBinary(t, copiedFilesBinaryVariable)
	t.Parallel()
	started := clustertest.NewDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), 4*clustertest.WaitTimeout)
	defer cancel()
	hosts := started.ListHosts("1 2 3")
	arguments := []string{"cluster", "init", started.GetOperatorDirectory(), "--hosts", strings.Join(hosts, ","), "--data-directory", t.TempDir()}
	for _, setting := range append(releaseSettings, "operator_posts_add_members=true") {
		arguments = append(arguments, "--set", setting)
	}
	require.NoError(t, exec.Command(previousBinary, arguments...).Run())
	f := &upgradeFixture{t: t, executable: filepath.Join(t.TempDir(), "cervane")}
	f.installBinary(previousBinary)
	// Each process stands for one systemd unit of that release.
	units := map[string][]*supervisor.Process{}
	stopUnits := func(host string) {
		for _, process := range units[host] {
			process.EndSupervision(true)
		}
	}
	startUnits := func(host string) {
		units[host] = nil
		for _, nodeFile := range requireValue(filepath.Glob(started.GetMachinePath(host, "etc", "nodes", "*", "node.toml")))(t) {
			process := supervisor.NewProcess([]string{f.executable, "node", "--config", nodeFile, "--supervised"},
				started.GetMachinePath(host, "machine.log"), func(error, string) {})
			units[host] = append(units[host], process)
			go process.SuperviseChild()
		}
	}
	for _, host := range hosts {
		require.NoError(t, os.CopyFS(started.GetMachinePath(host, "etc"), os.DirFS(filepath.Join(started.GetOperatorDirectory(), "hosts", host))))
		startUnits(host)
		t.Cleanup(func() { stopUnits(host) })
	}
	require.NoError(t, started.Open())
	f.Access = started.Access
	require.NoError(t, f.WaitUntilReady(ctx))
	f.connectAndStartLoad()
	f.requireService("previous-")
	f.stopLoad()
	waitUntilIdle(t, f.operator)
	for _, host := range hosts {
		stopUnits(host)
	}
	f.installBinary(requireValue(os.Executable())(t))
	for _, host := range hosts {
		startUnits(host)
	}
	require.NoError(t, f.FinishUpgrade(ctx))
	f.startLoad()

	for _, host := range hosts {
		if err := f.ChangeSettings(ctx, []string{"repair_delay=2s"}); err == nil || !strings.Contains(err.Error(), "still runs from copied files") {
			t.Fatalf("ChangeSettings = %v before %s has joined, expected a refusal", err, host)
		}
		stopUnits(host)
		require.NoError(t, errors.Join(started.JoinMachine(ctx, host), f.SynchronizeMachines(ctx)))
		f.requireService(host + "-")
	}
	require.NoError(t, os.RemoveAll(filepath.Join(started.GetOperatorDirectory(), "hosts")))
	require.NoError(t, errors.Join(started.JoinMachine(ctx, started.GetHost("4")), started.JoinMachine(ctx, started.GetHost("5"))))
	requireValue(f.AddNodes(ctx, cluster.Addition{
		Role: config.RoleArchive, Hosts: started.ListHosts("4"), StartTimeout: clustertest.WaitTimeout, NodeTimeout: clustertest.WaitTimeout,
		OnWritten: func([]config.Node) {}, OnRestarted: func(config.NodeID) {},
	}))(t)
	f.requireRepair(ctx, started, hosts[0])
	f.requireCompleteHistory()
}

// restartDaemons is "systemctl restart" on one machine at a time, which also restarts its nodes on the installed binary.
func (f *upgradeFixture) restartDaemons(ctx context.Context, started *deployment.Deployment) {
	for _, member := range f.Config.ListMachines() {
		started.ShutDownMachine(member.Host)
		require.NoError(f.t, errors.Join(started.StartMachine(member.Host), f.SynchronizeMachines(ctx), f.WaitUntilReady(ctx)))
	}
}

// requireRepair kills host, and requires that a spare takes over its nodes.
func (f *upgradeFixture) requireRepair(ctx context.Context, started *deployment.Deployment, host string) {
	require.NoError(f.t, f.ChangeSettings(ctx, []string{"repair_delay=2s"}))
	started.KillMachine(host)
	clustertest.WaitUntil(f.t, func() error {
		if f.RefreshConfig(ctx); len(f.Config.ListNodesOn(host)) > 0 {
			return fmt.Errorf("the nodes of %s have not been replaced", host)
		}
		return nil
	})
	f.requireService("repaired-")
}
