package cluster_test

import (
	"os"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node"
)

// removeVotingRecords has the effect of a reboot on replicas that are stopped.
func removeVotingRecords(t *testing.T, started *clustertest.Cluster, ids []config.NodeID) {
	for _, id := range ids {
		require.NoError(t, os.Remove(node.GetRecordPath(started.Config.ID, id, 0)))
	}
}

func TestTwoMembersRestartAsTheThirdFails(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	depositOnFirstLedger(t, api, "first")
	release := killNodes(started, firstLedgerIDs[:2])
	killNodes(started, firstLedgerIDs[2:])
	release()
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}
