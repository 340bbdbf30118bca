package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/test/longtest"
)

const installedIndex = 260

// progress is what a store has confirmed as durable.
type progress struct {
	lastIndex, snapshotIndex uint64
}

// runLifecycle creates a store, takes snapshots that commit several entries
// later, restarts it and installs a peer's snapshot. It stops at the first error.
func runLifecycle(fileSystem vfs.FS, exported []byte, confirmed *progress) error {
	for _, installs := range []bool{false, true} {
		replica, err := openReplica(createOptions(fileSystem))
		if err != nil {
			return err
		}
		err = runSnapshotRounds(replica, 3, confirmed)
		if err == nil && installs {
			err = replica.installSnapshot(exported)
			if err == nil {
				*confirmed = progress{lastIndex: installedIndex, snapshotIndex: installedIndex}
				err = runSnapshotRounds(replica, 1, confirmed)
			}
		}
		if err := errors.Join(err, replica.Close()); err != nil {
			return err
		}
	}
	return nil
}

func runSnapshotRounds(replica *testReplica, roundCount int, confirmed *progress) error {
	for range roundCount {
		var commit func() error
		var snapshotIndex uint64
		for batchIndex := range 4 {
			if err := replica.runEntries(9); err != nil {
				return err
			}
			confirmed.lastIndex = replica.appliedIndex
			if batchIndex == 1 {
				commit, snapshotIndex = replica.beginSnapshot(), replica.appliedIndex
			}
		}
		if err := commit(); err != nil {
			return err
		}
		confirmed.snapshotIndex = snapshotIndex
	}
	return nil
}

// checkRecovery verifies that the data in fileSystem holds what was confirmed.
func checkRecovery(fileSystem vfs.FS, confirmed progress) error {
	replica, err := openReplica(createOptions(fileSystem))
	if err != nil {
		return err
	}
	actual := progress{lastIndex: replica.appliedIndex, snapshotIndex: replica.GetSnapshotMetadata().GetIndex()}
	if actual.lastIndex < confirmed.lastIndex || actual.snapshotIndex < confirmed.snapshotIndex {
		err = fmt.Errorf("recovered %+v, expected at least %+v", actual, confirmed)
	}
	return errors.Join(err, replica.compareWithModel(), replica.Close())
}

// interceptWrites calls intercept before each operation that changes fileSystem.
func interceptWrites(fileSystem vfs.FS, intercept func(operation errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		return intercept(operation)
	}))
}

func TestPowerLossBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var confirmed progress
	operationCount := 0
	intercepted := interceptWrites(fileSystem, func(operation errorfs.Op) error {
		// 0% keeps only synced data, 50% tears the rest, and 100% is a process crash.
		percent := []int{0, 50, 100}[random.IntN(3)]
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
		if err := checkRecovery(crashed, confirmed); err != nil {
			t.Fatalf("crash before operation %d (%+v) with unsynced_percent=%d: %v",
				operationCount, operation, percent, err)
		}
		operationCount++
		return nil
	})
	requireNoError(t, runLifecycle(intercepted, exportSnapshotAt(t, installedIndex), &confirmed))
	t.Logf("checked %d crash points", operationCount)
}

// TestRecoveryAfterFullDisk also loses power after the restart that follows the
// failure: that restart must not act on data that was readable but not durable.
func TestRecoveryAfterFullDisk(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	exported := exportSnapshotAt(t, installedIndex)
	for failingNumber := 1; ; failingNumber += 5 {
		fileSystem, operationCount := vfs.NewCrashableMem(), 0
		var confirmed progress
		err := runLifecycle(interceptWrites(fileSystem, func(errorfs.Op) error {
			operationCount++
			if operationCount >= failingNumber {
				return syscall.ENOSPC
			}
			return nil
		}), exported, &confirmed)
		if err == nil {
			return
		}
		requireError(t, err, syscall.ENOSPC)
		if err := checkRecovery(fileSystem, confirmed); err != nil {
			t.Fatalf("restart after operation %d failed: %v", failingNumber, err)
		}
		if err := checkRecovery(fileSystem.CrashClone(vfs.CrashCloneCfg{}), confirmed); err != nil {
			t.Fatalf("power loss after operation %d failed: %v", failingNumber, err)
		}
	}
}

// TestRecoveryAfterManifestSyncFails covers a manifest that is renamed but not
// durable. Removals of files may become durable before it does.
func TestRecoveryAfterManifestSyncFails(t *testing.T) {
	fileSystem, isSyncFailing := vfs.NewCrashableMem(), false
	replica := startReplica(t, createOptions(interceptWrites(fileSystem, func(operation errorfs.Op) error {
		if isSyncFailing && operation.Kind == errorfs.OpFileSync && operation.Path == "/data/current" {
			return syscall.EIO
		}
		return nil
	})))
	var confirmed progress
	requireNoError(t, runSnapshotRounds(replica, 1, &confirmed))
	isSyncFailing = true
	requireError(t, runSnapshotRounds(replica, 1, &confirmed), syscall.EIO)
	requireNoError(t, replica.Close())
	for range 2 {
		requireNoError(t, disk.Directory{FS: fileSystem, Path: "/data/current/files"}.Sync())
		requireNoError(t, checkRecovery(fileSystem.CrashClone(vfs.CrashCloneCfg{}), confirmed))
		requireNoError(t, checkRecovery(fileSystem, confirmed))
	}
}
