package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
)

func TestOnlyExpiredDataOfIntactGroupsIsDeleted(t *testing.T) {
	t.Parallel()
	settings, err := config.NewSettings("ledger_count=2")
	require.NoError(t, err)
	d := &daemon{Options: Options{Logger: slog.New(slog.DiscardHandler)}, file: config.MachineFile{ClusterID: "own", DataDirectory: t.TempDir()}}
	isKeptByPath := map[string]bool{}
	for _, retired := range []struct {
		nodeName, clusterID, quarantine string
		age                             time.Duration
		isKept                          bool
	}{
		{nodeName: "ledger-1-1", clusterID: "own", age: 25 * time.Hour},
		// A time in the future has not expired even on a disk that is short of space.
		{nodeName: "ledger-1-2", clusterID: "own", age: -time.Hour, isKept: true},
		{nodeName: "ledger-1-3", clusterID: "own-earlier", age: 25 * time.Hour, isKept: true},
		{nodeName: "ledger-1-3", clusterID: "own", quarantine: "replica/quarantine", age: 26 * time.Hour, isKept: true},
		{nodeName: "ledger-2-1", clusterID: "own", age: 25 * time.Hour, isKept: true},
		{nodeName: "gateway-1", clusterID: "own", age: 25 * time.Hour, isKept: true},
		{nodeName: "archive-1", clusterID: "own", age: 25 * time.Hour, isKept: true},
	} {
		path := filepath.Join(d.file.DataDirectory, retiredDirectoryName, retired.nodeName+time.Now().Add(-retired.age).UTC().Format(retiredTimeLayout))
		require.NoError(t, os.MkdirAll(filepath.Join(path, retired.quarantine), 0o700))
		require.NoError(t, atomicfile.Write(filepath.Join(path, machines.GenerationFileName), describeGeneration(retired.clusterID, 0)))
		isKeptByPath[path] = retired.isKept
	}
	d.mutex.Lock()
	d.deleteExpiredDataLocked(&machines.State{Cluster: &config.Cluster{Settings: settings}}, []string{"ledger-1", "coordinator-1"})
	d.mutex.Unlock()
	d.tasks.Wait()
	for path, isKept := range isKeptByPath {
		if _, err := os.Stat(path); (err == nil) != isKept {
			t.Errorf("path=%s has error=%v, expected is_kept=%t", path, err, isKept)
		}
	}
	if entries, _ := os.ReadDir(filepath.Join(d.file.DataDirectory, retiredDirectoryName)); len(entries) != len(isKeptByPath)-1 {
		t.Errorf("entries=%v, expected one to be deleted", entries)
	}
}

func TestRetiredLogArchiveNeverExpires(t *testing.T) {
	t.Parallel()
	d := &daemon{file: config.MachineFile{ClusterID: "own"}}
	for nodeName, expected := range map[string]bool{"gateway-1": true, "archive-1": false} {
		path := filepath.Join(t.TempDir(), nodeName+time.Unix(0, 0).UTC().Format(retiredTimeLayout))
		require.NoError(t, atomicfile.Write(filepath.Join(path, machines.GenerationFileName), describeGeneration("own", 0)))
		if _, isExpired := d.checkExpired(path, time.Now()); isExpired != expected {
			t.Errorf("%s has is_expired=%t, expected %t", nodeName, isExpired, expected)
		}
	}
}
