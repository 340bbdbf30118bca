package archivestore_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/archivestore/archivetest"
	"github.com/cervane/cervane/internal/replication/storage"
)

func readFirstSegment(t *testing.T, fileSystem vfs.FS) []byte {
	t.Helper()
	file, err := fileSystem.Open(dataPath + "/000000000001.log")
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func flipBitOfFirstSegment(t *testing.T, fileSystem vfs.FS, offset int) {
	t.Helper()
	flipped := readFirstSegment(t, fileSystem)[offset] ^ 1
	file, err := fileSystem.OpenReadWrite(dataPath+"/000000000001.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{flipped}, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}

func verifyCopy(store *archivestore.Store, group string) error {
	groupCopy, err := store.OpenCopy(group)
	if err != nil {
		return err
	}
	defer groupCopy.Close()
	return archivetest.VerifyCopy(groupCopy)
}

func TestDamagedRecordFailsOnlyTheCopyOfItsGroup(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store := openStore(t, fileSystem, "damaged", "intact")
	require.NoError(t, store.Sync())
	writeOffset := len(readFirstSegment(t, fileSystem))
	// Both records are in one write.
	require.NoError(t, errors.Join(archivetest.AppendEntries(store, "damaged", 1), archivetest.AppendEntries(store, "intact", 1), store.Sync()))
	appendBatches(t, store, "intact", 1)
	// A record starts with a frame's prefix, and the tag and size of its group's name.
	const nameOffset = 10
	content := readFirstSegment(t, fileSystem)[writeOffset:]
	start, end := bytes.Index(content, []byte("damaged"))-nameOffset, bytes.Index(content, []byte("intact"))-nameOffset
	for offset := range end {
		flipBitOfFirstSegment(t, fileSystem, writeOffset+offset)
		requireCopy(t, store, "intact", 0, 6)
		if err := verifyCopy(store, "damaged"); errors.Is(err, storage.ErrCorrupt) != (offset >= start) {
			t.Fatalf("offset=%d: the copy with the record at offset=%d has error=%v", offset, start, err)
		}
		flipBitOfFirstSegment(t, fileSystem, writeOffset+offset)
	}
	if state := store.GetGroup("damaged"); !state.IsDamaged || !state.NeedsSnapshot {
		t.Errorf("state=%+v, expected the read to have reported the damage", state)
	}
}

func TestDamagedHeaderFailsNoCopy(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store := openStore(t, fileSystem, "a")
	headerSize := len(readFirstSegment(t, fileSystem))
	appendBatches(t, store, "a", 1)
	for offset := range headerSize {
		flipBitOfFirstSegment(t, fileSystem, offset)
		requireCopy(t, store, "a", 0, 5)
		flipBitOfFirstSegment(t, fileSystem, offset)
	}
}

func TestVerifyFileReportsADamagedSegmentUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store := openStore(t, fileSystem, "a")
	appendBatches(t, store, "a", 1)
	names := store.ListNeededFiles()
	if len(names) != 1 {
		t.Fatalf("names=%v, expected one segment", names)
	}
	require.NoError(t, store.VerifyFile(names[0], io.Discard))
	flipBitOfFirstSegment(t, fileSystem, len(readFirstSegment(t, fileSystem))-1)
	requireError(t, store.VerifyFile(names[0], io.Discard), storage.ErrCorrupt)
	if state := store.GetGroup("a"); !state.IsDamaged || !state.NeedsSnapshot {
		t.Errorf("state=%+v, expected a request for a snapshot", state)
	}
	require.NoError(t, saveSnapshot(t, store, "a", 5))
	for _, name := range append(store.ListNeededFiles(), names...) {
		require.NoError(t, store.VerifyFile(name, io.Discard))
	}
	requireCopy(t, store, "a", 5, 5)
}

func TestVerifyFileReportsNoSegmentThatIsBeingCreated(t *testing.T) {
	t.Parallel()
	const name = "000000000002.log"
	var store *archivestore.Store
	var verification sync.WaitGroup
	hasVerified := false
	store = openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, name) {
			hasVerified = true
			verification.Go(func() {
				if err := store.VerifyFile(name, io.Discard); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})), "a")
	for !slices.Contains(store.ListNeededFiles(), name) {
		appendBatches(t, store, "a", 1)
	}
	verification.Wait()
	if state := store.GetGroup("a"); state.IsDamaged || !hasVerified {
		t.Errorf("state=%+v, has_verified=%t, expected a verification without damage", state, hasVerified)
	}
}

func TestRepeatedReportOfDamageAsksForOneSnapshot(t *testing.T) {
	t.Parallel()
	store := openStore(t, vfs.NewMem(), "a")
	appendBatches(t, store, "a", 1)
	for range 2 {
		require.NoError(t, store.ReportDamage(1))
		appendBatches(t, store, "a", 1)
		if state := store.GetGroup("a"); !state.NeedsSnapshot || state.MinSnapshotIndex != 5 {
			t.Fatalf("state=%+v, expected a request with min_snapshot_index=5", state)
		}
	}
	require.NoError(t, errors.Join(saveSnapshot(t, store, "a", 5), store.ReportDamage(1)))
	if state := store.GetGroup("a"); state.NeedsSnapshot || state.IsDamaged {
		t.Errorf("state=%+v, expected no further request", state)
	}
}
