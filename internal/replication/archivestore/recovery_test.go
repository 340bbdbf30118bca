package archivestore_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/archivestore/archivetest"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/test/longtest"
)

// confirmedIndexes holds the last index of each group's copy that the store has confirmed as durable.
type confirmedIndexes map[string]uint64

// runLifecycle appends to two groups, saves snapshots, replaces a chain and restarts. It stops at the first error.
func runLifecycle(t *testing.T, fileSystem vfs.FS, confirmed confirmedIndexes) error {
	for _, baseIndex := range []uint64{0, 1000} {
		store, err := archivestore.Open(createOptions(fileSystem))
		if err != nil {
			return err
		}
		if baseIndex == 0 {
			err = store.StartChain("a", archivestore.Position{})
		}
		err = errors.Join(err, store.StartChain("b", archivestore.Position{Index: baseIndex}), store.SetAttached("a", true))
		for round := 1; round <= 12 && err == nil; round++ {
			err = errors.Join(archivetest.AppendEntries(store, "a", 9), archivetest.AppendEntries(store, "b", 9), store.Sync())
			for _, state := range store.ListGroups() {
				if err == nil && state.IsComplete {
					confirmed[state.Name] = state.Tail.Index
				}
				if err == nil && round%4 == 0 {
					err = saveSnapshot(t, store, state.Name, state.Tail.Index-11)
				}
			}
		}
		if err := errors.Join(err, store.Close()); err != nil {
			return err
		}
	}
	return nil
}

func checkRecovery(fileSystem vfs.FS, confirmed confirmedIndexes) error {
	store, err := archivestore.Open(createOptions(fileSystem))
	if err != nil {
		return err
	}
	defer store.Close()
	for group, index := range confirmed {
		groupCopy, err := store.OpenCopy(group)
		if err != nil {
			return err
		}
		if groupCopy.Tail.Index < index || store.GetGroup(group).IsAttached {
			return fmt.Errorf("recovered %+v, expected a detached group with at least index=%d", store.GetGroup(group), index)
		}
		if err := archivetest.VerifyCopy(groupCopy); err != nil {
			return err
		}
		confirmed[group] = groupCopy.Tail.Index
	}
	return nil
}

func interceptWrites(fileSystem vfs.FS, intercept func() error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		return intercept()
	}))
}

// Each recovery is followed by another power loss, which must keep all that the recovery has shown.
func TestPowerLossBeforeEveryWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	fileSystem, random, confirmed := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), confirmedIndexes{}
	require.NoError(t, runLifecycle(t, interceptWrites(fileSystem, func() error {
		// 0% keeps only synced data, 50% tears the rest, and 100% is a process crash.
		for _, percent := range []int{0, 50, 100} {
			crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			shown := maps.Clone(confirmed)
			if err := errors.Join(checkRecovery(crashed, shown), checkRecovery(crashed.CrashClone(vfs.CrashCloneCfg{}), shown)); err != nil {
				t.Fatalf("crash with unsynced_percent=%d after confirmed=%v: %v", percent, confirmed, err)
			}
		}
		return nil
	}), confirmed))
}

func TestRecoveryAfterFailedWrite(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	for failingNumber, operationCount := 1, 1; failingNumber <= operationCount; failingNumber += 3 {
		fileSystem, confirmed := vfs.NewCrashableMem(), confirmedIndexes{}
		operationCount = 0
		err := runLifecycle(t, interceptWrites(fileSystem, func() error {
			if operationCount++; operationCount == failingNumber {
				return syscall.ENOSPC
			}
			return nil
		}), confirmed)
		if err != nil {
			requireError(t, err, syscall.ENOSPC)
			operationCount += 3
		}
		if err := errors.Join(checkRecovery(fileSystem, confirmed), checkRecovery(fileSystem.CrashClone(vfs.CrashCloneCfg{}), confirmed)); err != nil {
			t.Fatalf("restart after operation %d has failed: %v", failingNumber, err)
		}
	}
}

func TestFailedSyncFailsEveryLaterWrite(t *testing.T) {
	t.Parallel()
	var injected error
	store := openStore(t, interceptWrites(vfs.NewMem(), func() error { return injected }), "a")
	injected = syscall.EIO
	requireError(t, store.Sync(), syscall.EIO)
	injected = nil
	requireError(t, store.Sync(), syscall.EIO)
	requireError(t, archivetest.AppendEntries(store, "a", 1), syscall.EIO)
}

func TestDamageIsReported(t *testing.T) {
	t.Parallel()
	overwriteFile := func(fileSystem vfs.FS, name string) error {
		file, err := fileSystem.OpenReadWrite(dataPath+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 1000)
		return errors.Join(err, file.Close())
	}
	for name, damage := range map[string]func(fileSystem vfs.FS, segments []string) error{
		"confirmed write of the last segment": func(fileSystem vfs.FS, segments []string) error {
			return overwriteFile(fileSystem, segments[len(segments)-1])
		},
		"sealed segment": func(fileSystem vfs.FS, segments []string) error { return overwriteFile(fileSystem, segments[1]) },
		"missing segment": func(fileSystem vfs.FS, segments []string) error {
			return fileSystem.Remove(dataPath + "/" + segments[1])
		},
		"missing snapshot": func(fileSystem vfs.FS, _ []string) error {
			return fileSystem.Remove(dataPath + "/" + listFiles(t, fileSystem, ".snapshot")[0])
		},
	} {
		fileSystem := vfs.NewMem()
		store := openStore(t, fileSystem, "a")
		appendBatches(t, store, "a", 30)
		require.NoError(t, saveSnapshot(t, store, "a", 3))
		_, err := store.Seal()
		require.NoError(t, err)
		appendBatches(t, store, "a", 2)
		require.NoError(t, errors.Join(store.Close(), damage(fileSystem, listFiles(t, fileSystem, ".log"))))
		if err := checkRecovery(fileSystem, confirmedIndexes{"a": 160}); !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("%s: error=%v, expected ErrCorrupt", name, err)
		}
		require.NoError(t, storage.Quarantine(storage.Options{FS: fileSystem, Directory: "/archive"}))
		if groups := openStore(t, fileSystem).ListGroups(); len(groups) > 0 {
			t.Errorf("%s: groups=%+v after the quarantine, expected none", name, groups)
		}
	}
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	options := createOptions(vfs.NewMem())
	require.NoError(t, openStore(t, options.FS).Close())
	options.ClusterID = "other"
	_, err := archivestore.Open(options)
	requireError(t, err, storage.ErrWrongOwner)
}
