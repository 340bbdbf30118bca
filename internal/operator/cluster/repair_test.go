package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/lab/deployment"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startDeployment runs real daemons, with a repair_delay of 2 s. The arguments are those of Deployment.Start.
func startDeployment(t *testing.T, hosts, archiveHosts, spareHosts string, overrides ...string) (*deployment.Deployment, *client.Client) {
	t.Helper()
	started := clustertest.NewDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	overrides = append([]string{"finder_count=0", "ledger_count=3", "repair_delay=2s"}, overrides...)
	requireNoError(t, started.Start(ctx, hosts, archiveHosts, spareHosts, overrides))
	_, api := connectWhenReady(ctx, t, started.GetOperatorDirectory())
	return started, api
}

func newWaitContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitForMachine returns when isExpected accepts the report on the machine with the given number.
func waitForMachine(t *testing.T, started *deployment.Deployment, name string, isExpected func(*pb.MachineInfo) bool) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		report, err := started.GetMachineReport(t.Context())
		if !slices.ContainsFunc(report.GetMachines(), func(machine *pb.MachineInfo) bool {
			return machine.Host == started.GetHost(name) && isExpected(machine)
		}) {
			return errors.Join(fmt.Errorf("machine %s is not as expected in %v", name, report.GetMachines()), err)
		}
		return nil
	})
}

func hasNoNodes(machine *pb.MachineInfo) bool { return machine.NodeCount == 0 }

func isSpare(machine *pb.MachineInfo) bool {
	return machine.Condition == pb.MachineCondition_MACHINE_CONDITION_SPARE
}

func isBlockedBy(reason string) func(*pb.MachineInfo) bool {
	return func(machine *pb.MachineInfo) bool { return strings.Contains(machine.BlockedReason, reason) }
}

// requireGeneration checks the highest generation of the nodes.
func requireGeneration(t *testing.T, started *deployment.Deployment, expected uint32) {
	t.Helper()
	started.RefreshConfig(t.Context())
	highest := slices.MaxFunc(started.Config.Nodes, func(left, right config.Node) int { return int(left.Generation) - int(right.Generation) })
	if highest.Generation != expected {
		t.Fatalf("%s has the highest generation=%d, expected %d", highest.ID, highest.Generation, expected)
	}
}

func requireFileCount(t *testing.T, pattern string, expected int) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if paths, _ := filepath.Glob(pattern); len(paths) != expected {
			return fmt.Errorf("%s matches %v, expected %d paths", pattern, paths, expected)
		}
		return nil
	})
}

func TestSpareReplacesADeadMachineUnderLoad(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1@a 2@b 3@c", "", "4@a 5@c")
	running := startLoad(t, api)
	requireFileCount(t, started.GetMachinePath("*", "etc", "credentials", "ca.key"), 2)
	requireFileCount(t, started.GetMachinePath("*", "etc", "nodes", "*", "credentials", "ca.key"), 0)
	requireFileCount(t, started.GetMachinePath(started.GetHost("4"), "etc", "credentials", "*"), 1)

	// Both controllers survive, and both act.
	started.KillMachine(started.GetHost("3"))
	waitForMachine(t, started, "3", hasNoNodes)
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	// One controller is left, and every quorum now includes a successor.
	nodeCount := len(started.Config.ListNodesOn(started.GetHost("1")))
	started.KillMachine(started.GetHost("1"))
	waitForMachine(t, started, "1", hasNoNodes)
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	requireGeneration(t, started, 1)

	requireNoError(t, started.StartMachine(started.GetHost("1")))
	waitForMachine(t, started, "1", isSpare)
	requireFileCount(t, started.GetMachinePath(started.GetHost("1"), "data", "retired", "*"), nodeCount)
	requireFileCount(t, started.GetMachinePath(started.GetHost("1"), "etc", "nodes", "*"), 0)
	requireFileCount(t, started.GetMachinePath(started.GetHost("1"), "etc", "credentials", "*"), 1)
	running.waitForProgress()
	running.requireLedgersAgree(api)
	clustertest.WaitUntil(t, func() error {
		listed, listErr := api.ListOperatorActions(t.Context(), &pb.ListOperatorActionsRequest{Kind: pb.ActionKind_ACTION_KIND_REPAIR})
		status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		if len(listed.GetActions()) < 2 || len(status.GetMachines().GetMachines()) != 5 {
			return errors.Join(fmt.Errorf("actions=%v and machines=%v, expected 2 repairs and 5 machines", listed, status.GetMachines()), listErr, err)
		}
		return nil
	})
}

func TestRepairNeedsASpareInTheSameSite(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1@a 2@b 3@c", "", "4@a 5@c", "ledger_count=1")
	started.KillMachine(started.ListHosts("3 5")...)
	waitForMachine(t, started, "3", isBlockedBy("no spare machine in site c"))
	requireGeneration(t, started, 0)

	requireNoError(t, started.JoinMachine(t.Context(), started.GetHost("6@c")))
	waitForMachine(t, started, "3", hasNoNodes)
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
}

func TestMachineWhoseNodesAnswerIsNotReplaced(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1 2 3", "", "4 5", "ledger_count=1")
	defer started.PauseDaemon(started.GetHost("3"))()
	// The spare's silence measures the controllers' passes.
	started.KillMachine(started.GetHost("5"))
	waitForMachine(t, started, "5", func(machine *pb.MachineInfo) bool { return machine.SilentMs > 10_000 })
	requireGeneration(t, started, 0)
}

func TestRepairLeavesAReplicaThatItsGroupAwaits(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "", "4", "ledger_count=1", "archive_count=0")
	depositOnFirstLedger(t, api, "first")
	// Two machines reboot, and the third stays down.
	started.KillMachine(started.ListHosts("1 2 3")...)
	removeMemoryFiles(started.Config)
	requireNoError(t, errors.Join(started.StartMachine(started.GetHost("1")), started.StartMachine(started.GetHost("2"))))
	waitForMachine(t, started, "3", isBlockedBy("fenced until members [3] answer"))
	for _, id := range firstLedgerIDs {
		if node, _ := started.Config.GetNode(id); node.Generation != 0 {
			t.Fatalf("%s has generation=%d, expected 0", id, node.Generation)
		}
	}

	clustertest.WaitUntil(t, func() error { return dropResult(started.AcceptLoss(t.Context(), nil, started.ListHosts("3"))) })
	waitForMachine(t, started, "3", hasNoNodes)
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestSuccessorThatHasServedCatchesUpWithAnEmptyDiskAfterAPowerCut(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "1", "4", "ledger_count=1")
	started.KillMachine(started.GetHost("3"))
	waitForMachine(t, started, "3", hasNoNodes)
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	depositOnFirstLedger(t, api, "first")
	requireFileCount(t, started.GetMachinePath(started.GetHost("4"), "etc", "nodes", "*", "served"), 2)
	hosts := started.ListHosts("1 2 4")
	started.KillMachine(hosts...)
	removeMemoryFiles(started.Config)
	requireNoError(t, os.RemoveAll(started.GetMachinePath(started.GetHost("4"), "data")))
	for _, host := range hosts {
		requireNoError(t, started.StartMachine(host))
	}
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestReplacedLogArchiveContinuesTheBackup(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "4", "5", "ledger_count=1")
	source := enableBackup(t, started.Access, objectstore.Location{Address: t.TempDir()})
	waitForCut(t, started.Access)
	started.KillMachine(started.GetHost("4"))
	depositOnFirstLedger(t, api, "first")
	waitForMachine(t, started, "4", hasNoNodes)
	requireNoError(t, started.WaitUntilAttached(newWaitContext(t)))
	waitForCut(t, started.Access)

	// Each machine has joined with a data directory of its own.
	restoredDirectory := t.TempDir()
	restoreState(t, openBackup(t, source), time.Time{}, restoredDirectory, cluster.Deployment{Hosts: started.ListHosts("1 2 3")})
	if state, err := machines.LoadState(restoredDirectory); err != nil || state.DataDirectory != cluster.DefaultDataDirectory {
		t.Errorf("state = %v, %v; expected data_directory=%s", state, err, cluster.DefaultDataDirectory)
	}
}

func TestOperatorsDirectoryWithoutTheBackupsKeyCreatesNoOther(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1 2 3", "4", "", "ledger_count=1")
	source := enableBackup(t, started.Access, objectstore.Location{Address: t.TempDir()})
	requireNoError(t, os.Remove(source.KeyFile))
	settings := config.Backup{Location: objectstore.Location{Address: t.TempDir()}, Interval: time.Second, Retention: time.Hour}
	requireErrorContaining(t, recovery.EnableBackup(t.Context(), started.Access, settings), "copy it from the operator's directory")
}

func TestDrainMovesNodesWithTheirData(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1@a 2@b 3@c", "", "", "repair_delay=0s")
	running, source := startLoad(t, api), started.GetHost("1")
	requireErrorContaining(t, dropResult(started.SetDrained(t.Context(), source, true)), "add a spare machine to site a")
	requireNoError(t, started.JoinMachine(t.Context(), started.GetHost("4@a")))
	waitForMachine(t, started, "4", isSpare)

	// No replica stops while its group lacks another.
	started.KillMachine(started.GetHost("3"))
	requireNoError(t, dropResult(started.SetDrained(t.Context(), source, true)))
	waitForMachine(t, started, "1", isBlockedBy("-3 is not ready"))
	requireFileCount(t, started.GetMachinePath(started.GetHost("4"), "data", "incoming", "*", "replica"), 4)
	running.waitForProgress()
	requireGeneration(t, started, 0)

	// Only a copy of the directory has this file.
	requireNoError(t, os.WriteFile(started.GetMachinePath(source, "data", "ledger-1-1", "copied"), nil, 0o600))
	requireNoError(t, started.StartMachine(started.GetHost("3")))
	requireNoError(t, started.WaitUntilDrained(newWaitContext(t), source, func(error) {}))
	requireFileCount(t, started.GetMachinePath(started.GetHost("4"), "data", "ledger-1-1", "copied"), 1)
	requireFileCount(t, started.GetMachinePath(started.GetHost("4"), "data", "incoming", "*"), 0)
	requireNoError(t, started.RemoveMachines(t.Context(), []string{source}, false))
	requireFileCount(t, started.GetMachinePath(source, "etc", "credentials", "*"), 1)

	requireNoError(t, started.MoveNode(newWaitContext(t), firstLedgerIDs[1], started.GetHost("2"), func(error) {}))
	requireErrorContaining(t, started.MoveNode(t.Context(), firstLedgerIDs[1], started.GetHost("3"), func(error) {}), "a replica of the same group")
	started.KillMachine(started.GetHost("3"))
	running.waitForProgress()
	running.requireLedgersAgree(api)
}

func TestMachinesFollowRotationsAndSettings(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "", "4", "repair_delay=0s")
	running := startLoad(t, api)
	started.KillMachine(started.GetHost("4"))
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false))
	requireErrorContaining(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false), started.GetHost("4")+" does not answer")
	requireNoError(t, started.StartMachine(started.GetHost("4")))
	for _, step := range []cluster.AuthorityStep{cluster.AuthoritySwitch, cluster.AuthorityRemove} {
		clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
		requireNoError(t, started.RotateCredentials(t.Context(), step, false))
	}
	requireNoError(t, started.ChangeSettings(t.Context(), []string{"lock_timeout=5s", "repair_delay=1s"}))
	requireNoError(t, started.StoreSettings(newWaitContext(t)))
	running.waitForProgress()
	running.requireLedgersAgree(api)

	// The controllers sign with the new authority, and pass on the new token key.
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityKeep, true))
	started.KillMachine(started.GetHost("1"))
	waitForMachine(t, started, "1", hasNoNodes)
	access, api := connectWhenReady(newWaitContext(t), t, started.GetOperatorDirectory())
	started.KillMachine(started.GetHost("2"))
	depositOnFirstLedger(t, api, "rotated")
	if timeout := access.Config.Settings.LockTimeout; timeout != 5*time.Second {
		t.Errorf("lock_timeout=%s, expected 5s", timeout)
	}
}

func TestClusterStateSurvivesTheLossOfEveryVoter(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "4", "", "ledger_count=1")
	depositOnFirstLedger(t, api, "first")
	lostHosts := started.ListHosts("1 2 3")
	requireErrorContaining(t, started.RemoveMachines(t.Context(), lostHosts, true), "still answers")
	started.KillMachine(lostHosts...)
	removeMemoryFiles(started.Config)
	requireErrorContaining(t, started.JoinMachine(t.Context(), started.GetHost("5")), "machine remove --force")
	requireErrorContaining(t, started.RemoveMachines(t.Context(), lostHosts[:1], true), "nothing was removed")
	requireNoError(t, started.RemoveMachines(t.Context(), lostHosts, true))
	for index, host := range started.ListHosts("5 6 7") {
		ids, err := started.ResolveNodes(lostHosts[index : index+1])
		requireNoError(t, errors.Join(err, started.ReplaceNodes(t.Context(), ids, host), started.JoinMachine(t.Context(), host)))
	}
	requireNoError(t, started.SynchronizeMachines(newWaitContext(t)))
	acceptUnprovenCopies(t, started.Access)
	_, api = connectWhenReady(newWaitContext(t), t, started.GetOperatorDirectory())

	// A majority of the old voters returns, with the authority's key.
	for _, host := range lostHosts[:2] {
		requireNoError(t, started.StartMachine(host))
	}
	for _, host := range lostHosts[:2] {
		requireFileCount(t, started.GetMachinePath(host, "etc", "nodes", "*"), 0)
		requireFileCount(t, started.GetMachinePath(host, "etc", "credentials", "*"), 1)
	}
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestMachinesRenewExpiredCertificates(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "", "", "ledger_count=1")
	hosts, directory := started.ListHosts("1 2 3"), started.GetOperatorDirectory()
	restartMachines := func(change func()) {
		started.KillMachine(hosts...)
		change()
		for _, host := range hosts {
			requireNoError(t, started.StartMachine(host))
		}
	}
	restartMachines(func() {
		setCertificateExpiry(t, directory, "../*/etc/nodes/*/credentials/identity.pem", time.Now().Add(-time.Minute))
	})
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	depositOnFirstLedger(t, api, "first")

	// The machines trust only the expired authority until they have its successor.
	restartMachines(func() {
		setAuthorityExpiry(t, directory, time.Now().Add(-time.Minute))
		for _, path := range append(hosts, "operator") {
			stateDirectory := started.GetMachinePath(path, "etc")
			if path == "operator" {
				stateDirectory = directory
			}
			state, err := machines.LoadState(stateDirectory)
			requireNoError(t, errors.Join(err, state.PublishCredentials(started.GetCredentialsDirectory())))
			requireNoError(t, machines.WriteMessage(filepath.Join(stateDirectory, machines.StateFileName), state.ClusterState))
		}
	})
	if isReplaced, err := cluster.ReplaceExpiredAuthority(directory); err != nil || !isReplaced {
		t.Fatalf("ReplaceExpiredAuthority = %t, %v; expected true", isReplaced, err)
	}
	access, err := cluster.Open(directory)
	requireNoError(t, err)
	defer access.Close()
	clustertest.WaitUntil(t, func() error { return access.RotateCredentials(t.Context(), cluster.AuthorityKeep, false) })
	requireNoError(t, access.WaitUntilReady(newWaitContext(t)))
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestGroupResumesAfterARebootDuringARepair(t *testing.T) {
	t.Parallel()
	forEachStalledRepair(t, func(t *testing.T, started *deployment.Deployment, _ []config.NodeID) {
		requireNoError(t, started.StartMachine(started.GetHost("1")))
	})
}

// The steps are those of docs/guides/recovery.md for a successor that no controller withdraws.
func TestRetiredDataResumesAGroupWhoseSuccessorHasNotCaughtUp(t *testing.T) {
	t.Parallel()
	forEachStalledRepair(t, func(t *testing.T, started *deployment.Deployment, ids []config.NodeID) {
		lost, successor := started.GetHost("1"), started.GetHost("4")
		started.KillMachine(successor)
		clustertest.WaitUntil(t, func() error {
			if statuses := started.GetNodeStatuses(t.Context(), ids); len(statuses) > 0 {
				return fmt.Errorf("%d successors still run", len(statuses))
			}
			return nil
		})
		requireNoError(t, started.StartMachine(lost))
		for _, id := range slices.DeleteFunc(ids, func(id config.NodeID) bool { return !id.Role.IsReplicated() }) {
			var retired []string
			clustertest.WaitUntil(t, func() error {
				if retired, _ = filepath.Glob(started.GetMachinePath(lost, "data", "retired", id.String()+"-*")); len(retired) != 1 {
					return fmt.Errorf("node=%s has retired_directories=%q, expected one", id, retired)
				}
				return nil
			})
			target := started.GetMachinePath(successor, "data", id.String())
			requireNoError(t, errors.Join(os.RemoveAll(target), os.Rename(retired[0], target), os.Remove(filepath.Join(target, machines.GenerationFileName))))
		}
		requireNoError(t, started.StartMachine(successor))
	})
}

// resumeStalledRepair gets the IDs of the nodes that machine 4 has taken over from machine 1, which is stopped.
type resumeStalledRepair func(t *testing.T, started *deployment.Deployment, ids []config.NodeID)

func forEachStalledRepair(t *testing.T, resume resumeStalledRepair) {
	t.Run("without a log archive", func(t *testing.T) { rebootDuringRepair(t, "", 0, resume) })
	t.Run("successor loads the archive's copy", func(t *testing.T) { rebootDuringRepair(t, "5", 1, resume) })
}

// rebootDuringRepair replaces machine 1 with machine 4, and reboots machine 2 before the successors start. After resume, it
// requires that ledger 1 has lost nothing.
func rebootDuringRepair(t *testing.T, archiveHosts string, archiveCount int, resume resumeStalledRepair) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", archiveHosts, "",
		"ledger_count=1", fmt.Sprint("archive_count=", archiveCount), "gateway_count=3", "repair_delay=0s")
	depositOnFirstLedger(t, api, "first")
	lost, rebooted, successor := started.GetHost("1"), started.GetHost("2"), started.GetHost("4")
	started.KillMachine(lost)
	ids := listHostNodeIDs(started.Config, lost)
	clustertest.WaitUntil(t, func() error { return started.ReplaceNodes(t.Context(), ids, successor) })
	started.KillMachine(rebooted)
	for _, node := range started.Config.ListNodesOn(rebooted) {
		removeMemoryFiles(&config.Cluster{ID: started.Config.ID, Nodes: []config.Node{node}})
	}
	requireNoError(t, started.StartMachine(rebooted))
	clustertest.WaitUntil(t, func() error { return started.JoinMachine(t.Context(), successor) })
	clustertest.WaitUntil(t, func() error {
		statuses := started.GetNodeStatuses(t.Context(), firstLedgerIDs)
		if reason := statuses[firstLedgerIDs[1]].GetNotReadyReason(); !strings.Contains(reason, "predecessors") {
			return fmt.Errorf("not_ready_reason=%q, expected one that names the predecessors", reason)
		}
		if archiveCount > 0 && statuses[firstLedgerIDs[0]].GetCommitIndex() == 0 {
			return errors.New("the successor has commit_index=0, expected the archive's copy")
		}
		return nil
	})

	resume(t, started, ids)
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
	if losses := started.GetNodeStatuses(t.Context(), firstLedgerIDs)[firstLedgerIDs[0]].GetAcceptedLosses(); len(losses) > 0 {
		t.Errorf("accepted_losses=%v, expected none", losses)
	}
}

func TestRepairReplacesAReplicaOfAGroupThatIsBeingAdded(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1 2 3", "5", "4", "ledger_count=1")
	addition := newAddition(config.RoleLedger)
	addition.Hosts, addition.StartTimeout = started.ListHosts("1 2 3"), time.Second
	addition.OnWritten = func([]config.Node) { started.KillMachine(started.GetHost("3")) }
	requireErrorContaining(t, dropResult(started.AddNodes(t.Context(), addition)), "complete the addition")
	waitForMachine(t, started, "3", hasNoNodes)
	requireNoError(t, started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}))
	requireSecondLedger(t, started)
}

func TestAdditionOutlastsTheLossOfAMachine(t *testing.T) {
	t.Parallel()
	for name, diesBeforeTheStart := range map[string]bool{"before the group starts": true, "during the restarts": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			started, _ := startDeployment(t, "1 2 3", "5", "4", "ledger_count=1")
			addition := newAddition(config.RoleLedger)
			addition.Hosts = started.ListHosts("1 2 3")
			if diesBeforeTheStart {
				addition.OnWritten = func([]config.Node) { started.KillMachine(started.GetHost("3")) }
			} else {
				addition.OnRestarted = func(config.NodeID) { started.KillMachine(started.GetHost("3")) }
			}
			requireNoError(t, dropResult(started.AddNodes(t.Context(), addition)))
			requireGeneration(t, started, 1)
			requireSecondLedger(t, started)
		})
	}
}

func TestRestartsOfAnAdditionWaitForTheRepairDelay(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1 2 3", "5", "", "ledger_count=1", "repair_delay=10m")
	addition := newAddition(config.RoleLedger)
	addition.Hosts, addition.NodeTimeout = started.ListHosts("1 2 3"), 30*time.Second
	var outage sync.WaitGroup
	defer outage.Wait()
	startOutage := sync.OnceFunc(func() {
		started.KillMachine(started.GetHost("3"))
		outage.Go(func() {
			time.Sleep(addition.NodeTimeout + 10*time.Second)
			if err := started.StartMachine(started.GetHost("3")); err != nil {
				t.Error(err)
			}
		})
	})
	addition.OnRestarted = func(config.NodeID) { startOutage() }
	requireNoError(t, dropResult(started.AddNodes(t.Context(), addition)))
	requireSecondLedger(t, started)
}

func requireSecondLedger(t *testing.T, started *deployment.Deployment) {
	t.Helper()
	_, api := connectWhenReady(newWaitContext(t), t, started.GetOperatorDirectory())
	requireNoError(t, dropResult(api.Deposit(t.Context(), &pb.FundsRequest{Ledger: 2, Participant: "alice", Amount: 1, RequestId: "added"})))
}
