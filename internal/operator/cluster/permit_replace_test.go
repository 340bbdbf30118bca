package cluster_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestMachineThatNeverStartsCanBeReplaced(t *testing.T) {
	t.Parallel()
	network := drawLoopbackNetwork(t)
	directory, deployment := t.TempDir(), createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory = t.TempDir()
	_, err := cluster.Initialize(directory, deployment, []string{"finder_count=0", "ledger_count=1"})
	require.NoError(t, err)
	startHost(t, directory, network+"1")
	startHost(t, directory, network+"2")
	access, err := cluster.Open(directory)
	require.NoError(t, err)
	defer access.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	clustertest.WaitUntil(t, func() error {
		if count := len(access.GetNodeStatuses(ctx, firstLedgerIDs)); count != 2 {
			return fmt.Errorf("%d members answer, expected 2", count)
		}
		return nil
	})
	require.NoError(t, access.ReplaceNodes(ctx, firstLedgerIDs[2:], network+"4"))
	startHost(t, directory, network+"4")
	require.NoError(t, access.WaitUntilReady(ctx, firstLedgerIDs...))
}
