package archivestore_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/archivestore/archivetest"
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

func TestSnapshotWaitsWhileTheLogGrowsFast(t *testing.T) {
	t.Parallel()
	const intervalBytes, entryBytes = 32 << 20, 1 << 20
	now, options := time.Unix(1, 0), createOptions(vfs.NewMem())
	options.SegmentBytes, options.SnapshotLogBytes, options.Now = 16<<20, intervalBytes, func() time.Time { return now }
	store, err := archivestore.Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.StartChain("busy", archivestore.Position{}))
	position := archivestore.Position{Term: archivetest.Term}
	appendEntry := func(size int, delay time.Duration) (needsSnapshot bool) {
		now, position.Index = now.Add(delay), position.Index+1
		entry := &raftpb.Entry{Index: new(position.Index), Term: new(position.Term), Data: make([]byte, size)}
		require.NoError(t, errors.Join(store.Append("busy", []*raftpb.Entry{entry}, position), store.Sync()))
		return store.GetGroup("busy").NeedsSnapshot
	}
	for position.Index < 2*intervalBytes/entryBytes {
		if appendEntry(entryBytes, 50*time.Millisecond) {
			t.Fatalf("a log of 20 MiB/s needs a snapshot at index=%d, expected none", position.Index)
		}
	}
	if !appendEntry(1, 10*time.Second) {
		t.Error("the group needs no snapshot 10 s after the load, expected one")
	}
}

func TestSnapshotWaitsLongerWhileTheDeviceIsBusy(t *testing.T) {
	t.Parallel()
	const intervalBytes, entryBytes = 4 << 20, 1 << 20
	isDeviceBusy, options := true, createOptions(vfs.NewMem())
	options.SegmentBytes, options.SnapshotLogBytes, options.IsDeviceBusy = 32<<20, intervalBytes, func() bool { return isDeviceBusy }
	options.Now = func() time.Time { return time.Unix(1, 0) }
	store, err := archivestore.Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.StartChain("busy", archivestore.Position{}))
	for position := (archivestore.Position{Term: archivetest.Term}); position.Index < 10*intervalBytes/entryBytes; {
		position.Index++
		entry := &raftpb.Entry{Index: new(position.Index), Term: new(position.Term), Data: make([]byte, entryBytes)}
		require.NoError(t, errors.Join(store.Append("busy", []*raftpb.Entry{entry}, position), store.Sync()))
	}
	if store.GetGroup("busy").NeedsSnapshot {
		t.Error("the group needs a snapshot after 10 intervals on a busy device, expected none")
	}
	if isDeviceBusy = false; !store.GetGroup("busy").NeedsSnapshot {
		t.Error("the group needs no snapshot after 10 intervals on an idle device, expected one")
	}
}

func TestOnlyAnOptionalUploadBesideAFastLogHasALimit(t *testing.T) {
	t.Parallel()
	const segmentBytes, entryBytes, entryInterval = 16 << 20, 1 << 20, 40 * time.Millisecond
	const logBytesPerMS = entryBytes / int64(entryInterval/time.Millisecond)
	now, options := time.Unix(1, 0), createOptions(vfs.NewMem())
	options.SegmentBytes, options.Now = segmentBytes, func() time.Time { return now }
	store, err := archivestore.Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.StartChain("busy", archivestore.Position{}))
	require.NoError(t, store.StartChain("incomplete", archivestore.Position{Index: 9, Term: 1}))
	checkLimit := func(group string, receivedBytes, expectedBytesPerMS int64, isExpectedUrgent bool) {
		t.Helper()
		bytesPerMS, isUrgent := store.GetUploadLimit(group, receivedBytes)
		if 10*bytesPerMS < 9*expectedBytesPerMS || 10*bytesPerMS > 11*expectedBytesPerMS || isUrgent != isExpectedUrgent {
			t.Errorf("group=%s, received_bytes=%d: bytes_per_ms=%d and is_urgent=%t, expected about %d and %t",
				group, receivedBytes, bytesPerMS, isUrgent, expectedBytesPerMS, isExpectedUrgent)
		}
	}
	checkLimit("busy", 0, 0, false)
	for position := (archivestore.Position{Term: archivetest.Term}); now.Before(time.Unix(6, 0)); {
		now, position.Index = now.Add(entryInterval), position.Index+1
		entry := &raftpb.Entry{Index: new(position.Index), Term: new(position.Term), Data: make([]byte, entryBytes)}
		require.NoError(t, errors.Join(store.Append("busy", []*raftpb.Entry{entry}, position), store.Sync()))
	}
	checkLimit("busy", 0, logBytesPerMS/2, false)
	checkLimit("busy", 128*segmentBytes, 4*logBytesPerMS, false)
	checkLimit("incomplete", 0, 0, true)
}
