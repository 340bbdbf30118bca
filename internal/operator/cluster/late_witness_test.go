package cluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestRollbackIsNoticedByAWitnessThatReturnsLater(t *testing.T) {
	t.Parallel()
	t.Run("in the same run", func(t *testing.T) { rollBackWithoutWitnesses(t, false) })
	t.Run("after another restart", func(t *testing.T) { rollBackWithoutWitnesses(t, true) })
}

func rollBackWithoutWitnesses(t *testing.T, restartsAgain bool) {
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "archive_count=0")
	api, copies := started.NewOperatorClient(), t.TempDir()
	// The disk includes the marker, in which a slow query of the witnesses can store a later commit.
	getDisk := func(id config.NodeID) string { return filepath.Dir(started.GetDataDirectory(id)) }
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(getDisk(id))))
	}
	release()
	waitForWatermark(t, started, api, depositOnFirstLedger(t, api, "first").GetTimeMs())

	releaseWitnesses := killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(),
		func(id config.NodeID) bool { return slices.Contains(firstLedgerIDs, id) }))
	release = killNodes(started, firstLedgerIDs)
	removeVotingRecords(t, started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(getDisk(id)))
		require.NoError(t, os.Rename(filepath.Join(copies, id.String()), getDisk(id)))
	}
	release()
	require.NoError(t, started.WaitUntilReady(ctx, firstLedgerIDs...))
	if restartsAgain {
		killNodes(started, firstLedgerIDs)()
		require.NoError(t, started.WaitUntilReady(ctx, firstLedgerIDs...))
	}

	releaseWitnesses()
	clustertest.WaitUntil(t, func() error {
		const expected = "has gone on without a commit"
		statuses := started.GetNodeStatuses(t.Context(), firstLedgerIDs)
		for _, id := range firstLedgerIDs {
			if reason := statuses[id].GetNotReadyReason(); !strings.Contains(reason, expected) {
				return fmt.Errorf("%s has not_ready_reason=%q, expected %q", id, reason, expected)
			}
		}
		return nil
	})

	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	clustertest.WaitUntil(t, func() error {
		_, err := group.AcceptDataLoss(t.Context())
		return err
	})
	started.RequireReady()
	killNodes(started, firstLedgerIDs)()
	started.RequireReady()
}
