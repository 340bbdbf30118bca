package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node"
	"github.com/cervane/cervane/internal/server/transport"
	"github.com/cervane/cervane/internal/server/witness"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
	"github.com/cervane/cervane/test/longtest"
)

var firstArchiveID = config.NodeID{Role: config.RoleArchive, Member: 1}

var firstShardIDs = []config.NodeID{
	{Role: config.RoleCoordinator, Group: 1, Member: 1}, {Role: config.RoleCoordinator, Group: 1, Member: 2},
	{Role: config.RoleCoordinator, Group: 1, Member: 3},
}

func requireAttached(t *testing.T, access *cluster.Access) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, access.WaitUntilAttached(ctx))
}

func destroyTarget(started *clustertest.Cluster, target string) {
	_, restart := started.InjectFault(fault.Fault{Action: fault.ActionDestroy, Target: target})
	restart()
}

func requireNextBalance(t *testing.T, api *client.Client, requestID string, expected int64) {
	t.Helper()
	if balance := depositOnFirstLedger(t, api, requestID).GetAccount().GetBalance(); balance != expected {
		t.Errorf("the balance after deposit %q is %d, expected %d", requestID, balance, expected)
	}
}

func TestDestroyedGroupsAreRebuiltUnderLoad(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0", "snapshot_bytes=20000")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	bystanderID := config.NodeID{Role: config.RoleLedger, Group: 3, Member: 1}
	getStartTimeMS := func() int64 {
		return started.GetNodeStatuses(t.Context(), []config.NodeID{bystanderID})[bystanderID].GetStartedAtMs()
	}
	startTimeMS := getStartTimeMS()
	for _, target := range []string{"ledger/1", "coordinator", "archive", "ledger/2", "ledger/2"} {
		destroyTarget(started, target)
		// The client keeps its token throughout.
		running.waitForProgress()
	}
	running.requireLedgersAgree(api)
	if actual := getStartTimeMS(); actual != startTimeMS || len(started.GetCrashes()) > 0 {
		t.Errorf("%s has started_at_ms=%d and the crashes are %v, expected %d and none", bystanderID, actual, started.GetCrashes(), startTimeMS)
	}
}

// listNodesExceptArchive returns the nodes of every role but the log archive.
func listNodesExceptArchive(started *clustertest.Cluster) []config.NodeID {
	return slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool { return id == firstArchiveID })
}

// destroyNodes kills ids, and removes their disks and their files in memory.
func destroyNodes(t *testing.T, started *clustertest.Cluster, ids []config.NodeID) (release func()) {
	t.Helper()
	release = killNodes(started, ids)
	for _, id := range ids {
		require.NoError(t, os.RemoveAll(filepath.Dir(started.GetDataDirectory(id))))
	}
	removeRebootedFiles(t, started, ids)
	return release
}

// removeRebootedFiles removes the voting records and the witness files in memory.
func removeRebootedFiles(t *testing.T, started *clustertest.Cluster, ids []config.NodeID) {
	t.Helper()
	for _, id := range ids {
		require.NoError(t, os.RemoveAll(started.GetRecordPath(id)))
		require.NoError(t, os.RemoveAll(node.GetRecordPath(witness.FileName+started.Config.ID, id, 0)))
	}
}

func acceptEveryLoss(t *testing.T, started *clustertest.Cluster) {
	t.Helper()
	for _, group := range []string{"ledger-1", "coordinator-1"} {
		if _, err := started.AcceptLoss(t.Context(), []string{group}, nil); !errors.Is(err, replica.ErrNoLoss) || group == "ledger-1" {
			require.NoError(t, err)
		}
	}
}

func TestRebuildAtDifferentSpeedsReportsNoLoss(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	release := destroyNodes(t, started, firstLedgerIDs)
	for _, id := range firstLedgerIDs[1:] {
		started.InjectFault(fault.Fault{Action: fault.ActionDiskSlow, Target: id.String(), ValueMS: 200})
	}
	release()
	clustertest.WaitUntil(t, func() error {
		reason := getNodeStatus(t, started.Access, firstLedgerIDs[0]).GetNotReadyReason()
		if strings.Contains(reason, "has lost data") {
			t.Fatalf("%s has not_ready_reason=%q, expected no loss", firstLedgerIDs[0], reason)
		}
		for _, id := range firstLedgerIDs {
			if getNodeStatus(t, started.Access, id).GetLeader() {
				return nil
			}
		}
		return errors.New("the ledger has no leader")
	})
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
}

func TestEveryGroupIsRebuiltWhileTheArchiveAndTheGatewayRun(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	destroyNodes(t, started, slices.DeleteFunc(listNodesExceptArchive(started), func(id config.NodeID) bool {
		return id.Role == config.RoleGateway
	}))()
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
}

func TestKnownIssueWholeCopyNeedsNoDecisionAfterTheLossOfAGateway(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	destroyNodes(t, started, append([]config.NodeID{{Role: config.RoleGateway, Member: 1}}, firstLedgerIDs...))()
	knownissue.ExpectFailure(t, "not every witness confirms its copy", waitForRebuildResult(t, started))
}

// waitForRebuildResult returns nil once the first ledger is ready, or its report of an unproven copy.
func waitForRebuildResult(t *testing.T, started *clustertest.Cluster) (failure error) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		replicaStatus := started.GetNodeStatuses(t.Context(), firstLedgerIDs)[firstLedgerIDs[0]]
		switch reason := replicaStatus.GetNotReadyReason(); {
		case strings.Contains(reason, "not every witness confirms its copy"):
			failure = errors.New(reason)
		case replicaStatus == nil || reason != "":
			return fmt.Errorf("%s has status=%v, expected it to be ready or to report a loss", firstLedgerIDs[0], replicaStatus)
		}
		return nil
	})
	return failure
}

// The survivors have the same state as in the test above.
func TestLossOfAGatewayHidesNoWriteOfItsPartition(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	startShard := killNodes(started, firstShardIDs)
	_, resumeArchive := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	requireNextBalance(t, api, "lost", 200)
	release := destroyNodes(t, started, append([]config.NodeID{{Role: config.RoleGateway, Member: 1}}, firstLedgerIDs...))
	startShard()
	resumeArchive()
	release()
	waitForDataLoss(t, started.Access, "not every witness confirms its copy")
}

// acceptUnprovenCopies is the operator's one command after a loss that has included a gateway.
func acceptUnprovenCopies(t *testing.T, access *cluster.Access) {
	t.Helper()
	var groupNames []string
	for _, group := range access.Config.Settings.ListGroups() {
		groupNames = append(groupNames, group.GetGroupName())
	}
	clustertest.WaitUntil(t, func() error {
		_, err := access.AcceptLoss(t.Context(), groupNames, nil)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if readinessErr := access.WaitUntilReady(ctx); readinessErr != nil {
			return errors.Join(err, readinessErr)
		}
		return nil
	})
}

func TestAcceptedLossKeepsEveryWriteIfOnlyTheAttachedArchiveSurvives(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	destroyNodes(t, started, listNodesExceptArchive(started))()
	waitForDataLoss(t, started.Access, "not every witness confirms its copy")
	acceptUnprovenCopies(t, started.Access)
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
}

func TestWitnessesConfirmTheCopyOfARestartedArchive(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	startLedger := destroyNodes(t, started, firstLedgerIDs)
	killNodes(started, started.Config.Settings.ListNodeIDs())()
	startLedger()
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
}

func TestUnprovenCopyNeedsAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	for _, action := range []fault.Action{fault.ActionKill, fault.ActionPause} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
			api := started.NewOperatorClient()
			requireNextBalance(t, api, "archived", 100)
			requireAttached(t, started.Access)
			_, resumeArchive := started.InjectFault(fault.Fault{Action: action, Target: "archive"})
			clustertest.WaitUntil(t, func() error { return checkDetachedAndLagging(t.Context(), api) })
			time.Sleep(2 * core.ArchiveLeaseDuration)
			requireNextBalance(t, api, "lost", 200)
			release := destroyNodes(t, started, listNodesExceptArchive(started))
			resumeArchive()
			release()
			waitForDataLoss(t, started.Access, "not every witness confirms its copy")
			killNodes(started, firstLedgerIDs)()
			waitForDataLoss(t, started.Access, "not every witness confirms its copy")
			acceptEveryLoss(t, started)
			started.RequireReady()
			// A paused archive may still read the second deposit from its socket.
			if action == fault.ActionKill {
				requireNextBalance(t, started.NewOperatorClient(), "after the acceptance", 200)
			}
			group := started.NewGroupClient(config.RoleLedger, 1)
			defer group.Close()
			if losses := group.GetStatus(t.Context())[0].AcceptedLosses; len(losses) != 1 || losses[0].StartMs == 0 {
				t.Errorf("accepted_losses=%v, expected one that starts at the end of the copy", losses)
			}
		})
	}
}

// rollBackAllButArchive reboots the other nodes with disks that lack the second of two deposits. The archive has both,
// and stays paused until resumeArchive. With restoresMemory, their voting records are as old as their disks.
func rollBackAllButArchive(t *testing.T, restoresMemory bool) (started *clustertest.Cluster, resumeArchive func()) {
	t.Helper()
	started = clustertest.Start(t, "ledger_count=1", "finder_count=0")
	ids, copies := listNodesExceptArchive(started), t.TempDir()
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	release, records := killNodes(started, ids), map[string][]byte{}
	for _, id := range ids {
		require.NoError(t, os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(filepath.Dir(started.GetDataDirectory(id)))))
		if restoresMemory && id.Role.IsReplicated() {
			record, err := os.ReadFile(started.GetRecordPath(id))
			require.NoError(t, err)
			records[started.GetRecordPath(id)] = record
		}
	}
	release()
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
	requireAttached(t, started.Access)
	time.Sleep(core.ArchiveLeaseDuration)
	release = destroyNodes(t, started, ids)
	for _, id := range ids {
		require.NoError(t, os.Rename(filepath.Join(copies, id.String()), filepath.Dir(started.GetDataDirectory(id))))
	}
	for path, record := range records {
		require.NoError(t, os.WriteFile(path, record, 0o600))
	}
	_, resumeArchive = started.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "archive"})
	release()
	return started, resumeArchive
}

func TestRebootedGroupWaitsForALateArchive(t *testing.T) {
	t.Parallel()
	started, resumeArchive := rollBackAllButArchive(t, false)
	waitForDataLoss(t, started.Access, "until its log archive answers")
	killNodes(started, firstLedgerIDs)()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if started.WaitUntilReady(ctx, firstLedgerIDs...) == nil {
		t.Error("the ledger serves its old log, expected it to wait for the archive")
	}
	resumeArchive()
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "third", 300)
}

func TestRebootedGroupsResumeAfterTheReplacementOfALostArchive(t *testing.T) {
	t.Parallel()
	longtest.AcquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.WaitTimeout)
	defer cancel()
	directory, network := t.TempDir(), reserveLoopbackNetwork(t)
	deployment := createDeployment(network + "1")
	deployment.DataDirectory, deployment.ArchiveHosts = t.TempDir(), []string{network + "2"}
	_, err := cluster.Initialize(directory, deployment, []string{"finder_count=0", "ledger_count=1", "replica_count=1", "gateway_count=1"})
	require.NoError(t, err)
	killReplicas, killArchive := startHost(t, directory, network+"1"), startHost(t, directory, network+"2")
	access, api := connectWhenReady(ctx, t, directory)
	requireNextBalance(t, api, "first", 100)
	killArchive()
	killReplicas()
	removeMemoryFiles(access.Config)
	require.NoError(t, os.RemoveAll(filepath.Join(deployment.DataDirectory, firstArchiveID.String())))
	startHost(t, directory, network+"1")
	clustertest.WaitUntil(t, func() error {
		reason := access.GetNodeStatuses(ctx, firstLedgerIDs[:1])[firstLedgerIDs[0]].GetNotReadyReason()
		if !strings.Contains(reason, "until its log archive answers") {
			return fmt.Errorf("%s has not_ready_reason=%q, expected it to await the archive", firstLedgerIDs[0], reason)
		}
		return nil
	})
	require.NoError(t, access.ReplaceNodes(ctx, []config.NodeID{firstArchiveID}, ""))
	startHost(t, directory, network+"2")
	require.NoError(t, access.WaitUntilReady(ctx))
	requireNextBalance(t, api, "second", 200)
}

func TestArchiveReplacesALogThatHasContinuedWithoutAClientsWrite(t *testing.T) {
	t.Parallel()
	for writeCount, expectedBalance := range map[int]int64{0: 300, 2: 400} {
		t.Run(fmt.Sprint("write_count=", writeCount), func(t *testing.T) {
			t.Parallel()
			started, resumeArchive := rollBackAllButArchive(t, true)
			ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
			defer cancel()
			require.NoError(t, started.WaitUntilReady(ctx, listNodesExceptArchive(started)...))
			for index := range writeCount {
				depositOnFirstLedger(t, started.NewOperatorClient(), fmt.Sprint("on the old log ", index))
			}
			resumeArchive()
			waitForLostCommit(t, started)
			acceptEveryLoss(t, started)
			started.RequireReady()
			requireNextBalance(t, started.NewOperatorClient(), "after the acceptance", expectedBalance)
		})
	}
}

// waitForLostCommit returns once every replica reports that its group has continued without a commit.
func waitForLostCommit(t *testing.T, started *clustertest.Cluster) {
	t.Helper()
	ids := slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool { return !id.Role.IsReplicated() })
	clustertest.WaitUntil(t, func() error {
		statuses := started.GetNodeStatuses(t.Context(), ids)
		for _, id := range ids {
			if reason := statuses[id].GetNotReadyReason(); !strings.Contains(reason, "lost data") {
				return fmt.Errorf("%s has not_ready_reason=%q, expected a loss", id, reason)
			}
		}
		return nil
	})
}

func TestRolledBackGroupIsRebuiltAndKeepsItsOldFiles(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api, copies := started.NewOperatorClient(), t.TempDir()
	requireNextBalance(t, api, "first", 100)
	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(started.GetDataDirectory(id))))
	}
	release()
	requireNextBalance(t, api, "second", 200)
	requireAttached(t, started.Access)
	release = killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(started.GetDataDirectory(id)))
		require.NoError(t, os.Rename(filepath.Join(copies, id.String()), started.GetDataDirectory(id)))
	}
	removeVotingRecords(t, started, firstLedgerIDs)
	release()
	requireNextBalance(t, api, "third", 300)
	quarantines, err := filepath.Glob(filepath.Join(filepath.Dir(started.ClusterFile), "nodes/ledger-1-*/data/replica/quarantine"))
	if err != nil || len(quarantines) == 0 {
		t.Errorf("quarantines=%v and err=%v, expected the old files of each rebuilt replica", quarantines, err)
	}
}

func TestSettlementContinuesWithoutTheArchive(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	for _, injected := range []fault.Fault{
		{Action: fault.ActionPause}, {Action: fault.ActionStop}, {Action: fault.ActionPartitionOutbound},
		{Action: fault.ActionDiskFull}, {Action: fault.ActionDiskSlow, ValueMS: 700},
	} {
		requireAttached(t, started.Access)
		injected.Target = "archive"
		_, end := started.InjectFault(injected)
		clustertest.WaitUntil(t, func() error { return checkDetachedAndLagging(t.Context(), api) })
		running.waitForProgress()
		end()
	}
	requireAttached(t, started.Access)
	running.requireNoFailure()
	running.requireLedgersAgree(api)
}

func TestGroupsStayAttachedWhileALinkToTheArchiveIsCut(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	// The archive is at site 2. The shard's leader is at another after this restart, and loses its link to site 2.
	release := started.StopProcess(config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 2}, false)
	running.waitForProgress()
	release()
	started.RequireReady()
	firstID, target := config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}, "site/2"
	if started.GetNodeStatuses(t.Context(), []config.NodeID{firstID})[firstID].GetLeader() {
		target = "site/1"
	}
	started.InjectFault(fault.Fault{Action: fault.ActionCutLink, Target: target})
	running.waitForProgress()
	requireAttached(t, started.Access)
	running.requireLedgersAgree(api)
}

func checkDetachedAndLagging(ctx context.Context, api *client.Client) error {
	described, err := api.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return err
	}
	for _, replica := range described.Shards[0].Replicas {
		if archive := replica.LogArchive; archive.GetName() == "archive-1" && !archive.Attached && archive.DetachmentReason != "" && archive.LagMs > 0 {
			return nil
		}
	}
	return fmt.Errorf("the shard has replicas=%v, expected a leader that is detached and ahead of archive-1", described.Shards[0].Replicas)
}

// depositWithoutArchive makes two deposits of 100, and stops the archive between them.
func depositWithoutArchive(t *testing.T) (*clustertest.Cluster, *client.Client, func()) {
	t.Helper()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	startArchive := started.StopProcess(firstArchiveID, false)
	requireNextBalance(t, api, "lost", 200)
	return started, api, startArchive
}

func TestAcceptedLossContinuesFromTheArchivesCopy(t *testing.T) {
	t.Parallel()
	started, api, startArchive := depositWithoutArchive(t)
	_, restart := started.InjectFault(fault.Fault{Action: fault.ActionWipe, Target: "ledger/1"})
	restart()

	waitForDataLoss(t, started.Access, "the log archive may hold the data")
	_, err := started.AcceptLoss(t.Context(), []string{"ledger-1"}, nil)
	requireErrorContaining(t, err, "the log archive may hold the data")
	startArchive()
	clustertest.WaitUntil(t, func() error { return checkLossBeyondArchive(t.Context(), started.Access) })
	_, err = started.AcceptLoss(t.Context(), []string{"ledger-1"}, nil)
	require.NoError(t, err)
	requireNextBalance(t, api, "after the acceptance", 200)

	destroyTarget(started, "ledger/1")
	requireNextBalance(t, api, "after the next rebuild", 300)
}

// checkLossBeyondArchive returns nil once each replica of ledger 1 has a log, and still reports a witnessed commit.
func checkLossBeyondArchive(ctx context.Context, access *cluster.Access) error {
	statuses := access.GetNodeStatuses(ctx, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		reason := statuses[id].GetNotReadyReason()
		if !strings.Contains(reason, "but the group has committed") || strings.Contains(reason, "log archive") {
			return fmt.Errorf("%s has not_ready_reason=%q, expected a loss that the archive cannot repair", id, reason)
		}
	}
	return nil
}

func TestStaleArchiveIsNoticedAtTheStartOfTheCluster(t *testing.T) {
	t.Parallel()
	started, _, startArchive := depositWithoutArchive(t)
	// Only the gateway keeps its disk, and no group serves it its settings.
	ids := started.Config.Settings.ListNodeIDs()
	release := killNodes(started, ids)
	for _, id := range ids {
		if id.Role.IsReplicated() {
			require.NoError(t, os.RemoveAll(filepath.Dir(started.GetDataDirectory(id))))
			require.NoError(t, os.RemoveAll(started.GetRecordPath(id)))
		}
	}
	killNodes(started, slices.DeleteFunc(slices.Clone(ids), func(id config.NodeID) bool { return id.Role != config.RoleCoordinator }))
	startArchive()
	release()
	waitForDataLoss(t, started.Access, "but the group has committed")
}

func TestAddedArchivesProtectEarlierWrites(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0", "archive_count=0", "snapshot_bytes=20000")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	// The second archive takes over ledger 2 and the shard.
	for _, target := range []string{"ledger/1", "ledger/2"} {
		_, err := started.AddNodes(t.Context(), cluster.Addition{
			Role: config.RoleArchive, StartTimeout: clustertest.WaitTimeout, NodeTimeout: time.Minute,
			OnWritten: func([]config.Node) {}, OnRestarted: func(id config.NodeID) { t.Errorf("%s has restarted", id) },
		})
		require.NoError(t, err)
		destroyTarget(started, target)
		running.waitForProgress()
		started.RequireReady()
	}
	running.requireLedgersAgree(api)
}

func TestOnlyAGroupsReplicasReadItsArchivedLog(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	requireAttached(t, started.Access)
	directory := filepath.Dir(started.ClusterFile)
	for _, testCase := range []struct {
		credentialsPath string
		serverID        config.NodeID
		expected        codes.Code
	}{
		{"nodes/ledger-1-1/credentials", firstArchiveID, codes.OK},
		{"nodes/gateway-1/credentials", firstArchiveID, codes.PermissionDenied},
		{"credentials", firstArchiveID, codes.PermissionDenied},
		{"nodes/ledger-2-1/credentials", firstLedgerIDs[0], codes.PermissionDenied},
		{"nodes/archive-1/credentials", firstLedgerIDs[0], codes.PermissionDenied},
	} {
		credentials, err := auth.LoadCredentials(filepath.Join(directory, testCase.credentialsPath))
		require.NoError(t, err)
		network := transport.NewNetwork(started.Config, credentials, nil)
		stream, err := pb.NewLogArchiveServiceClient(network.GetConnection(testCase.serverID)).FetchCopy(t.Context(), &pb.ArchivePosition{})
		require.NoError(t, err)
		if _, err := stream.Recv(); status.Code(err) != testCase.expected {
			t.Errorf("FetchCopy on %s with %s returned err=%v, expected code %s", testCase.serverID, testCase.credentialsPath, err, testCase.expected)
		}
		network.Close()
	}
}

func TestStaleArchiveIsNoticedWhileTheGroupsTimeStandsStill(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	started.ShiftLedgerTime(1, -25*time.Second)
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	startArchive := started.StopProcess(firstArchiveID, false)
	requireNextBalance(t, api, "lost", 200)
	startLedger := destroyNodes(t, started, firstLedgerIDs)
	startArchive()
	startLedger()
	clustertest.WaitUntil(t, func() error { return checkLossBeyondArchive(t.Context(), started.Access) })
}

func TestStaleArchiveIsNoticedWithoutAWitness(t *testing.T) {
	t.Parallel()
	started, _, startArchive := depositWithoutArchive(t)
	killNodes(started, slices.DeleteFunc(listNodesExceptArchive(started), func(id config.NodeID) bool { return id.Role == config.RoleLedger }))
	startLedger := destroyNodes(t, started, firstLedgerIDs)
	startArchive()
	startLedger()
	waitForDataLoss(t, started.Access, "not every witness confirms its copy")
}

func TestPartitionedArchiveIsNoticedWithoutAWitness(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	_, endPartition := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	requireNextBalance(t, api, "lost", 200)
	release := destroyNodes(t, started, listNodesExceptArchive(started))
	endPartition()
	release()
	waitForDataLoss(t, started.Access, "not every witness confirms its copy")
}

// rollBackGatewayAfterAPartition lets the ledger confirm a second deposit without its running archive and without
// stoppedIDs. It then destroys the other nodes, except that the gateway reboots with an earlier disk.
func rollBackGatewayAfterAPartition(t *testing.T, stoppedIDs []config.NodeID) *clustertest.Cluster {
	t.Helper()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	gatewayIDs := []config.NodeID{{Role: config.RoleGateway, Member: 1}}
	gatewayDirectory, oldDisk := filepath.Dir(started.GetDataDirectory(gatewayIDs[0])), t.TempDir()
	requireNextBalance(t, started.NewOperatorClient(), "archived", 100)
	// A gateway saves its witnessed commits each second.
	time.Sleep(2 * time.Second)
	release := killNodes(started, gatewayIDs)
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(gatewayDirectory)))
	release()
	started.RequireReady()
	requireAttached(t, started.Access)
	startStopped := killNodes(started, stoppedIDs)
	_, endPartition := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	requireNextBalance(t, started.NewOperatorClient(), "lost", 200)
	release = destroyNodes(t, started, slices.DeleteFunc(listNodesExceptArchive(started), func(id config.NodeID) bool {
		return slices.Contains(stoppedIDs, id)
	}))
	require.NoError(t, os.CopyFS(gatewayDirectory, os.DirFS(oldDisk)))
	endPartition()
	startStopped()
	release()
	return started
}

func TestPartitionedArchiveIsNoticedAfterARollbackOfTheGateways(t *testing.T) {
	t.Parallel()
	waitForDataLoss(t, rollBackGatewayAfterAPartition(t, nil).Access, "not every witness confirms its copy")
}

func TestKnownIssuePartitionFromEveryWitnessIsNoticedAfterARollbackOfTheGateways(t *testing.T) {
	t.Parallel()
	started := rollBackGatewayAfterAPartition(t, firstShardIDs)
	knownissue.ExpectFailure(t, "serves without a confirmed deposit", checkFencedOrComplete(t, started))
}

// checkFencedOrComplete returns an error if the cluster becomes ready without both of its confirmed deposits.
func checkFencedOrComplete(t *testing.T, started *clustertest.Cluster) error {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	if started.WaitUntilReady(ctx) == nil && depositOnFirstLedger(t, started.NewOperatorClient(), "next").GetAccount().GetBalance() != 300 {
		return errors.New("the ledger serves without a confirmed deposit")
	}
	return nil
}

// The finder renews its lease, so the shard logs requests while its leader hears the ledger's notices.
func TestShardsFollowersWitnessACommitThatOnlyTheirLeaderHasSeen(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=1")
	requireNextBalance(t, started.NewOperatorClient(), "archived", 100)
	requireAttached(t, started.Access)
	startGateway := killNodes(started, []config.NodeID{{Role: config.RoleGateway, Member: 1}})
	_, endPartition := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	time.Sleep(5 * core.ArchiveLeaseDuration)
	lostIDs := append([]config.NodeID{{Role: config.RoleFinder, Member: 1}}, firstLedgerIDs...)
	for id, status := range started.GetNodeStatuses(t.Context(), firstShardIDs) {
		if status.GetLeader() {
			lostIDs = append(lostIDs, id)
		}
	}
	release := destroyNodes(t, started, lostIDs)
	endPartition()
	startGateway()
	release()
	clustertest.WaitUntil(t, func() error { return checkLossBeyondArchive(t.Context(), started.Access) })
}

func TestRestartedGatewayConfirmsTheCopy(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	release := destroyNodes(t, started, slices.Concat(firstLedgerIDs, firstShardIDs))
	started.StopProcess(config.NodeID{Role: config.RoleGateway, Member: 1}, true)()
	release()
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
}

func TestRestartOfEveryProcessDuringARebuildNeedsNoDecision(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	// Each replica waits for the gateway before it installs the copy.
	startGateway := killNodes(started, []config.NodeID{{Role: config.RoleGateway, Member: 1}})
	destroyedIDs := slices.Concat(firstLedgerIDs, firstShardIDs)
	destroyNodes(t, started, destroyedIDs)()
	for _, id := range destroyedIDs {
		clustertest.WaitUntil(t, func() error {
			_, err := os.Stat(filepath.Join(started.GetDataDirectory(id), "replacement"))
			return err
		})
	}
	killNodes(started, append(destroyedIDs, firstArchiveID))()
	startGateway()
	require.NoError(t, waitForRebuildResult(t, started))
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
}

func TestKnownIssueRestartOfTheArchiveBeforeARebuildNeedsNoDecision(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	release := destroyNodes(t, started, slices.Concat(firstLedgerIDs, firstShardIDs))
	killNodes(started, []config.NodeID{firstArchiveID})()
	release()
	knownissue.ExpectFailure(t, "not every witness confirms its copy", waitForRebuildResult(t, started))
}

func TestGatewayThatReturnsLateConfirmsTheCopy(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	startGateway := killNodes(started, []config.NodeID{{Role: config.RoleGateway, Member: 1}})
	destroyNodes(t, started, firstLedgerIDs)()
	waitForDataLoss(t, started.Access, "not every witness confirms its copy")
	startGateway()
	started.RequireReady()
	requireNextBalance(t, started.NewOperatorClient(), "second", 200)
}

func TestSuccessorsOfEveryHostRebuildFromTheArchive(t *testing.T) {
	t.Parallel()
	f := createAwaitedHostFixture(t, true)
	var ids []config.NodeID
	for _, suffix := range []string{"1", "2", "3"} {
		ids = append(ids, f.listNodeIDs(suffix)...)
	}
	for _, id := range ids {
		require.NoError(t, os.RemoveAll(filepath.Join(f.dataDirectory, id.String())))
	}
	require.NoError(t, f.access.ReplaceNodes(f.ctx, ids, ""))
	for _, suffix := range []string{"1", "2", "3"} {
		f.startHost(suffix)
	}
	acceptUnprovenCopies(t, f.access)
	if cursor, requestID, err := f.followDeposits(0, 2); err != nil || requestID != "second" || cursor != f.lostCursor {
		t.Errorf("the second deposit has request_id=%q, cursor=%d and error=%v, expected it at cursor=%d", requestID, cursor, err, f.lostCursor)
	}
}

func TestKnownIssueWriteOfADetachedGroupSurvivesTheLossOfItsDisks(t *testing.T) {
	t.Parallel()
	started, api, startArchive := depositWithoutArchive(t)
	startLedger := destroyNodes(t, started, firstLedgerIDs)
	startArchive()
	startLedger()
	clustertest.WaitUntil(t, func() error { return checkLossBeyondArchive(t.Context(), started.Access) })
	_, err := started.AcceptLoss(t.Context(), []string{"ledger-1"}, nil)
	require.NoError(t, err)
	if balance := depositOnFirstLedger(t, api, "next").GetAccount().GetBalance(); balance != 300 {
		err = fmt.Errorf("balance=%d after three confirmed deposits, expected 300", balance)
	}
	knownissue.ExpectFailure(t, "balance=200", err)
}
