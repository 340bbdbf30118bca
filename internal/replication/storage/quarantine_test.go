package storage_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/replication/storage"
)

func TestUnreadableFileIsCorruptOnlyForMediaErrors(t *testing.T) {
	t.Parallel()
	intact := createDirectory(t)
	requireNoError(t, readEverything(intact))
	paths := slices.Concat(listFiles(t, intact, "/data/current/files"), listFiles(t, intact, "/data/current/log"),
		[]string{"/data/current/manifest", "/data/current/identity"})
	operations := map[string][]errorfs.OpKind{
		"read":          {errorfs.OpFileRead, errorfs.OpFileReadAt},
		"open and read": {errorfs.OpOpen, errorfs.OpCreate, errorfs.OpFileRead, errorfs.OpFileReadAt},
	}
	for cause, isCorruptionExpected := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.EBADMSG: true, syscall.EMFILE: false, syscall.EACCES: false,
	} {
		for name, kinds := range operations {
			for _, path := range paths {
				injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Path == path && slices.Contains(kinds, operation.Kind) {
						return cause
					}
					return nil
				})
				err := readEverything(errorfs.Wrap(intact.CrashClone(vfs.CrashCloneCfg{}), injector))
				if !errors.Is(err, cause) || errors.Is(err, storage.ErrCorrupt) != isCorruptionExpected {
					t.Errorf("%s of %s with %q: error = %v, expected is_corrupt=%t",
						name, path, cause, err, isCorruptionExpected)
				}
			}
		}
	}
}

// A disk that fails again before the replica has caught up must not cost it the first copy.
func TestRepeatedQuarantineKeepsTheOnlyCopy(t *testing.T) {
	t.Parallel()
	fileSystem := createDirectory(t)
	options := createOptions(fileSystem)
	for range 3 {
		requireNoError(t, storage.Quarantine(options))
		store, err := storage.Open(options)
		requireNoError(t, err)
		requireNoError(t, store.Close())
	}
	_, err := fileSystem.Stat("/data/quarantine-1/manifest")
	requireNoError(t, err)

	requireNoError(t, fileSystem.RemoveAll("/data/quarantine"))
	if !storage.HasQuarantine(options) {
		t.Error("HasQuarantine = false beside quarantine-1, expected true")
	}
}
