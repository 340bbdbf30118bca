package archivestore_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/storage"
)

// appendUntilSnapshotIsNeeded returns the number of batches.
func appendUntilSnapshotIsNeeded(t *testing.T, store *archivestore.Store, group string) (batchCount int) {
	t.Helper()
	for ; !store.GetGroup(group).NeedsSnapshot; batchCount++ {
		appendBatches(t, store, group, 1)
	}
	return batchCount
}

func TestSnapshotWaitsForABoundedTimeWhileWritesAreSlow(t *testing.T) {
	t.Parallel()
	var timeMS, writeMS atomic.Int64
	options := createOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			timeMS.Add(writeMS.Load())
		}
		return nil
	})))
	options.Now = func() time.Time { return time.UnixMilli(timeMS.Load()) }
	store, err := archivestore.Open(options)
	require.NoError(t, err)
	require.NoError(t, store.StartChain("a", archivestore.Position{}))
	usualCount := appendUntilSnapshotIsNeeded(t, store, "a")

	writeMS.Store(100)
	appendBatches(t, store, "a", 1)
	if store.GetGroup("a").NeedsSnapshot {
		t.Error("the store needs a snapshot right after a slow write")
	}
	timeMS.Add(time.Minute.Milliseconds())
	if !store.GetGroup("a").NeedsSnapshot {
		t.Error("the store needs no snapshot a minute after the slow write")
	}
	appendBatches(t, store, "a", 1)
	if batchCount := appendUntilSnapshotIsNeeded(t, store, "a"); batchCount < usualCount || batchCount > 2*usualCount {
		t.Errorf("slow writes deferred the snapshot by %d batches, expected %d to %d", batchCount, usualCount, 2*usualCount)
	}
}

func TestOnlyAnIncompleteChainNeedsASnapshotDuringAnUpload(t *testing.T) {
	t.Parallel()
	store := openStore(t, vfs.NewMem(), "due", "uploading")
	appendUntilSnapshotIsNeeded(t, store, "due")
	require.NoError(t, store.StartChain("incomplete", archivestore.Position{Index: 9, Term: 1}))
	var isDueAsked, isIncompleteAsked bool
	requireError(t, store.SaveSnapshot("uploading", readerFunc(func([]byte) (int, error) {
		isDueAsked, isIncompleteAsked = store.GetGroup("due").NeedsSnapshot, store.GetGroup("incomplete").NeedsSnapshot
		return 0, io.EOF
	})), storage.ErrCorrupt)
	if isDueAsked || !isIncompleteAsked || !store.GetGroup("due").NeedsSnapshot {
		t.Errorf("during the upload due=%t and incomplete=%t need a snapshot, and after it due=%t; expected false, true and true",
			isDueAsked, isIncompleteAsked, store.GetGroup("due").NeedsSnapshot)
	}
}
