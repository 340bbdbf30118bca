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
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/transport"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

var firstArchiveID = config.NodeID{Role: config.RoleArchive, Member: 1}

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

func TestEveryGroupIsRebuiltAfterAStopOfTheCluster(t *testing.T) {
	t.Parallel()
	directory, overrides := t.TempDir(), []string{"ledger_count=2", "finder_count=0"}
	started := clustertest.StartInDirectory(t, directory, overrides...)
	requireAttached(t, started.Access)
	requireNextBalance(t, started.NewOperatorClient(), "first", 100)
	requireAttached(t, started.Access)
	started.Kill()
	for _, id := range started.Config.Settings.ListNodeIDs() {
		if id != firstArchiveID {
			require.NoError(t, os.RemoveAll(filepath.Dir(started.GetDataDirectory(id))))
			require.NoError(t, os.RemoveAll(started.GetRecordPath(id)))
		}
	}
	requireNextBalance(t, clustertest.StartInDirectory(t, directory, overrides...).NewOperatorClient(), "second", 200)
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
	// The archive is at site 1. The shard's leader is at another after this restart, and loses its link to site 1.
	release := started.StopProcess(config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}, false)
	running.waitForProgress()
	release()
	started.RequireReady()
	secondID, target := config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 2}, "site/3"
	if started.GetNodeStatuses(t.Context(), []config.NodeID{secondID})[secondID].GetLeader() {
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

func TestAcceptedLossContinuesFromTheArchivesCopy(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	startArchive := started.StopProcess(firstArchiveID, false)
	requireNextBalance(t, api, "lost", 200)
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
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	startArchive := started.StopProcess(firstArchiveID, false)
	requireNextBalance(t, api, "lost", 200)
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

func TestKnownIssueStaleArchiveIsNoticedWithoutAWitness(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	startArchive := started.StopProcess(firstArchiveID, false)
	requireNextBalance(t, api, "lost", 200)
	startWitnesses := killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool {
		return id.Role == config.RoleLedger || id == firstArchiveID
	}))
	startLedger := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(filepath.Dir(started.GetDataDirectory(id))))
	}
	removeVotingRecords(t, started, firstLedgerIDs)
	startArchive()
	startLedger()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	var failure error
	if started.WaitUntilReady(ctx, firstLedgerIDs...) == nil {
		failure = errors.New("the ledger serves without a confirmed deposit")
	}

	startWitnesses()
	clustertest.WaitUntil(t, func() error {
		if reason := started.GetNodeStatuses(t.Context(), firstLedgerIDs)[firstLedgerIDs[0]].GetNotReadyReason(); !strings.Contains(reason, "lost data") {
			return fmt.Errorf("not_ready_reason=%q, expected a loss once the witnesses answer", reason)
		}
		return nil
	})
	knownissue.ExpectFailure(t, "serves without a confirmed deposit", failure)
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
	ctx, cancel := context.WithTimeout(f.ctx, clustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, f.access.WaitUntilReady(ctx))
	if cursor, requestID, err := f.followDeposits(0, 2); err != nil || requestID != "second" || cursor != f.lostCursor {
		t.Errorf("the second deposit has request_id=%q, cursor=%d and error=%v, expected it at cursor=%d", requestID, cursor, err, f.lostCursor)
	}
}
