package cluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestFormerDataDirectoriesDoNotSkipAReadmittedMember(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	movedIDs, thirdID := firstLedgerIDs[:2], firstLedgerIDs[2]
	setDataDirectory := func(id config.NodeID, name string) {
		path := filepath.Join(filepath.Dir(started.GetLogPath(id)), "node.toml")
		file, err := config.LoadNodeFile(path)
		require.NoError(t, err)
		file.DataDirectory = name
		require.NoError(t, file.Save(path))
	}
	releaseThird := started.StopProcess(thirdID, false)
	waitForExclusion(t, started, thirdID)
	for _, id := range movedIDs {
		require.NoError(t, started.WaitUntilReady(ctx, movedIDs...))
		release := started.StopProcess(id, false)
		directory := filepath.Dir(started.GetDataDirectory(id))
		require.NoError(t, os.CopyFS(directory+"-moved", os.DirFS(directory)))
		setDataDirectory(id, "data-moved")
		release()
	}
	require.NoError(t, started.WaitUntilReady(ctx, movedIDs...))
	releaseThird()
	started.RequireReady()

	killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool {
		return slices.Contains(movedIDs, id)
	}))
	release := killNodes(started, movedIDs)
	for _, id := range movedIDs {
		setDataDirectory(id, "data")
	}
	release()
	const expected = "fenced until members [3] answer"
	clustertest.WaitUntil(t, func() error {
		if reason := started.GetNodeStatuses(ctx, movedIDs)[movedIDs[0]].GetNotReadyReason(); reason != expected {
			return fmt.Errorf("not_ready_reason=%q, expected %q", reason, expected)
		}
		return nil
	})
}
