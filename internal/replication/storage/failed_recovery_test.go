package storage_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/replication/storage"
)

// TestFailedWriteDuringRecoveryIsNoCorruption fails every write and sync of Open from each one on.
func TestFailedWriteDuringRecoveryIsNoCorruption(t *testing.T) {
	t.Parallel()
	intact := createDirectory(t)
	for failingNumber := 1; ; failingNumber++ {
		fileSystem, writeCount := intact.CrashClone(vfs.CrashCloneCfg{}), 0
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if writeCount++; writeCount >= failingNumber {
					return syscall.EIO
				}
			}
			return nil
		})
		store, err := storage.Open(createOptions(errorfs.Wrap(fileSystem, injector)))
		if err == nil {
			requireNoError(t, store.Close())
			if failingNumber == 1 {
				t.Fatal("Open succeeded although every write failed")
			}
			return
		}
		if !errors.Is(err, syscall.EIO) || errors.Is(err, storage.ErrCorrupt) {
			t.Fatalf("failing_number=%d: error = %v, expected EIO without ErrCorrupt", failingNumber, err)
		}
		requireNoError(t, readEverything(fileSystem))
	}
}
