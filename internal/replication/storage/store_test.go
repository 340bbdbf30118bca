package storage_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// createDirectory returns a closed data directory with a snapshot and later entries.
func createDirectory(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	replica := startReplica(t, createOptions(fileSystem))
	requireNoError(t, errors.Join(runSnapshotRounds(replica, 3, new(progress)), replica.Close()))
	return fileSystem
}

func listFiles(t testing.TB, fileSystem vfs.FS, directory string) []string {
	names, err := fileSystem.List(directory)
	requireNoError(t, err)
	for index, name := range names {
		names[index] = fileSystem.PathJoin(directory, name)
	}
	return names
}

// measureFileBytes returns the size of the history and the snapshot in a data directory.
func measureFileBytes(t testing.TB, fileSystem vfs.FS, directory string) (totalBytes int64) {
	for _, path := range listFiles(t, fileSystem, directory+"/current/files") {
		info, err := fileSystem.Stat(path)
		requireNoError(t, err)
		totalBytes += info.Size()
	}
	return totalBytes
}

func TestBackgroundWorkIsInvisibleToReaders(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	options := createOptions(vfs.NewMem())
	options.Synchronous = false
	replica := startReplica(t, options)
	const roundCount, entriesPerRound = 12, 100
	var readers sync.WaitGroup
	readers.Go(func() { tailStream(t, replica.Store, roundCount*entriesPerRound) })
	for range roundCount {
		commit, committed := replica.beginSnapshot(), make(chan error)
		go func() { committed <- errors.Join(commit(), replica.ExportSnapshot(io.Discard)) }()
		requireNoError(t, errors.Join(replica.runEntries(entriesPerRound), replica.compareWithModel(), <-committed))
	}
	readers.Wait()
	requireNoError(t, replica.Close())
	requireNoError(t, checkRecovery(options.FS, progress{lastIndex: roundCount * entriesPerRound}))
}

// tailStream follows StreamEvents as a subscriber does.
func tailStream(t *testing.T, store *storage.Store, lastIndex uint64) {
	reader := store.History.GetReader()
	for cursor := uint64(0); ; {
		index, _, advanced := store.History.GetPosition()
		err := reader.Scan(formatKey(1), formatKey(11), func(_, _ []byte) bool { return true })
		err = errors.Join(err, reader.ReadTimedRecords(machine.StreamEvents, cursor, func(
			next uint64, timeMS int64, _ []byte,
		) bool {
			if next <= cursor || timeMS != 1000*int64(next) {
				t.Errorf("record has cursor=%d and time_ms=%d after cursor=%d", next, timeMS, cursor)
			}
			cursor = next
			return true
		}))
		if err != nil && !errors.Is(err, machine.ErrCursorExpired) {
			t.Errorf("read after cursor=%d: %v", cursor, err)
		}
		cursor = max(cursor, index)
		if cursor == lastIndex {
			return
		}
		<-advanced
	}
}

func TestExpiredHistoryIsDeleted(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	options := createOptions(vfs.NewMem())
	replica := startReplica(t, options)
	measurePeakBytes := func(roundCount int) (peakBytes int64) {
		for range roundCount {
			requireNoError(t, runSnapshotRounds(replica, 1, new(progress)))
			peakBytes = max(peakBytes, measureFileBytes(t, options.FS, options.Directory))
		}
		return peakBytes
	}
	if early, late := measurePeakBytes(10), measurePeakBytes(100); late > early*3/2 {
		t.Errorf("files grew from %d to %d bytes, expected them to stay bounded", early, late)
	}
}

func TestFilesArePrivate(t *testing.T) {
	options := createOptions(nil)
	options.Directory = filepath.Join(t.TempDir(), "node", "data")
	replica := startReplica(t, options)
	requireNoError(t, errors.Join(runSnapshotRounds(replica, 1, new(progress)), replica.Close()))
	requireNoError(t, filepath.Walk(options.Directory, func(path string, info fs.FileInfo, err error) error {
		// The lock file is empty, and vfs chooses its mode.
		if err == nil && info.Mode().Perm()&0o077 != 0 && info.Name() != "lock" {
			t.Errorf("%s has mode=%v, expected no access for group and others", path, info.Mode())
		}
		return err
	}))
}

func TestOpenRefusesDirectoryOfAnotherReplica(t *testing.T) {
	options := createOptions(createDirectory(t))
	otherGroup, otherMember := options, options
	otherGroup.Group, otherMember.Member = "ledger-2", 2
	for _, other := range []storage.Options{otherGroup, otherMember} {
		_, err := storage.Open(other)
		requireError(t, err, storage.ErrWrongOwner)
	}
	replica := startReplica(t, options)
	if _, err := storage.Open(options); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("second Open returned %v, expected a lock error", err)
	}
	requireNoError(t, replica.compareWithModel())
}

func TestOpenRefusesUnknownVersion(t *testing.T) {
	for name, formatName := range map[string]string{
		"identity": "cervane-identity", "manifest": "cervane-manifest", "log/9999999999.log": "cervane-log",
	} {
		directory := disk.Directory{FS: createDirectory(t), Path: "/data/current"}
		requireNoError(t, directory.WriteMessage(name, disk.Format{Name: formatName, Version: 3},
			new(pb.StoredIdentity)))
		_, err := storage.Open(createOptions(directory.FS))
		if !errors.Is(err, storage.ErrUnsupportedVersion) || errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("Open with version 3 of %s returned %v, expected only ErrUnsupportedVersion", name, err)
		}
	}
}

// readEverything opens a directory and reads each byte that the snapshot refers to.
func readEverything(fileSystem vfs.FS) error {
	replica, err := openReplica(createOptions(fileSystem))
	if err != nil {
		return err
	}
	defer replica.Close()
	if err := replica.compareWithModel(); err != nil {
		return err
	}
	return replica.ExportSnapshot(io.Discard)
}

func TestDamagedFileIsReportedAndQuarantined(t *testing.T) {
	t.Parallel()
	intact := createDirectory(t)
	// Open removes the files that the snapshot does not use.
	requireNoError(t, readEverything(intact))
	paths := append(listFiles(t, intact, "/data/current/files"), "/data/current/manifest", "/data/current/identity")
	damages := map[string]func(fileSystem *vfs.MemFS, path string, contents []byte){
		"removed": func(fileSystem *vfs.MemFS, path string, _ []byte) {
			requireNoError(t, fileSystem.Remove(path))
		},
		"zeroed":      func(_ *vfs.MemFS, _ string, contents []byte) { clear(contents) },
		"header flip": func(_ *vfs.MemFS, _ string, contents []byte) { contents[8] ^= 1 },
		"body flip":   func(_ *vfs.MemFS, _ string, contents []byte) { contents[38] ^= 1 },
	}
	for _, path := range paths {
		for name, damage := range damages {
			fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
			contents, err := fileSystem.UnsafeGetFileDataBuffer(path)
			requireNoError(t, err)
			damage(fileSystem, path, contents)
			if err := readEverything(fileSystem); !errors.Is(err, storage.ErrCorrupt) {
				t.Fatalf("%s %s: error = %v, expected ErrCorrupt", path, name, err)
			}
			requireNoError(t, storage.Quarantine(createOptions(fileSystem)))
			if replica := startReplica(t, createOptions(fileSystem)); replica.appliedIndex != 0 {
				t.Fatalf("%s %s: applied_index=%d after Quarantine, expected 0", path, name, replica.appliedIndex)
			}
		}
	}
}

func TestSnapshotStateSpansBlocks(t *testing.T) {
	replica := startReplica(t, createOptions(vfs.NewMem()))
	requireError(t, replica.ExportSnapshot(io.Discard), storage.ErrNoSnapshot)
	expected := bytes.Repeat([]byte("0123456"), 150_000)
	requireNoError(t, replica.BeginSnapshot(nil).Commit(func(writer io.Writer) error {
		_, err := writer.Write(expected)
		return err
	}))
	requireError(t, replica.BeginSnapshot(nil).Commit(func(io.Writer) error { return io.ErrShortWrite }),
		io.ErrShortWrite)
	requireNoError(t, replica.ReadSnapshotState(func(reader io.Reader) error {
		actual, err := io.ReadAll(reader)
		if !bytes.Equal(actual, expected) {
			t.Errorf("state has %d bytes that differ from the %d expected", len(actual), len(expected))
		}
		return err
	}))
}
