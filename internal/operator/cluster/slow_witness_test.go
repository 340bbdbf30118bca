package cluster_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestRollbackIsNoticedByAWitnessThatStartsSlowly(t *testing.T) {
	t.Parallel()
	const slowDuration = 3 * time.Second
	for name, isLoadSlow := range map[string]bool{"replay": false, "load": true} {
		t.Run(name, func(t *testing.T) {
			overrides := []string{"ledger_count=2", "finder_count=0", "archive_count=0"}
			if !isLoadSlow {
				// A replica replays its log one commit delay after its start.
				overrides = append(overrides, "first_timeout=40s", "reveal_margin=10s", "ledger.2.commit_delay=3s")
			}
			started := clustertest.Start(t, overrides...)
			api, copies := started.NewOperatorClient(), t.TempDir()
			release := killNodes(started, firstLedgerIDs)
			for _, id := range firstLedgerIDs {
				directory := started.GetDataDirectory(id)
				require.NoError(t, os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(directory)))
			}
			release()
			waitForWatermark(t, started, api, depositOnFirstLedger(t, api, "first").GetTimeMs())

			release = killNodes(started, started.Config.Settings.ListNodeIDs())
			for _, id := range firstLedgerIDs {
				require.NoError(t, os.RemoveAll(started.GetDataDirectory(id)))
				require.NoError(t, os.Rename(filepath.Join(copies, id.String()), started.GetDataDirectory(id)))
			}
			removeVotingRecords(t, started, firstLedgerIDs)
			for _, node := range started.Config.ListNodes(config.RoleLedger, 2) {
				if isLoadSlow {
					delayRead(t, filepath.Join(filepath.Dir(started.GetDataDirectory(node.ID)), "owner"), slowDuration)
				}
			}
			release()
			waitForDataLoss(t, started.Access, "but the group has committed")
		})
	}
}

// delayRead replaces the file at path with a pipe, which gives the content to its first reader after delay.
func delayRead(t *testing.T, path string, delay time.Duration) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	go func() {
		// A failure keeps the reader from starting, which the test reports.
		if pipe, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			time.Sleep(delay)
			_, _ = pipe.Write(content)
			_ = pipe.Close()
		}
	}()
}
