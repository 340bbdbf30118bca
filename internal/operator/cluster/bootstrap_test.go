package cluster_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node"
	"github.com/cervane/cervane/internal/server/witness"
	"github.com/cervane/cervane/test/longtest"
)

func TestMachineThatNeverStartsCanBeReplaced(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	network := reserveLoopbackNetwork(t)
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
	require.NoError(t, access.ReplaceNodes(ctx, listHostNodeIDs(access.Config, network+"3"), network+"4"))
	startHost(t, directory, network+"4")
	require.NoError(t, access.Bootstrap(ctx))
}

func listHostNodeIDs(placed *config.Cluster, host string) (ids []config.NodeID) {
	for _, member := range placed.Nodes {
		if member.GetHost() == host {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func TestClusterFromFilesBeforeItsFirstStartStaysFenced(t *testing.T) {
	t.Parallel()
	longtest.AcquireClusterSlot(t)
	network := reserveLoopbackNetwork(t)
	directory, deployment := t.TempDir(), createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory = t.TempDir()
	created, err := cluster.Initialize(directory, deployment, []string{"finder_count=0", "ledger_count=1"})
	require.NoError(t, err)
	oldDirectory := copyNodeFiles(t, directory, deployment.Hosts...)
	var kills []func()
	for _, host := range deployment.Hosts {
		kills = append(kills, startHost(t, directory, host))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	access, api := connectWhenReady(ctx, t, directory)
	depositOnFirstLedger(t, api, "first")
	require.NoError(t, access.Bootstrap(ctx))
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d after a repeated bootstrap, expected 200", balance)
	}

	// Every machine is set up again, so no process knows of the deposits.
	for _, kill := range kills {
		kill()
	}
	require.NoError(t, os.RemoveAll(deployment.DataDirectory))
	removeMemoryFiles(created)
	for _, host := range deployment.Hosts {
		startHost(t, oldDirectory, host)
	}
	waitForDataLoss(t, access, `run "cervane cluster bootstrap" if the cluster is new`)
	clustertest.WaitUntil(t, func() error {
		attemptCtx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if err := access.Bootstrap(attemptCtx); err == nil {
			t.Fatal("Bootstrap has started the groups without their data")
		} else if !strings.Contains(err.Error(), "has started before") {
			return err
		}
		return nil
	})
}

// removeMemoryFiles has the effect of a reboot of every machine.
func removeMemoryFiles(placed *config.Cluster) {
	for _, member := range placed.Nodes {
		for _, prefix := range []string{"", witness.FileName} {
			// Not every node has both files.
			_ = os.Remove(node.GetRecordPath(prefix+placed.ID, member.ID, 0))
		}
	}
}
