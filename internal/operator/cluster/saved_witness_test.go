package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

// With one ledger, no watermark covers the deposit.
func TestRollbackIsNoticedAfterARestartOfEveryWitness(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0", "archive_count=0")
	api, copies, nodeIDs := started.NewOperatorClient(), t.TempDir(), started.Config.Settings.ListNodeIDs()
	depositOnFirstLedger(t, api, "first")
	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(started.GetDataDirectory(id))))
	}
	release()
	depositOnFirstLedger(t, api, "second")

	releaseGateway := started.StopProcess(config.NodeID{Role: config.RoleGateway, Member: 1}, true)
	release = killNodes(started, nodeIDs)
	removeVotingRecords(t, started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(started.GetDataDirectory(id)))
		require.NoError(t, os.Rename(filepath.Join(copies, id.String()), started.GetDataDirectory(id)))
	}
	releaseGateway()
	release()
	clustertest.WaitUntil(t, func() error {
		statuses := started.GetNodeStatuses(t.Context(), firstLedgerIDs)
		for _, id := range firstLedgerIDs {
			if reason := statuses[id].GetNotReadyReason(); !strings.Contains(reason, "the group has lost data") {
				return fmt.Errorf("%s has not_ready_reason=%q, expected a loss", id, reason)
			}
		}
		return nil
	})

	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	_, err := group.AcceptDataLoss(t.Context())
	require.NoError(t, err)
	started.RequireReady()
	killNodes(started, nodeIDs)()
	started.RequireReady()
	if balance := depositOnFirstLedger(t, api, "third").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}
