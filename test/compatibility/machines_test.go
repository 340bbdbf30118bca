package compatibility_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/config"
)

func TestMachinesOfThePreviousReleaseJoin(t *testing.T) {
	previousBinary := os.Getenv(previousBinaryVariable)
	if previousBinary == "" {
		t.Skipf("runs only with $%s", previousBinaryVariable)
	}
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
	for _, host := range hosts {
		directory := started.GetMachinePath(host, "etc")
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(started.GetOperatorDirectory(), "hosts", host))))
		for _, nodeFile := range requireValue(filepath.Glob(filepath.Join(directory, "nodes", "*", "node.toml")))(t) {
			process := supervisor.NewProcess([]string{f.executable, "node", "--config", nodeFile, "--supervised"},
				started.GetMachinePath(host, "machine.log"), func(error, string) {})
			units[host] = append(units[host], process)
			go process.SuperviseChild()
		}
		t.Cleanup(func() { stopUnits(host) })
	}
	require.NoError(t, started.Open())
	f.Access = started.Access
	require.NoError(t, f.WaitUntilReady(ctx))
	f.connectAndStartLoad()
	f.requireService("previous-")
	f.installBinary(requireValue(os.Executable())(t))
	f.restartNodes()
	require.NoError(t, f.FinishUpgrade(ctx))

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
	require.NoError(t, f.ChangeSettings(ctx, []string{"repair_delay=2s"}))
	started.KillMachine(hosts[0])
	clustertest.WaitUntil(t, func() error {
		if f.RefreshConfig(ctx); len(f.Config.ListNodesOn(hosts[0])) > 0 {
			return fmt.Errorf("the nodes of %s have not been replaced", hosts[0])
		}
		return nil
	})
	f.requireService("repaired-")
	f.requireCompleteHistory()
}
