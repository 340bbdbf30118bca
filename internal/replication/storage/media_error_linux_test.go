package storage_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/test/longtest"
)

type callSite [8]uintptr

// TestMediaErrorIsCorruptionInEveryOperation fails each operation of a replica's life once.
func TestMediaErrorIsCorruptionInEveryOperation(t *testing.T) {
	longtest.SkipIfShort(t)
	exported := exportSnapshotAt(t, installedIndex)
	for code, expected := range map[syscall.Errno]error{
		syscall.EUCLEAN: storage.ErrFileSystemDamaged, syscall.EIO: storage.ErrCorrupt,
	} {
		t.Run(code.Error(), func(t *testing.T) {
			t.Parallel()
			// Each call site fails once, which keeps the number of runs small.
			hasFailed := map[callSite]bool{}
			for {
				var failed *errorfs.Op
				fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					var site callSite
					runtime.Callers(0, site[:])
					// EIO from a write may be transient. The directory with the lock is outside a quarantine.
					if failed != nil || hasFailed[site] || len(operation.Path) < len("/data/current") ||
						code == syscall.EIO && operation.Kind.ReadOrWrite() != errorfs.OpIsRead {
						return nil
					}
					hasFailed[site], failed = true, &operation
					return code
				}))
				err := runLifecycle(fileSystem, exported, new(progress))
				if failed == nil {
					requireNoError(t, err)
					return
				}
				if err != nil && failed.Kind != errorfs.OpFileClose && !errors.Is(err, expected) &&
					(code != syscall.EIO || failed.Kind == errorfs.OpFileRead || failed.Kind == errorfs.OpFileReadAt) {
					t.Errorf("operation=%+v has error=%v, expected %v", *failed, err, expected)
				}
			}
		})
	}
}

func TestEachFailedReadOfLargeStateIsCorruption(t *testing.T) {
	const stateBytes = 2 << 20
	readCount, failingNumber := 0, 0
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
			if readCount == failingNumber {
				return syscall.EIO
			}
		}
		return nil
	}))
	replica := startReplica(t, createOptions(fileSystem))
	requireNoError(t, replica.runEntries(1))
	pending := replica.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))})
	requireNoError(t, pending.Commit(func(writer io.Writer) error {
		_, err := io.CopyN(writer, rand.NewChaCha8([32]byte{}), stateBytes)
		return err
	}))
	for failingNumber = 1; ; failingNumber++ {
		readCount = 0
		err := replica.ReadSnapshotState(func(reader io.Reader) error {
			_, err := io.Copy(io.Discard, reader)
			return err
		})
		if readCount < failingNumber {
			requireNoError(t, err)
			return
		}
		requireError(t, err, storage.ErrCorrupt)
	}
}
