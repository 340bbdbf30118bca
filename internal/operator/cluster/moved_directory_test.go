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

func TestFormerDataDirectoriesDoNotSkipTheThirdReplica(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	movedIDs := firstLedgerIDs[:2]
	setDataDirectory := func(id config.NodeID, name string) {
		path := filepath.Join(filepath.Dir(started.GetLogPath(id)), "node.toml")
		file, err := config.LoadNodeFile(path)
		require.NoError(t, err)
		file.DataDirectory = name
		require.NoError(t, file.Save(path))
	}
	for _, id := range movedIDs {
		require.NoError(t, started.WaitUntilReady(ctx, firstLedgerIDs...))
		release := started.StopProcess(id, false)
		directory := filepath.Dir(started.GetDataDirectory(id))
		require.NoError(t, os.CopyFS(directory+"-moved", os.DirFS(directory)))
		setDataDirectory(id, "data-moved")
		release()
	}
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
		if reason := started.GetNodeStatuses(ctx, movedIDs)[movedIDs[0]].GetNotReadyReason(); !strings.HasPrefix(reason, expected) {
			return fmt.Errorf("not_ready_reason=%q, expected %q", reason, expected)
		}
		return nil
	})
}
