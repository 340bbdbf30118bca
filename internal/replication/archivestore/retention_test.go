package archivestore_test

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/storage"
)

func TestOnlyAnIncompleteChainNeedsASnapshotDuringAnUpload(t *testing.T) {
	t.Parallel()
	store := openStore(t, vfs.NewMem(), "due", "uploading")
	for !store.GetGroup("due").NeedsSnapshot {
		appendBatches(t, store, "due", 1)
	}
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
