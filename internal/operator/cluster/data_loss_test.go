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

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

var firstLedgerIDs = []config.NodeID{
	{Role: config.RoleLedger, Group: 1, Member: 1},
	{Role: config.RoleLedger, Group: 1, Member: 2},
	{Role: config.RoleLedger, Group: 1, Member: 3},
}

// depositOnFirstLedger retries until the deposit is confirmed, and returns its result.
func depositOnFirstLedger(t *testing.T, api *client.Client, requestID string) (response *pb.WriteResult) {
	t.Helper()
	clustertest.WaitUntil(t, func() (err error) {
		response, err = api.Deposit(t.Context(),
			&pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: 100, RequestId: requestID})
		return err
	})
	return response
}

// waitForDataLoss returns when every member of ledger 1 reports a loss whose description contains expected.
func waitForDataLoss(t *testing.T, access *cluster.Access, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		statuses := access.GetNodeStatuses(t.Context(), firstLedgerIDs)
		for _, id := range firstLedgerIDs {
			switch status := statuses[id]; {
			case status != nil && status.NotReadyReason == "":
				t.Fatalf("%s is ready, expected it to report a loss", id)
			case !strings.Contains(status.GetNotReadyReason(), expected):
				return fmt.Errorf("%s has not_ready_reason=%q, expected %q", id, status.GetNotReadyReason(), expected)
			}
		}
		return nil
	})
}

func TestWipedGroupStartsAgainOnlyWhenTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0", "archive_count=0")
	api := started.NewOperatorClient()
	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	depositOnFirstLedger(t, api, "first")
	_, err := group.AcceptDataLoss(t.Context())
	requireErrorContaining(t, err, "ledger-1: no replica reports a loss")

	// No process is left that remembers the group.
	release := killNodes(started, started.Config.Settings.ListNodeIDs())
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(filepath.Dir(started.GetDataDirectory(id))))
	}
	removeVotingRecords(t, started, firstLedgerIDs)
	release()
	waitForDataLoss(t, started.Access, "3 of 3 members have no log")

	clustertest.WaitUntil(t, func() error {
		_, err := group.AcceptDataLoss(t.Context())
		return err
	})
	started.RequireReady()
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 100 {
		t.Errorf("balance = %d, expected 100", balance)
	}
}

// waitForWatermark returns when every member of ledger 2 has committed that ledger 1 has passed timeMS.
func waitForWatermark(t *testing.T, started *clustertest.Cluster, api *client.Client, timeMS int64) {
	t.Helper()
	var cursor uint64
	clustertest.WaitUntil(t, func() error {
		response, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		if err != nil {
			return err
		}
		status := response.Ledgers[1].GetStatus()
		if cursor = status.GetCursor(); status.GetWatermarksMs()[1] < timeMS {
			return fmt.Errorf("watermarks_ms = %v, expected at least %d for ledger 1", status.GetWatermarksMs(), timeMS)
		}
		return nil
	})
	// The commit index reaches a disk with a later entry.
	group := started.NewGroupClient(config.RoleLedger, 2)
	defer group.Close()
	clustertest.WaitUntil(t, func() error {
		if slices.ContainsFunc(group.GetStatus(t.Context()), func(member *pb.MemberStatus) bool {
			return member.AppliedIndex < cursor+3
		}) {
			return errors.New("a member of ledger 2 is behind")
		}
		return nil
	})
}

func TestRollbackOfEveryMemberIsNoticed(t *testing.T) {
	t.Parallel()
	const noWitness = config.RoleAdmin
	for name, witnessRole := range map[string]config.Role{
		"by a gateway": config.RoleGateway, "by another ledger": config.RoleLedger, "by its records": noWitness,
	} {
		t.Run(name, func(t *testing.T) {
			started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "archive_count=0")
			api, copies := started.NewOperatorClient(), t.TempDir()
			depositOnFirstLedger(t, api, "first")
			copyFirstLedgerData(t, started, copies)
			waitForWatermark(t, started, api, depositOnFirstLedger(t, api, "second").GetTimeMs())

			killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool {
				return id.Role == witnessRole || slices.Contains(firstLedgerIDs, id)
			}))
			release := killNodes(started, firstLedgerIDs)
			for _, id := range firstLedgerIDs {
				directory := started.GetDataDirectory(id)
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, os.Rename(filepath.Join(copies, id.String()), directory))
			}
			if witnessRole != noWitness {
				removeVotingRecords(t, started, firstLedgerIDs)
			}
			release()
			waitForDataLoss(t, started.Access, "but the group has committed")

			// The members keep the evidence when no witness is left.
			killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool {
				return slices.Contains(firstLedgerIDs, id)
			}))
			release = killNodes(started, firstLedgerIDs)
			if witnessRole != noWitness {
				removeVotingRecords(t, started, firstLedgerIDs)
			}
			release()
			waitForDataLoss(t, started.Access, "but the group has committed")
		})
	}
}

// A controller moves a stalled successor back to the predecessor of each recorded replacement.
func TestReplacementOfANodeOnARunningMachineCannotBeWithdrawn(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	network := reserveLoopbackNetwork(t)
	directory, deployment := t.TempDir(), createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory = t.TempDir()
	_, err := cluster.Initialize(directory, deployment, []string{"finder_count=0", "ledger_count=1"})
	require.NoError(t, err)
	startHost(t, directory, network+"1")
	startHost(t, directory, network+"2")
	killThirdHostsNodes := startHost(t, directory, network+"3")
	ctx := newWaitContext(t)
	access, _ := connectWhenReady(ctx, t, directory)

	killThirdHostsNodes()
	require.NoError(t, access.ReplaceNodes(ctx, firstLedgerIDs[2:], network+"4"))
	state, err := machines.LoadState(directory)
	require.NoError(t, err)
	if node := state.FindNode(firstLedgerIDs[2]); node.Generation != 1 || state.GetReplacement(*node) != nil {
		t.Errorf("generation=%d and replacement={%v}, expected 1 and none", node.Generation, state.GetReplacement(*node))
	}
}

func TestPeerWithAnOldClusterFileJoinsTheSuccessor(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	network := reserveLoopbackNetwork(t)
	directory, deployment := t.TempDir(), createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory = t.TempDir()
	_, err := cluster.Initialize(directory, deployment, []string{"finder_count=0", "ledger_count=1"})
	require.NoError(t, err)
	killFirstHost := startHost(t, directory, network+"1")
	killSecondHost := startHost(t, directory, network+"2")
	killThirdHost := startHost(t, directory, network+"3")
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	access, _ := connectWhenReady(ctx, t, directory)
	oldDirectory := copyNodeFiles(t, directory, network+"2")

	killSecondHost()
	killThirdHost()
	require.NoError(t, errors.Join(access.ReplaceNodes(ctx, firstLedgerIDs[2:], network+"4"),
		os.RemoveAll(filepath.Join(deployment.DataDirectory, firstLedgerIDs[2].String()))))
	// The archive was on one of those hosts, and no loss is accepted while it is silent.
	require.NoError(t, errors.Join(access.ReplaceNodes(ctx, []config.NodeID{firstArchiveID}, network+"4"),
		os.RemoveAll(filepath.Join(deployment.DataDirectory, firstArchiveID.String()))))
	startHost(t, directory, network+"4")
	clustertest.WaitUntil(t, func() error {
		return dropResult(access.AcceptLoss(ctx, []string{"ledger-1"}, []string{network + "2"}))
	})
	require.NoError(t, access.WaitUntilReady(ctx, firstLedgerIDs[0], firstLedgerIDs[2]))

	startHost(t, oldDirectory, network+"2")
	readyCtx, cancelReady := context.WithTimeout(ctx, 30*time.Second)
	defer cancelReady()
	require.NoError(t, access.WaitUntilReady(readyCtx, firstLedgerIDs...))
	group := access.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	killFirstHost()
	_, err = group.QueryLinearizable(ctx,
		pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}}))
	require.NoError(t, err)
}

// copyFirstLedgerData stops the replicas of ledger 1 while it copies each one's data to a subdirectory of directory.
func copyFirstLedgerData(t *testing.T, started *clustertest.Cluster, directory string) {
	t.Helper()
	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.CopyFS(filepath.Join(directory, id.String()), os.DirFS(started.GetDataDirectory(id))))
	}
	release()
}
