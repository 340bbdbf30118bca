package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/deployment"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// moveUntilAssigned requests the move of node id, and returns when the source has given it up. The node cannot start on
// target until release is called. No command of the operator takes part meanwhile.
func moveUntilAssigned(t *testing.T, started *deployment.Deployment, id config.NodeID, target string) (release func()) {
	t.Helper()
	source, err := started.Config.GetNode(id)
	requireNoError(t, err)
	listener, err := net.Listen("tcp", net.JoinHostPort(target, strconv.Itoa(source.GetPort())))
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	// The command is interrupted at its first report.
	_ = started.MoveNode(ctx, id, target, func(error) { cancel() })
	cancel()
	clustertest.WaitUntil(t, func() error {
		state, err := machines.LoadState(started.GetMachinePath(source.GetHost(), "etc"))
		if err != nil || state.FindNode(id).GetHost() != target {
			return errors.Join(fmt.Errorf("%s is not assigned to %s", id, target), err)
		}
		return nil
	})
	return func() { requireNoError(t, listener.Close()) }
}

func TestMovedReplicaResumesWithoutAPeerThatHasJustCrashed(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "", "4", "ledger_count=1", "repair_delay=0s", "gateway_count=3")
	depositOnFirstLedger(t, api, "first")
	waitForMachine(t, started, "4", isSpare)
	release := moveUntilAssigned(t, started, firstLedgerIDs[0], started.GetHost("4"))
	started.KillMachine(started.GetHost("3"))
	release()
	started.RefreshConfig(t.Context())
	requireNoError(t, started.WaitUntilReady(newWaitContext(t), firstLedgerIDs[:2]...))
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestOnlyControllerPassesItsKeysToItsTarget(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1", "", "2", "ledger_count=1", "replica_count=1")
	waitForMachine(t, started, "2", isSpare)
	moveUntilAssigned(t, started, config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}, started.GetHost("2"))()
	requireFileCount(t, started.GetMachinePath(started.GetHost("2"), "etc", "credentials", "ca.key"), 1)
	requireFileCount(t, started.GetMachinePath(started.GetHost("1"), "etc", "credentials", "ca.key"), 0)
	started.RefreshConfig(t.Context())
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
}

// mockSystemState replaces systemctl for the processes that start later. Like the original, it fails unless state is "running".
func mockSystemState(t *testing.T, state string) {
	t.Helper()
	directory := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = is-system-running ] && echo %[1]s && [ %[1]s = running ]\n", state)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "systemctl"), []byte(script), 0o700))
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
}

func TestReplicaResumesWithEitherPeerAfterItsDaemonHasStopped(t *testing.T) {
	mockSystemState(t, "degraded")
	started, api := startDeployment(t, "1 2 3", "", "", "ledger_count=1", "gateway_count=3")
	depositOnFirstLedger(t, api, "first")
	started.KillMachine(started.GetHost("3"))
	waitForMachine(t, started, "3", func(machine *pb.MachineInfo) bool { return machine.SilentMs >= 3_000 })
	started.ShutDownMachine(started.GetHost("1"))
	requireNoError(t, started.StartMachine(started.GetHost("3")))
	requireNoError(t, started.WaitUntilReady(newWaitContext(t), firstLedgerIDs[1:]...))
	started.KillMachine(started.GetHost("2"))
	requireNoError(t, started.StartMachine(started.GetHost("1")))
	requireNoError(t, started.WaitUntilReady(newWaitContext(t), firstLedgerIDs[0], firstLedgerIDs[2]))
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestMachineRebootsAfterAShutdownWhileAnotherIsDown(t *testing.T) {
	mockSystemState(t, "stopping")
	started, api := startDeployment(t, "1 2 3", "", "", "ledger_count=1", "gateway_count=3")
	depositOnFirstLedger(t, api, "first")
	started.KillMachine(started.GetHost("3"))
	waitForMachine(t, started, "3", func(machine *pb.MachineInfo) bool { return machine.SilentMs >= 3_000 })
	rebootMachine := func(whileDown func()) {
		started.ShutDownMachine(started.GetHost("1"))
		removeMemoryFiles(&config.Cluster{ID: started.Config.ID, Nodes: started.Config.ListNodesOn(started.GetHost("1"))})
		whileDown()
		requireNoError(t, started.StartMachine(started.GetHost("1")))
	}
	dataDirectory, oldDisk := started.GetMachinePath(started.GetHost("1"), "data", firstLedgerIDs[0].String()), t.TempDir()
	rebootMachine(func() { requireNoError(t, os.CopyFS(oldDisk, os.DirFS(dataDirectory))) })
	requireNoError(t, started.WaitUntilReady(newWaitContext(t), firstLedgerIDs[:2]...))
	depositOnFirstLedger(t, api, "second")

	// The disk of the first shutdown has a sealed record too, which has been used.
	rebootMachine(func() {
		requireNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(oldDisk))))
	})
	clustertest.WaitUntil(t, func() error {
		reason := started.GetNodeStatuses(t.Context(), firstLedgerIDs[:1])[firstLedgerIDs[0]].GetNotReadyReason()
		if !strings.Contains(reason, "accept-loss --without ledger-1-3") {
			return fmt.Errorf("not_ready_reason=%q, expected one that awaits ledger-1-3", reason)
		}
		return nil
	})
	requireNoError(t, started.StartMachine(started.GetHost("3")))
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	if balance := depositOnFirstLedger(t, api, "third").GetAccount().GetBalance(); balance != 300 {
		t.Errorf("balance = %d, expected 300", balance)
	}
}

func TestGatewayThatStartsDuringAnOutageFollowsTheClusterFile(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1", "", "2 3", "ledger_count=1", "replica_count=1", "gateway_count=1", "archive_count=0")
	waitForMachine(t, started, "2", isSpare)
	waitForMachine(t, started, "3", isSpare)
	gatewayID := config.NodeID{Role: config.RoleGateway, Member: 1}
	requireNoError(t, started.MoveNode(newWaitContext(t), gatewayID, started.GetHost("3"), func(error) {}))
	// The gateway's machine misses the move of every group, and starts it before a controller answers.
	started.KillMachine(started.GetHost("3"))
	for _, replica := range started.Config.ListNodesOn(started.GetHost("1")) {
		requireNoError(t, started.MoveNode(newWaitContext(t), replica.ID, started.GetHost("2"), func(error) {}))
	}
	requireFileCount(t, started.GetMachinePath(started.GetHost("1"), "etc", "credentials", "ca.key"), 0)
	release := started.PauseDaemon(started.GetHost("2"))
	requireNoError(t, started.StartMachine(started.GetHost("3")))
	gateway, err := started.Config.GetNode(gatewayID)
	requireNoError(t, err)
	clustertest.WaitUntil(t, func() error {
		connection, err := net.DialTimeout("tcp", gateway.Address, time.Second)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	release()
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
}
